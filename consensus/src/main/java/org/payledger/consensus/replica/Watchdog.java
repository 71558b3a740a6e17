package org.payledger.consensus.replica;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Notices an fsync that does not return. Time in which the whole process stood still does not count. */
final class Watchdog {
    /** How the disk is doing. */
    enum Health {
        WELL,
        /** A leader should hand over. Reported once for each such stretch of waiting. */
        SLOW,
        /** The replica should halt. */
        HUNG
    }

    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * Supervisor.TICK_MILLIS);
    private static final int SLOW_TIMEOUTS = 10;
    private static final int HUNG_AFTER_SLOW = 10;

    private final long slowNanos;
    private long serial;
    private long lookedAtNanos;
    private long waitedNanos;

    Watchdog(Duration electionTimeout) {
        slowNanos = SLOW_TIMEOUTS * electionTimeout.toNanos();
    }

    /** Takes the serial of the batch that waits for the disk now, or 0. */
    Health look(long waitingSerial) {
        long now = System.nanoTime();
        long before = waitedNanos;
        waitedNanos = waitingSerial == 0 || waitingSerial != serial
                ? 0
                : before + Math.min(now - lookedAtNanos, MAX_STEP_NANOS);
        serial = waitingSerial;
        lookedAtNanos = now;
        if (waitedNanos > HUNG_AFTER_SLOW * slowNanos) return Health.HUNG;
        return waitedNanos / slowNanos > before / slowNanos ? Health.SLOW : Health.WELL;
    }
}
