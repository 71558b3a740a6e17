package org.payledger.server.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A route with its meters, which are looked up once rather than for each request. */
final class Endpoint {
    private static final long[] BOUNDS_NANOS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 2500, 10_000)
            .map(TimeUnit.MILLISECONDS::toNanos).toArray();
    private static final double[] BOUNDS_SECONDS = DoubleStream
            .concat(LongStream.of(BOUNDS_NANOS).mapToDouble(nanos -> nanos / 1e9),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final Route route;
    private final MeterRegistry registry;

    // Filled on first use. A race is harmless: the registry returns the same meter to both threads.
    private final @Nullable Counter[] answers = new Counter[600];
    private final Durations latency = new Durations(BOUNDS_NANOS);

    Endpoint(Route route, MeterRegistry registry) {
        this.route = route;
        this.registry = registry;
    }

    /** The histogram of those that have answered anything. */
    static HistogramSnapshot latencies(List<Endpoint> endpoints) {
        HistogramSnapshot.Builder all = HistogramSnapshot.builder().name("payledger_http_latency_seconds")
                .help("From a request's head to its answer");
        for (Endpoint endpoint : endpoints) {
            long[] counts = endpoint.latency.counts();
            if (LongStream.of(counts).sum() == 0) continue;
            all.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("route", endpoint.route.toString())).sum(endpoint.latency.totalSeconds())
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts)).build());
        }
        return all.build();
    }

    Route route() {
        return route;
    }

    void record(int status, long elapsedNanos) {
        Counter counter = answers[status];
        if (counter == null) {
            counter = Counter.builder("payledger.http.requests").description("Requests answered")
                    .tags("route", route.toString(), "status", Integer.toString(status)).register(registry);
            answers[status] = counter;
        }
        counter.increment();
        latency.record(elapsedNanos);
    }
}
