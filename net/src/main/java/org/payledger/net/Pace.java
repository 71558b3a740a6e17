package org.payledger.net;

import java.util.concurrent.TimeUnit;

/**
 * How long a link's calls usually take, and so how long a message may be held for others to share its packet. Holding
 * is then negligible where answers are quick, and batches grow exactly where a peer is short of time. Any thread may
 * call it; a race loses a sample.
 */
final class Pace {
    static final long LONGEST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private volatile long usualNanos;

    /** Falls quickly and rises slowly, so that a stall or a call that waits by design does not delay the others. */
    void took(long nanos) {
        long usual = usualNanos;
        usualNanos = nanos < usual
                ? usual - (usual - nanos) / 4
                : usual + Math.min(nanos - usual, usual + STEP_NANOS) / 8;
    }

    long share(int percent) {
        return Math.min(LONGEST_HOLD_NANOS, usualNanos * percent / 100);
    }
}
