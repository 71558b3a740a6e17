package org.payledger.server.api;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Response;

/** Scrapes the metrics away from the event loops. Anyone may ask, so those who wait share one scrape, after a rest. */
final class Metrics {
    private static final long REST_MILLIS = 20;

    private final PrometheusMeterRegistry registry;
    private CompletableFuture<?> rested = CompletableFuture.completedFuture(true);
    private @Nullable CompletableFuture<Response> next;

    Metrics(PrometheusMeterRegistry registry) {
        this.registry = registry;
    }

    /** The scrape begins after this call, so it counts whatever the caller has seen happen. */
    synchronized CompletableFuture<Response> scrape() {
        if (next == null) {
            next = rested.thenApplyAsync(_ -> scrapeNow(), Thread.ofPlatform().name("metrics").daemon()::start);
            rested = next.handleAsync((_, _) -> true, CompletableFuture.delayedExecutor(REST_MILLIS,
                    TimeUnit.MILLISECONDS, Runnable::run));
        }
        return next;
    }

    private Response scrapeNow() {
        synchronized (this) {
            next = null;
        }
        return new Response(200, "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(StandardCharsets.UTF_8));
    }
}
