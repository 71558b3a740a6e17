package org.payledger.server.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.core.metrics.SummaryWithCallback;
import io.prometheus.metrics.model.snapshots.Quantiles;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.payledger.server.http.Durations;

/** Counts and times the payments that enter through this node, single or batched. Safe for any thread. */
public final class Traffic {
    /** The last few seconds. A batch's latency counts once. */
    public record Recent(double paymentsPerSecond, double p50Millis, double p99Millis) {}

    @SuppressWarnings("ArrayRecordComponent") // It is never written to.
    private record Sample(long nanos, double applied, long[] latencies) {}

    private static final int SAMPLES = 4;
    /** Each is 2% above the last. */
    private static final long[] BOUNDS_NANOS = LongStream
            .iterate(50_000, nanos -> nanos < TimeUnit.MINUTES.toNanos(1), nanos -> nanos + nanos / 50).toArray();

    private final Counter applied;
    private final Counter replayed;
    private final Counter refused;
    private final Counter unknown;
    private final Durations latency = new Durations(BOUNDS_NANOS);
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    Traffic(PrometheusMeterRegistry registry) {
        applied = counter(registry, "applied");
        replayed = counter(registry, "replayed");
        refused = counter(registry, "refused");
        unknown = counter(registry, "unknown");
        sample();
        SummaryWithCallback.builder().name("payledger_payments_latency_seconds")
                .help("Of requests that carry payments").callback(this::summarize)
                .register(registry.getPrometheusRegistry());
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
        latency.record(System.nanoTime() - startNanos);
    }

    /** Called each second. */
    synchronized void sample() {
        if (samples.size() == SAMPLES) samples.removeFirst();
        samples.add(new Sample(System.nanoTime(), applied.count(), latency.counts()));
    }

    synchronized Recent recent() {
        Sample oldest = samples.getFirst();
        double seconds = Math.max(1, (System.nanoTime() - oldest.nanos()) / 1e9);
        long[] counts = latency.counts();
        for (int i = 0; i < counts.length; i++)
            counts[i] -= oldest.latencies()[i];
        return new Recent((applied.count() - oldest.applied()) / seconds, millisAt(0.5, counts),
                millisAt(0.99, counts));
    }

    private void summarize(SummaryWithCallback.Callback summary) {
        Recent recent = recent();
        summary.call(LongStream.of(latency.counts()).sum(), latency.totalSeconds(), Quantiles.builder()
                .quantile(0.5, recent.p50Millis() / 1e3).quantile(0.99, recent.p99Millis() / 1e3).build());
    }

    /** Zero if nothing was counted. */
    private static double millisAt(double quantile, long[] counts) {
        long left = (long) Math.ceil(quantile * LongStream.of(counts).sum());
        if (left == 0) return 0;
        int bucket = 0;
        while (bucket < BOUNDS_NANOS.length - 1 && left > counts[bucket])
            left -= counts[bucket++];
        return BOUNDS_NANOS[bucket] / 1e6;
    }
}
