package org.payledger.server.process;

import java.util.function.LongSupplier;

/**
 * Times about 25 µs of arithmetic. It touches no memory, since the state of the caches depends on the node's load, and
 * its chains are independent, so that a core which is shared with another machine shows as slower.
 */
final class SpeedProbe implements LongSupplier {
    private static final int ROUNDS = 20_000;

    /** Kept so that the compiler cannot drop the work. */
    private long state;

    @Override
    public long getAsLong() {
        long start = System.nanoTime();
        long product = state;
        long left = 1;
        long right = 2;
        for (int round = 0; round < ROUNDS; round++) {
            product = 31 * product + round;
            left ^= (left << 13) + round;
            right += (right >>> 7) ^ round;
        }
        state = product + left + right;
        return Math.max(1, System.nanoTime() - start);
    }
}
