package org.payledger.ledger.store;

import java.util.Arrays;

/** A reusable list of keys, which lie end to end in one array. */
public final class Keys {
    private static final byte COLD = 1;
    private static final byte ABSENT = 2;

    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private byte[] marks = new byte[16];
    private int count;

    public void clear() {
        count = 0;
    }

    /** Copies a key in. */
    public void add(byte[] key, int offset, int length) {
        int at = starts[count];
        if (at + length > bytes.length) bytes = Arrays.copyOf(bytes, 2 * (at + length));
        marks[count] = 0;
        if (++count == starts.length) {
            starts = Arrays.copyOf(starts, 2 * count);
            marks = Arrays.copyOf(marks, 2 * count);
        }
        System.arraycopy(key, offset, bytes, at, length);
        starts[count] = at + length;
    }

    /** Notes that reading a key may have to wait for the disk. */
    public void markCold(int index) {
        marks[index] = COLD;
    }

    public boolean isCold(int index) {
        return marks[index] == COLD;
    }

    /** Notes that a key has no row. A store need not. */
    public void markAbsent(int index) {
        marks[index] = ABSENT;
    }

    public boolean isAbsent(int index) {
        return marks[index] == ABSENT;
    }

    public int count() {
        return count;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int offset(int index) {
        return starts[index];
    }

    public int length(int index) {
        return starts[index + 1] - starts[index];
    }
}
