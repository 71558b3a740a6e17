package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.api.Notification;
import org.payledger.server.http.Fields;

/** A list whose events are the ledger's own notifications, as the simulated processor serves it. */
public record NativeEventList(Remote remote) implements EventList {
    private record Event(Fields body) implements Listed {
        @Override
        public String id() {
            return body.string("id");
        }

        @Override
        public CompletableFuture<?> apply(Gateway gateway) {
            return Notification.read(body).deliver(gateway);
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
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return remote.get("/v1/events?limit=" + limit + "&from=" + window.from() + "&to=" + window.to()
                + (window.undeliveredOnly() ? "&undelivered=true" : "")
                + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8))).thenApply(Fields::parse)
                .thenApply(page -> new Page(
                        page.array("data").stream().<Listed>map(item -> new Event(Fields.item(item, "an event")))
                                .toList(),
                        page.optionalString("next_cursor")));
    }
}
