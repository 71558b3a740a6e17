package org.payledger.server.host;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Stopwatch;

/**
 * Notices time that this replica saw pass, and its shard's log did not. That happens if the others restart and elect a
 * leader while it is paused or cut off. It reads no clock itself. Thread-safe.
 */
public final class Outages {
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** The shard's time had reached {@code ledgerMicros} when this replica's monotonic clock read {@code atMicros}, before so many outages. */
    public record Mark(long ledgerMicros, long atMicros, int outages) {}

    private @Nullable Stopwatch reading;
    private long ledgerMicros;
    private long atMicros;
    private @Nullable Mark untold;

    /**
     * Notes an entry that has been applied, and the shard's time after it.
     *
     * @param ageMicros how long ago it is known to have been written
     */
    synchronized void applied(@Nullable Stopwatch next, long clock, long nowMicros, long ageMicros) {
        if (reading != null && next != null) {
            long logged = reading.run() == next.run() ? next.micros() - reading.micros() : 0;
            if (Math.min(nowMicros - atMicros, clock - ledgerMicros) - logged > TOLERANCE_MICROS) {
                // A word that is on its way may not cover this one, so it must not count as told.
                untold = untold == null
                        ? new Mark(ledgerMicros, atMicros, 1)
                        : new Mark(untold.ledgerMicros, untold.atMicros, untold.outages + 1);
            }
        }
        reading = next;
        ledgerMicros = clock;
        atMicros = nowMicros - ageMicros;
    }

    /** The last entry before such time, until the shard has been {@link #told}. */
    public synchronized @Nullable Mark untold() {
        return untold;
    }

    public synchronized void told(Mark mark) {
        if (mark.equals(untold)) untold = null;
    }
}
