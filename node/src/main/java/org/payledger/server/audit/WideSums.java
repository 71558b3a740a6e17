package org.payledger.server.audit;

import org.payledger.codec.Exact;

/** An array of 128-bit sums, which cost no allocation to add to. */
final class WideSums {
    private final long[] halves;

    WideSums(int size) {
        halves = new long[2 * size];
    }

    void addProduct(int index, long one, long other) {
        add(index, Math.multiplyHigh(one, other), one * other);
    }

    /** Keeps the low 128 bits. */
    void addProduct(int index, long one, long high, long low) {
        addProduct(index, one, low);
        // The low half was taken as signed.
        add(index, one * (high + (low >>> 63)), 0);
    }

    boolean isZero(int index) {
        return halves[2 * index] == 0 && halves[2 * index + 1] == 0;
    }

    Exact get(int index) {
        return new Exact(halves[2 * index], halves[2 * index + 1]);
    }

    private void add(int index, long high, long low) {
        long sum = halves[2 * index + 1] + low;
        halves[2 * index + 1] = sum;
        halves[2 * index] += high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    }
}
