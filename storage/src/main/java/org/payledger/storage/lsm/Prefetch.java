package org.payledger.storage.lsm;

/**
 * Java has no prefetch instruction. But a tight loop of loads that do not depend on each other waits for memory once
 * for a dozen or more of them, where work done row by row waits for each. The loop's sum ends here, so that the
 * compiler cannot drop it. An instance is one thread's working space for such loops.
 */
final class Prefetch {
    /** How many rows to load ahead: enough to overlap, and few enough to stay in the first-level cache. */
    static final int ROWS = 64;

    final long[] hashes = new long[ROWS];
    final long[] prefixes = new long[ROWS];
    final long[] scratch = new long[ROWS];
    final int[] addresses = new int[ROWS];

    static void keep(long sum) {
        if (sum == 0x5DEECE66D1234567L) Thread.onSpinWait();
    }
}
