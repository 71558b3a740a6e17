package org.payledger.net;

import java.time.Duration;

/**
 * Keeps a busy loop's turns apart, so that they make batches. Writing to a peer or a log takes a fixed time out of the
 * loop's future, and the loop rests between turns while it is in debt, so a quiet loop never waits. The {@link Pacer}
 * bounds the packets for other machines, so a turn pays for those once, however many it writes. Only its loop may use it.
 */
final class PacketBudget {
    /** How many writes a loop may save up, so that one request after a quiet spell is not held at any of its steps. */
    private static final int SAVED_WRITES = 16;
    /** How many writes over loopback a use of the disk is worth. */
    private static final int LOOPBACK_WRITES_FOR_DISK = 3;
    /** What a turn pays for all that it writes to other machines. */
    private static final int WRITES_FOR_TURN = 3;
    /** However many peers a turn wrote to, the next is not put off for longer. */
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(15).toNanos();

    /** What a loop runs, and so how many times less it pays for a packet that stays on the machine. */
    enum Work {
        EVERYTHING(6),
        /** Its turns must be short, since a payment waits for a dozen of them. */
        REPLICAS(18),
        /** Longer turns make larger frames, which spares the replicas' loops too. */
        CALLERS(3);

        private final int loopbackDiscount;

        Work(int loopbackDiscount) {
            this.loopbackDiscount = loopbackDiscount;
        }
    }

    private final long writeNanos;
    private final long loopbackNanos;
    private long paidUntilNanos;
    private boolean turnIsPaid;

    PacketBudget(Duration perWrite, Work work, long nowNanos) {
        writeNanos = perWrite.toNanos();
        loopbackNanos = writeNanos / work.loopbackDiscount;
        paidUntilNanos = nowNanos;
    }

    void spendOnPeer(boolean loopback, long nowNanos) {
        if (loopback) {
            spend(loopbackNanos, nowNanos);
        } else if (!turnIsPaid) {
            turnIsPaid = true;
            spend(WRITES_FOR_TURN * writeNanos, nowNanos);
        }
    }

    void beginTurn() {
        turnIsPaid = false;
    }

    void spendOnDisk(long nowNanos) {
        spend(LOOPBACK_WRITES_FOR_DISK * loopbackNanos, nowNanos);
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
