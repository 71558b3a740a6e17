package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private final Traffic traffic = new Traffic(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));

    @Test
    void percentilesAreOfTheLastFewSeconds() {
        for (int i = 0; i < 100; i++)
            traffic.time(System.nanoTime() - TimeUnit.SECONDS.toNanos(i < 50 ? 10 : i < 99 ? 30 : 900));
        assertThat(traffic.recent().p50Millis()).isBetween(10_000.0, 15_000.0);
        assertThat(traffic.recent().p99Millis()).isBetween(30_000.0, 35_000.0);
        for (int second = 0; second < 4; second++)
            traffic.sample();
        assertThat(traffic.recent().p99Millis()).isZero();
    }
}
