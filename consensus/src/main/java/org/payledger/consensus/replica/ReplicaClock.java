package org.payledger.consensus.replica;

import org.payledger.consensus.core.Timing;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.runtime.Loop;

/**
 * The time that a replica lives by. It stands still while the loop does, so that a replica which was itself stalled
 * does not blame its peers. It also notices a leap of the date, which is all that shows of a restored machine.
 */
final class ReplicaClock {
    private final Loop loop;
    private final long maxStepNanos;
    private final Runnable onLeap;
    private long lastNanos;
    private long wallMicros;
    private long now;

    ReplicaClock(Loop loop, Timing timing, Runnable onLeap) {
        this.loop = loop;
        this.onLeap = onLeap;
        maxStepNanos = timing.heartbeat() * 3 / 2;
        lastNanos = loop.nanoTime();
        wallMicros = loop.wallMicros();
    }

    /** Reads the clocks. It must be called at every tick, and before anything is decided. */
    long advance() {
        long nanos = loop.nanoTime();
        now += Math.clamp(nanos - lastNanos, 0, maxStepNanos);
        lastNanos = nanos;
        long before = wallMicros;
        wallMicros = loop.wallMicros();
        if (wallMicros - before > DiskFreshnessMarker.MAX_AGE_MICROS + maxStepNanos / 1000) onLeap.run();
        return now;
    }

    /** The date as of the last {@link #advance}. */
    long wallMicros() {
        return wallMicros;
    }
}
