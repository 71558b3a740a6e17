package org.payledger.codec;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A signed integer of 128 bits, for sums of amounts. A journal has fewer than 2^48 records and an amount is below 2^63,
 * so no sum comes near the limit; one that passed it would throw, not wrap. Unlike a {@link BigInteger}, an intermediate
 * result costs no allocation once compiled.
 */
public record Exact(long high, long low) implements Comparable<Exact> {
    public static final Exact ZERO = new Exact(0, 0);
    static final int BITS = 2 * Long.SIZE;

    public static Exact valueOf(long value) {
        return new Exact(value >> 63, value);
    }

    /** @throws ArithmeticException if it does not fit */
    public static Exact valueOf(BigInteger value) {
        return new Exact(value.shiftRight(Long.SIZE).longValueExact(), value.longValue());
    }

    public Exact add(Exact other) {
        return new Exact(highOfSum(high, low, other.high, other.low), low + other.low);
    }

    public Exact subtract(Exact other) {
        return new Exact(highOfDifference(high, low, other.high, other.low), low - other.low);
    }

    static long highOfSum(long high, long low, long otherHigh, long otherLow) {
        long carry = ((low & otherLow) | ((low | otherLow) & ~(low + otherLow))) >>> 63;
        return Math.addExact(Math.addExact(high, otherHigh), carry);
    }

    static long highOfDifference(long high, long low, long otherHigh, long otherLow) {
        long borrow = ((~low & otherLow) | ((~low | otherLow) & (low - otherLow))) >>> 63;
        return Math.subtractExact(Math.subtractExact(high, otherHigh), borrow);
    }

    public Exact negate() {
        return ZERO.subtract(this);
    }

    public Exact min(Exact other) {
        return compareTo(other) <= 0 ? this : other;
    }

    public Exact max(Exact other) {
        return compareTo(other) >= 0 ? this : other;
    }

    public int signum() {
        return signum(high, low);
    }

    static int signum(long high, long low) {
        return high < 0 ? -1 : (high | low) == 0 ? 0 : 1;
    }

    /** Null in place of zero, for an addition that must leave a record's bytes as they were. */
    public @Nullable Exact orNull() {
        return signum() == 0 ? null : this;
    }

    public boolean fitsLong() {
        return high == low >> 63;
    }

    /** @throws ArithmeticException if it does not fit */
    public long longValueExact() {
        if (!fitsLong()) throw new ArithmeticException(this + " does not fit in a long");
        return low;
    }

    public BigInteger toBigInteger() {
        if (fitsLong()) return BigInteger.valueOf(low);
        // The low half counts as signed here, so a negative one borrows from the high half.
        return BigInteger.valueOf(high).add(BigInteger.valueOf(low >>> 63)).shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(low));
    }

    @Override
    public int compareTo(Exact other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compareUnsigned(low, other.low);
    }

    @Override
    public String toString() {
        return toBigInteger().toString();
    }
}
