package org.payledger.ledger.store;

import java.util.Arrays;
import java.util.BitSet;

/** A reusable list of keys, which lie end to end in one array. */
public final class Keys {
    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private final BitSet cold = new BitSet();
    private int count;

    public void clear() {
        count = 0;
        cold.clear();
    }

    /** Copies a key in. */
    public void add(byte[] key, int offset, int length) {
        int at = starts[count];
        if (at + length > bytes.length) bytes = Arrays.copyOf(bytes, 2 * (at + length));
        if (++count == starts.length) starts = Arrays.copyOf(starts, 2 * count);
        System.arraycopy(key, offset, bytes, at, length);
        starts[count] = at + length;
    }

    /** Notes that reading a key may have to wait for the disk. */
    public void markCold(int index) {
        cold.set(index);
    }

    public boolean isCold(int index) {
        return cold.get(index);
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
