package org.payledger.server.host;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.ledger.shard.Stopwatch;

/** Reads the stopwatch for one replica's log entries. Thread-safe. */
final class Timekeeper {
    /** A leader writes every second, so a longer step is an outage, or a monotonic clock that has jumped after all. */
    private static final long LONGEST_STEP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final LongSupplier nanos;
    private long run = ThreadLocalRandom.current().nextLong();
    private long lastNanos;

    Timekeeper(LongSupplier nanos) {
        this.nanos = nanos;
        lastNanos = nanos.getAsLong();
    }

    synchronized Stopwatch read() {
        long now = nanos.getAsLong();
        if (now - lastNanos < 0 || now - lastNanos > LONGEST_STEP_NANOS) run++;
        lastNanos = now;
        return new Stopwatch(run, now / 1000);
    }
}
