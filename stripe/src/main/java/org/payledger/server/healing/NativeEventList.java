package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.api.Notification;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.http.Fields;
import org.payledger.server.routing.BackgroundGateway;

/**
 * A list whose events are the ledger's own notifications, as the simulated processor serves it.
 *
 * @param thread that of the gateway which applies its events
 * @param seen null unless a sweep reads it
 * @param old whether its events are read again after days
 */
public record NativeEventList(Remote remote, NotificationFilter filter, Executor thread, @Nullable SeenEvents seen,
        boolean old) implements EventList {
    private static final String NAME = "processor";

    private record Event(RawPage.Event raw, Window window, NativeEventList list) implements Listed {
        @Override
        public String name() {
            return raw.name(window);
        }

        @Override
        public CompletableFuture<?> apply(Gateway gateway) {
            Notification notification = Notification.read(Fields.parse(raw.json()));
            long listedMicros = window.to() * 1_000_000;
            Supplier<CompletableFuture<Delivery>> filtered = () -> list.filter.around(notification,
                    gateway, list.thread, () -> notification.deliver(gateway, listedMicros));
            SeenEvents known = list.seen;
            if (known == null || !notification.byKey()) return filtered.get();
            Supplier<CompletableFuture<Boolean>> deliver = () -> filtered.get()
                    .thenCompose(_ -> known.add(raw.id(), notification, window));
            if (!list.old) return deliver.get();
            // It may have had its day already. It must not wait again, or go to a later payment.
            long latestMicros = listedMicros + gateway.rules().windowMicros();
            return gateway.findByKey(notification.payment()).thenCompose(found -> {
                boolean paidInTime = found.orElse(null) instanceof Outcome.Applied<Tracked> paid
                        && paid.value().recorded().time() <= latestMicros;
                return paidInTime
                        ? deliver.get()
                        : known.has(raw.id(), notification)
                                .thenCompose(isDone -> isDone
                                        ? CompletableFuture.completedFuture(true)
                                        : listPassedOver(gateway).thenApply(_ -> false));
            });
        }

        /** Another pass may have applied it, or be letting it wait, so it cannot be listed as having moved nothing. */
        private CompletableFuture<Void> listPassedOver(Gateway gateway) {
            return CompletableFuture.allOf(window.days()
                    .map(day -> gateway.flag(Case.Kind.HEALING_GAP, "list " + NAME, "undelivered events of about " + day
                            + " name keys that have expired or did not pay within a day, so any that were listed over"
                            + " 12 hours late may not have been applied; reconcile that day"))
                    .toArray(CompletableFuture<?>[]::new));
        }
    }

    public NativeEventList(Remote remote, NotificationFilter filter, Executor thread) {
        this(remote, filter, thread, null, false);
    }

    @Override
    public EventList forSweep(BackgroundGateway ledger, boolean isOld) {
        return new NativeEventList(remote, filter, thread, new SeenEvents(ledger, NAME), isOld);
    }

    @Override
    public String name() {
        return NAME;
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
                            page.events().stream().<Listed>map(raw -> new Event(raw, window, this))
                                    .toList(),
                            rest.optionalString("next_cursor"), answer.date());
                });
    }
}
