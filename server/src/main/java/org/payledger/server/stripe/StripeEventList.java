package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/** Stripe's {@code GET /v1/events}, which pages from newest to oldest. {@code thread} is the healing gateway's. */
record StripeEventList(Remote api, StripeEvents events, Executor thread) implements EventList {
    private static final String TYPES = IntStream.range(0, Meaning.TYPES.size())
            .mapToObj(i -> "&types%5B" + i + "%5D=" + Meaning.TYPES.get(i)).collect(Collectors.joining());

    @Override
    public String name() {
        return "stripe";
    }

    /** Stripe limits an account's reads. */
    @Override
    public Duration pause() {
        return Duration.ofSeconds(15);
    }

    @Override
    public boolean metered() {
        return true;
    }

    @Override
    public Optional<Duration> retention() {
        return Optional.of(Duration.ofDays(30));
    }

    @Override
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return api.get("/v1/events?limit=100&created%5Bgte%5D=" + window.from() + "&created%5Blt%5D=" + window.to()
                + TYPES + (window.undeliveredOnly() ? "&delivery_success=false" : "")
                + (cursor == null ? "" : "&starting_after=" + URLEncoder.encode(cursor, UTF_8)))
                .thenApply(answer -> page(StripeEvents.parse(answer.body()), answer.date()));
    }

    private Page page(JsonNode json, @Nullable Instant date) {
        if (!json.path("data").isArray() || !json.path("has_more").isBoolean()) {
            throw Problem.unavailable("Stripe's answer is not a list");
        }
        List<Listed> listed = json.path("data").valueStream().map(this::listed).toList();
        return new Page(listed, json.path("has_more").booleanValue() ? listed.getLast().name() : null, date);
    }

    private Listed listed(JsonNode event) {
        return new Listed() {
            @Override
            public String name() {
                return event.path("id").stringValue("");
            }

            @Override
            public CompletableFuture<?> apply(Gateway gateway) {
                return events.apply(event, gateway, thread);
            }
        };
    }
}
