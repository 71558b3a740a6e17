package org.payledger.server.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.ValueAtPercentile;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Counts and times the payments that enter through this node, single or batched. Safe for any thread. */
public final class Traffic {
    /** The last few seconds. A batch's latency counts once. */
    public record Recent(double paymentsPerSecond, double p50Millis, double p99Millis) {}

    private record Sample(long nanos, double applied) {}

    private static final int SAMPLES = 4;

    private final Counter applied;
    private final Counter replayed;
    private final Counter refused;
    private final Counter unknown;
    private final Timer latency;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    Traffic(MeterRegistry registry) {
        applied = counter(registry, "applied");
        replayed = counter(registry, "replayed");
        refused = counter(registry, "refused");
        unknown = counter(registry, "unknown");
        latency = Timer.builder("payledger.payments.latency").description("Of requests that carry payments")
                .publishPercentiles(0.5, 0.99).percentilePrecision(2)
                .distributionStatisticExpiry(Duration.ofSeconds(10)).distributionStatisticBufferLength(2)
                .register(registry);
        sample();
    }

    private static Counter counter(MeterRegistry registry, String outcome) {
        return Counter.builder("payledger.payments").description("Payment requests, single or batched")
                .tag("outcome", outcome).register(registry);
    }

    void count(Answer answer) {
        if (answer.replayed()) {
            replayed.increment();
        } else if (answer.status() == 201) {
            applied.increment();
        } else {
            (answer.status() == 429 || answer.status() == 503 ? unknown : refused).increment();
        }
    }

    void time(long startNanos) {
        latency.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    /** Called each second. */
    synchronized void sample() {
        if (samples.size() == SAMPLES) samples.removeFirst();
        samples.add(new Sample(System.nanoTime(), applied.count()));
    }

    synchronized Recent recent() {
        Sample oldest = samples.getFirst();
        double seconds = Math.max(1, (System.nanoTime() - oldest.nanos()) / 1e9);
        ValueAtPercentile[] percentiles = latency.takeSnapshot().percentileValues();
        return new Recent((applied.count() - oldest.applied()) / seconds, percentiles[0].value(TimeUnit.MILLISECONDS),
                percentiles[1].value(TimeUnit.MILLISECONDS));
    }
}
