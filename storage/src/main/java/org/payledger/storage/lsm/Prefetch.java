package org.payledger.storage.lsm;

/** One thread's working space for a <b>window</b> of keys whose memory is {@linkplain Memory#prefetch loaded together}. */
final class Prefetch {
    /** How many rows to load ahead: enough to overlap, and few enough to stay in the first-level cache. */
    static final int ROWS = 64;

    final int[] tags = new int[ROWS];
    final long[] hashes = new long[ROWS];
    final long[] prefixes = new long[ROWS];
    final int[] addresses = new int[ROWS];
    final long[] places = new long[3 * ROWS];
    /** How many log entries its thread has begun. */
    int entries;

    static long firstBits(int count) {
        return -1L >>> (Long.SIZE - count);
    }

    /** The sum of a loop's loads ends here, so that the compiler cannot drop the loop. */
    static void keep(long sum) {
        if (sum == 0x5DEECE66D1234567L) Thread.onSpinWait();
    }
}
