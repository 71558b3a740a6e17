package org.payledger.server.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A route with its meters, which are looked up once rather than for each request. */
final class Endpoint {
    private static final Duration[] BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 2500, 10_000)
            .mapToObj(Duration::ofMillis).toArray(Duration[]::new);

    private final Route route;
    private final MeterRegistry registry;

    // Filled on first use. A race is harmless: the registry returns the same meter to both threads.
    private final @Nullable Counter[] answers = new Counter[600];
    private volatile @Nullable Timer latency;

    Endpoint(Route route, MeterRegistry registry) {
        this.route = route;
        this.registry = registry;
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
        Timer timer = latency;
        if (timer == null) {
            timer = Timer.builder("payledger.http.latency").description("From a request's head to its answer")
                    .tag("route", route.toString()).serviceLevelObjectives(BUCKETS).register(registry);
            latency = timer;
        }
        timer.record(elapsedNanos, TimeUnit.NANOSECONDS);
    }
}
