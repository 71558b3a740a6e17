package org.payledger.storage.lsm;

import java.util.Arrays;

/** Sorts numbers by their high bits, in a few passes that have no branch to mispredict. */
final class RadixSort {
    private static final int FEW = 128;
    /** With fewer items than this, clearing and summing wide counters would cost more than a pass. */
    private static final int MANY = 1 << 13;

    private final long[] scratch;
    private final int[] starts = new int[1 << 12];

    RadixSort(int maxItems) {
        scratch = new long[maxItems < FEW ? 0 : maxItems];
    }

    /**
     * Sorts a range of numbers that are not negative, by the given bits. The bits above them must be the same in all, and
     * those below may be left in any order.
     */
    void sort(long[] items, int from, int to, long bits) {
        int count = to - from;
        if (count < FEW) {
            Arrays.sort(items, from, to);
            return;
        }
        int width = count < MANY ? 9 : 12;
        int mask = (1 << width) - 1;
        for (int shift = Long.numberOfTrailingZeros(bits); shift < Long.SIZE && bits >>> shift != 0; shift += width) {
            Arrays.fill(starts, 0, mask + 1, 0);
            for (int i = from; i < to; i++)
                starts[(int) (items[i] >>> shift) & mask]++;
            for (int digit = 0, next = 0; digit <= mask; digit++) {
                next += starts[digit];
                starts[digit] = next - starts[digit];
            }
            for (int i = from; i < to; i++)
                scratch[starts[(int) (items[i] >>> shift) & mask]++] = items[i];
            System.arraycopy(scratch, 0, items, from, count);
        }
    }
}
