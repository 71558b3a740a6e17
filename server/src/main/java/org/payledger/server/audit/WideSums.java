package org.payledger.server.audit;

import java.math.BigInteger;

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
    void add(int index, BigInteger value) {
        add(index, value.shiftRight(Long.SIZE).longValue(), value.longValue());
    }

    boolean isZero(int index) {
        return halves[2 * index] == 0 && halves[2 * index + 1] == 0;
    }

    BigInteger get(int index) {
        long high = halves[2 * index];
        long low = halves[2 * index + 1];
        if (high == low >> 63) return BigInteger.valueOf(low);
        return BigInteger.valueOf(low < 0 ? high + 1 : high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
    }

    private void add(int index, long high, long low) {
        long sum = halves[2 * index + 1] + low;
        halves[2 * index + 1] = sum;
        halves[2 * index] += high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    }
}
