package org.payledger.net;

import java.time.Duration;

/**
 * The one rule that makes batches: each write to a peer or a log takes a fixed time out of its loop's future, and the
 * loop rests between turns while it is in debt. So a quiet loop never waits, and a busy one makes a bounded number of
 * packets however many peers and requests it has. Only its loop may use it.
 */
final class PacketBudget {
    /** How many writes a loop may save up, so that one request after a quiet spell is not held at any of its steps. */
    private static final int SAVED_WRITES = 16;
    /** A packet that stays on the machine costs about this many times less. */
    private static final int LOOPBACK_DISCOUNT = 6;
    /** However many peers a turn wrote to, the next is not put off for longer. */
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(15).toNanos();

    private final long writeNanos;
    private final long loopbackNanos;
    private long paidUntilNanos;

    /** @param replicates whether the loop runs replicas. One that only serves callers gains more from longer turns */
    PacketBudget(Duration perWrite, boolean replicates, long nowNanos) {
        writeNanos = perWrite.toNanos();
        loopbackNanos = replicates ? writeNanos / LOOPBACK_DISCOUNT : writeNanos;
        paidUntilNanos = nowNanos;
    }

    void spendOnPeer(boolean loopback, long nowNanos) {
        spend(loopback ? loopbackNanos : writeNanos, nowNanos);
    }

    void spendOnDisk(long nowNanos) {
        spend(writeNanos / 2, nowNanos);
    }

    /** Zero or less if the next turn may start now. */
    long restNanos(long nowNanos) {
        return paidUntilNanos - nowNanos;
    }

    private void spend(long nanos, long nowNanos) {
        long debt = Math.max(restNanos(nowNanos), -SAVED_WRITES * writeNanos) + nanos;
        paidUntilNanos = nowNanos + Math.min(debt, LONGEST_REST_NANOS);
    }
}
