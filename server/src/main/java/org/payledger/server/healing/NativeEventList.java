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

/**
 * A list whose events are the ledger's own notifications, as the simulated processor serves it.
 *
 * @param skipsExpiredKeys whether to pass over an event whose key has expired. It can move no money, and nothing shows
 *        whether it was applied in time
 */
public record NativeEventList(Remote remote, boolean skipsExpiredKeys) implements EventList {
    private record Event(RawPage.Event raw, Window window, boolean skipsExpiredKey) implements Listed {
        @Override
        public String name() {
            return raw.name(window);
        }

        @Override
        public CompletableFuture<?> apply(Gateway gateway) {
            Notification notification = Notification.read(Fields.parse(raw.json()));
            CompletableFuture<Boolean> skips = skipsExpiredKey && notification.byKey()
                    ? gateway.hasEndedUse(notification.payment())
                    : CompletableFuture.completedFuture(false);
            return skips.thenCompose(skip -> skip
                    ? skips
                    : notification.deliver(gateway, window.to() * 1_000_000).thenApply(_ -> false));
        }
    }

    public NativeEventList(Remote remote) {
        this(remote, false);
    }

    @Override
    public EventList ofOldEvents() {
        return new NativeEventList(remote, true);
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
    public int largestPage() {
        return 1_000;
    }

    @Override
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return remote.get("/v1/events?limit=" + limit + "&from=" + window.from() + "&to=" + window.to()
                + (window.undeliveredOnly() ? "&undelivered=true" : "")
                + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8))).thenApply(answer -> {
                    RawPage page = RawPage.of(answer.body());
                    Fields rest = Fields.parse(page.rest());
                    // An answer without this array is no page.
                    rest.array("data");
                    return new Page(
                            page.events().stream().<Listed>map(raw -> new Event(raw, window, skipsExpiredKeys))
                                    .toList(),
                            rest.optionalString("next_cursor"), answer.date());
                });
    }
}
