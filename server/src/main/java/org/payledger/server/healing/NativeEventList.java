package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.api.Notification;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Problem;

/** A list whose events are the ledger's own notifications, as the simulated processor serves it. */
public record NativeEventList(Remote remote) implements EventList {
    private record Event(Object item, Window window) implements Listed {
        @Override
        public String name() {
            try {
                return Problem.quote(Fields.item(item, "an event").string("id"));
            } catch (Problem _) {
                return window.nameless();
            }
        }

        @Override
        public CompletableFuture<?> apply(Gateway gateway) {
            return Notification.read(Fields.item(item, "an event")).deliver(gateway, window.to() * 1_000_000);
        }
    }

    @Override
    public String name() {
        return "processor";
    }

    @Override
    public Duration pause() {
        return Duration.ofMillis(500);
    }

    @Override
    public boolean metered() {
        return false;
    }

    @Override
    public Optional<Duration> retention() {
        return Optional.empty();
    }

    @Override
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return remote.get("/v1/events?limit=" + limit + "&from=" + window.from() + "&to=" + window.to()
                + (window.undeliveredOnly() ? "&undelivered=true" : "")
                + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8))).thenApply(answer -> {
                    Fields page = Fields.parse(answer.body());
                    return new Page(page.array("data").stream().<Listed>map(item -> new Event(item, window)).toList(),
                            page.optionalString("next_cursor"), answer.date());
                });
    }
}
