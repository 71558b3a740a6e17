package org.payledger.server.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.ledger.shard.Stopwatch;

/** Reads the stopwatch for one replica's log entries. It belongs to the replica's loop. */
final class Timekeeper {
    /** A leader writes every second, so a longer step is an outage, or a monotonic clock that has jumped after all. */
    private static final long LONGEST_STEP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LongSupplier nanos;
    private final LongSupplier runs;
    private boolean started;
    private long run;
    private long lastNanos;

    /** {@code runs} gives random numbers, which name the stretches of time that it vouches for. */
    Timekeeper(LongSupplier nanos, LongSupplier runs) {
        this.nanos = nanos;
        this.runs = runs;
    }

    Stopwatch read() {
        long now = nanos.getAsLong();
        if (!started || now - lastNanos < 0 || now - lastNanos > LONGEST_STEP_NANOS) run = runs.getAsLong();
        started = true;
        lastNanos = now;
        return new Stopwatch(run, now / 1000);
    }
}
