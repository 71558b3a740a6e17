package org.payledger.server.healing;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** Spaces requests to a processor, and spaces them further while it asks for that. Any thread may use it. */
final class Throttle {
    /** A webhook's sender will not wait much longer, and the queue stays short. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FIRST_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final Duration MAX_RETRY_AFTER = Duration.ofMinutes(10);

    private final ReentrantLock queue = new ReentrantLock(true);
    private final long spacingNanos;
    private long penaltyNanos;
    private long nextNanos = System.nanoTime();
    private long refusedNanos = nextNanos - MAX_PENALTY_NANOS;
    private long askedUntilNanos = nextNanos;

    Throttle(Duration spacing) {
        spacingNanos = spacing.toNanos();
    }

    /** Returns false, rather than wait for long. */
    boolean awaitTurn() throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE_NANOS;
        if (!queue.tryLock(PATIENCE_NANOS, TimeUnit.NANOSECONDS)) return false;
        try {
            for (long wait = takeTurn(); wait > 0; wait = takeTurn()) {
                if (wait > deadline - System.nanoTime()) return false;
                TimeUnit.NANOSECONDS.sleep(wait);
            }
            return true;
        } finally {
            queue.unlock();
        }
    }

    synchronized void accepted() {
        penaltyNanos -= Math.ceilDiv(penaltyNanos, 8);
    }

    synchronized void refused(Duration retryAfter) {
        long now = System.nanoTime();
        // Requests that were under way together are refused together, and count as one refusal.
        if (now - refusedNanos >= penaltyNanos) {
            penaltyNanos = Math.clamp(2 * penaltyNanos, FIRST_PENALTY_NANOS, MAX_PENALTY_NANOS);
            refusedNanos = now;
        }
        long asked = Math.clamp(TimeUnit.NANOSECONDS.convert(retryAfter), 0, MAX_RETRY_AFTER.toNanos());
        nextNanos = now + Math.max(nextNanos - now, Math.max(asked, penaltyNanos));
        askedUntilNanos = now + Math.max(askedUntilNanos - now, asked);
    }

    /** What is left of the wait that the processor has asked this node for. */
    synchronized Duration askedWait() {
        return Duration.ofNanos(Math.max(0, askedUntilNanos - System.nanoTime()));
    }

    /** For a wait that it has asked another node for. */
    synchronized void holdFor(Duration wait) {
        long now = System.nanoTime();
        nextNanos = now + Math.max(nextNanos - now, wait.toNanos());
    }

    /** Returns how long the turn is still away, or 0 if it was taken. */
    private synchronized long takeTurn() {
        long now = System.nanoTime();
        if (nextNanos - now > 0) return nextNanos - now;
        nextNanos = now + spacingNanos + penaltyNanos;
        return 0;
    }
}
