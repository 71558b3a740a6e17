package org.payledger.storage.lsm.bytes;

/** One thread's working space for a <b>window</b> of keys whose memory is {@linkplain Memory#prefetch loaded together}. */
public final class Prefetch {
    /** How many rows to load ahead: enough to overlap, and few enough to stay in the first-level cache. */
    public static final int ROWS = 64;

    public final int[] tags = new int[ROWS];
    public final long[] hashes = new long[ROWS];
    public final long[] prefixes = new long[ROWS];
    public final int[] addresses = new int[ROWS];
    public final long[] records = new long[ROWS];
    public final long[] places = new long[6 * ROWS];
    /** The mark at which its thread reads, or the highest number if that is the writer. */
    public long mark = Long.MAX_VALUE;

    /** How many log entries its thread has begun. */
    public int entries;

    public static long firstBits(int count) {
        return -1L >>> (Long.SIZE - count);
    }

    /** The sum of a loop's loads ends here, so that the compiler cannot drop the loop. */
    public static void keep(long sum) {
        if (sum == 0x5DEECE66D1234567L) Thread.onSpinWait();
    }
}
