package org.payledger.server.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Stopwatch;

/**
 * Reads the stopwatch for one replica's log entries. A new leader carries on from the last entry that it applied, so an
 * election counts as time that was seen. It applied that entry after it was written, so it can only count too little.
 * It reads no clock itself.
 */
final class Timekeeper {
    /** A leader writes every second, so a longer step is an outage, or a monotonic clock that has jumped after all. */
    private static final long LONGEST_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final LongSupplier random;
    private @Nullable Stopwatch last;
    private long lastMicros;

    Timekeeper(LongSupplier random) {
        this.random = random;
    }

    /** Notes the reading in an entry that this replica applies, and did not propose as the present leader. */
    void follow(Stopwatch reading, long nowMicros) {
        last = reading;
        lastMicros = nowMicros;
    }

    Stopwatch read(long nowMicros) {
        long step = nowMicros - lastMicros;
        last = last == null || step < 0 || step > LONGEST_STEP_MICROS
                ? new Stopwatch(random.getAsLong(), 0)
                : new Stopwatch(last.run(), last.micros() + step);
        lastMicros = nowMicros;
        return last;
    }
}
