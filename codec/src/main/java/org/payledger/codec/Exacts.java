package org.payledger.codec;

import java.util.Arrays;

/** A few {@link Exact} numbers, each in a numbered place, that change in place and so never allocate. */
public final class Exacts {
    /** Each number's high half, and then its low half. */
    private final long[] halves;

    public Exacts(int count) {
        halves = new long[2 * count];
    }

    public Exact get(int place) {
        return new Exact(high(place), low(place));
    }

    public long high(int place) {
        return halves[2 * place];
    }

    public long low(int place) {
        return halves[2 * place + 1];
    }

    public boolean fitsLong(int place) {
        return high(place) == low(place) >> 63;
    }

    public int signum(int place) {
        return Exact.signum(high(place), low(place));
    }

    /** Whether the numbers from one place up to and including another are all zero. */
    public boolean areZero(int first, int last) {
        long bits = 0;
        for (int i = 2 * first; i <= 2 * last + 1; i++)
            bits |= halves[i];
        return bits == 0;
    }

    public void clear() {
        Arrays.fill(halves, 0);
    }

    public void set(int place, Exact value) {
        set(place, value.high(), value.low());
    }

    public void set(int place, long value) {
        set(place, value >> 63, value);
    }

    public void add(int place, long value) {
        add(place, value >> 63, value);
    }

    public void add(int place, long high, long low) {
        set(place, Exact.highOfSum(high(place), low(place), high, low), low(place) + low);
    }

    /** Adds the number in one place, less the number in another, to a third. */
    public void addDifference(int place, int plus, int minus) {
        add(place, Exact.highOfDifference(high(plus), low(plus), high(minus), low(minus)), low(plus) - low(minus));
    }

    public void setDifference(int place, int plus, int minus) {
        set(place, Exact.highOfDifference(high(plus), low(plus), high(minus), low(minus)), low(plus) - low(minus));
    }

    public boolean exceeds(int place, int other) {
        return high(place) == high(other)
                ? Long.compareUnsigned(low(place), low(other)) > 0
                : high(place) > high(other);
    }

    /** Reads the numbers from one place up to and including another. */
    public void read(Decoder in, int first, int last) {
        in.readExacts(halves, 2 * first, last - first + 1);
    }

    public void write(Encoder out, int first, int last) {
        for (int place = first; place <= last; place++) {
            out.writeExact(high(place), low(place));
        }
    }

    private void set(int place, long high, long low) {
        halves[2 * place] = high;
        halves[2 * place + 1] = low;
    }
}
