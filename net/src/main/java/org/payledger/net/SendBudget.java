package org.payledger.net;

/** The bytes that the links of one loop may queue together. It belongs to that loop. */
final class SendBudget {
    /** All loops together queue about a quarter of the heap at most, and each between these sizes. */
    private static final long LEAST_BYTES = 16L << 20;
    private static final long MOST_BYTES = 128L << 20;
    /** A link may always queue this much, so that others' backlogs cannot crowd out its heartbeats. */
    private static final int ASSURED_BYTES = 64 << 10;

    private final long mostBytes;
    private long queuedBytes;

    SendBudget(long heapBytes, int loops) {
        mostBytes = Math.clamp(heapBytes / 4 / loops, LEAST_BYTES, MOST_BYTES);
    }

    /** Counts bytes that a link wants to queue, if it may. The second half is not for links that hold an eighth, as a slow peer's do. */
    boolean reserve(int bytes, long queuedOnLink) {
        long limit = queuedOnLink < mostBytes / 8 ? mostBytes : mostBytes / 2;
        if (queuedBytes >= limit && queuedOnLink + bytes > ASSURED_BYTES) return false;
        queuedBytes += bytes;
        return true;
    }

    void release(long bytes) {
        queuedBytes -= bytes;
    }
}
