package org.payledger.server.stripe;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.server.api.Notification;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.stripe.ChargeClaim.Standing;
import tools.jackson.databind.JsonNode;

/** Applies Stripe's events to the ledger. Any thread may use it, and none is blocked. */
final class StripeEvents {
    /** An event waits this long for those of its charge that came before it, and is then refused as retryable. */
    private static final long PATIENCE_SECONDS = 30;

    /** What became of an event. One with several facts gets the latest of these constants that any of them got. */
    enum Result {
        IGNORED, APPLIED, PARKED, EXCEPTION
    }

    private final StripeApi api;
    private final OwnAccount own;
    private final InstantSource clock;
    private final boolean testMode;
    private final boolean ignoreUnnamed;
    private final ConnectedAccounts connected;
    private final ChargeFiles files = new ChargeFiles();
    /** The last event in hand for each charge. Taking turns, they share one look-up and do not spoil each other's writes. */
    private final Map<String, CompletableFuture<Result>> turns = new ConcurrentHashMap<>();

    StripeEvents(StripeApi api, StripeConfig config, ConnectedAccounts connected, InstantSource clock) {
        this.api = api;
        this.clock = clock;
        own = new OwnAccount(api);
        testMode = Boolean.TRUE.equals(config.testMode());
        ignoreUnnamed = Boolean.TRUE.equals(config.ignoreUnnamed());
        this.connected = connected;
    }

    /** Completes once the event is durable. A problem that is not retryable means that it cannot be read. */
    CompletableFuture<Result> apply(JsonNode json, BackgroundGateway ledger) {
        if (!json.path("type").isString()) throw Problem.invalid("type is required");
        String type = json.path("type").stringValue();
        Sighting.Kind kind = Sighting.Kind.ofEvent(Envelope.typeOf(json)).orElse(null);
        if (kind == null) return completedFuture(Result.IGNORED);
        Envelope event = Envelope.of(json);
        // Stripe sends the test events of connected accounts to live endpoints too.
        if (json.hasNonNull("account") && !json.path("livemode").booleanValue(false) && !testMode) {
            return completedFuture(Result.IGNORED);
        }
        JsonNode object = json.at("/data/object");
        if (object.isObject()) return apply(kind, object, event, ledger);
        if (!type.startsWith("v1.") && !json.has("related_object")) throw Problem.invalid("data.object is required");
        String id = Envelope.idOf(json.path("related_object"));
        return completedFuture(event).thenComposeAsync(_ -> applyThin(kind, id, own.identify(event, kind, id), ledger),
                Thread::startVirtualThread);
    }

    /**
     * Applies an event of Stripe's list, which also settles its thin form. A full event that is pushed does not, since it
     * would need one more shard.
     */
    CompletableFuture<Void> heal(JsonNode json, BackgroundGateway ledger) {
        return apply(json, ledger).thenCompose(_ -> ledger
                .call(UnfetchedEvent.of(Envelope.of(json), json.at("/data/object/id").stringValue(""))::withdraw));
    }

    /** As {@link NotificationFilter#around}, it delivers a notification that names a charge only if the charge is its sale's. */
    CompletableFuture<Delivery> around(Notification notification, Gateway gateway, Executor thread,
            Supplier<CompletableFuture<Delivery>> delivery) {
        Charge charge = Notice.chargeOf(notification.notice());
        if (charge == null || !notification.notice().collects()
                || gateway.clusterVersion() < Gateway.VERSION_8)
            return delivery.get();
        return decide(notification, new BackgroundGateway(gateway, thread))
                .thenComposeAsync(standing -> switch (standing) {
                    case GRANTED -> delivery.get();
                    case UNDECIDED -> new Notification(notification.payment(), notification.byKey(),
                            new Notice.Claim(notification.notice())).deliver(gateway);
                    case REFUSED -> completedFuture(Delivery.UNKNOWN_PAYMENT);
                }, thread).whenCompleteAsync((_, _) -> {}, thread);
    }

    /** As {@link ChargeAdapter#judge}. */
    CompletableFuture<Boolean> judge(OpenClaim open, BackgroundGateway ledger) {
        var notification = new Notification(ledger.gateway().ids().format(Ids.PAYMENT, open.payment()), false,
                open.claim().content());
        return decide(notification, ledger)
                .thenCompose(standing -> standing == Standing.GRANTED
                        ? ledger.call(notification::deliver).thenApply(_ -> true)
                        : completedFuture(standing == Standing.REFUSED))
                .whenCompleteAsync((_, _) -> {}, ledger.thread());
    }

    private CompletableFuture<Standing> decide(Notification notification, BackgroundGateway ledger) {
        var claim = new ChargeClaim(ledger, files, event -> follower(event, ledger),
                Objects.requireNonNull(Notice.chargeOf(notification.notice())).id(),
                new PaymentName(notification.payment(), notification.byKey()));
        return CompletableFuture.supplyAsync(() -> {
            Standing standing = claim.decide();
            // The contradiction that has been listed names only the two payments.
            if (standing == Standing.REFUSED && notification.notice().isRefundOrDispute()) {
                ledger.call(gateway -> gateway.flag(Case.Kind.CONTRADICTION, claim.charge(),
                        notification.notice().describe() + " is not applied to " + notification.payment()
                                + ", since that charge is another payment's"))
                        .join();
            }
            return standing;
        }, Thread::startVirtualThread);
    }

    private Follower follower(Envelope event, BackgroundGateway ledger) {
        return new Follower(ledger, files, api, ignoreUnnamed, connected, event);
    }

    private CompletableFuture<Result> applyThin(Sighting.Kind kind, String id, Envelope event,
            BackgroundGateway ledger) {
        // The answer is at least as new as the request, and may be much older than its own arrival.
        Envelope asked = event.thin(kind, clock.instant());
        UnfetchedEvent unfetched = UnfetchedEvent.of(event, id);
        return api.object(kind, id, event.account())
                .map(fetched -> apply(kind, fetched, asked, ledger)
                        .thenCompose(result -> ledger.call(unfetched::withdraw).thenApply(_ -> result)))
                .orElseGet(() -> ledger.call(unfetched::flag).thenApply(_ -> Result.EXCEPTION));
    }

    private CompletableFuture<Result> apply(Sighting.Kind kind, JsonNode object, Envelope event,
            BackgroundGateway ledger) {
        Sighting sighting = Sighting.of(kind, object, event);
        if (sighting.isEmpty()) return completedFuture(Result.IGNORED);
        if (event.context().isEmpty()) return follow(sighting, event, ledger);
        boolean byCharge = kind != Sighting.Kind.INTENT && !sighting.charge().isEmpty();
        return completedFuture(event).thenComposeAsync(_ -> follow(sighting, byCharge
                ? own.identify(event, Sighting.Kind.CHARGE, sighting.charge())
                : own.identify(event, kind, Envelope.idOf(object)), ledger), Thread::startVirtualThread);
    }

    private CompletableFuture<Result> follow(Sighting sighting, Envelope event, BackgroundGateway ledger) {
        Follower follower = follower(event, ledger);
        var result = new CompletableFuture<Result>();
        String charge = event.account() + "/" + sighting.charge();
        CompletableFuture<Result> earlier = sighting.charge().isEmpty() ? null : turns.put(charge, result);
        CompletableFuture<Boolean> turn = earlier == null
                ? completedFuture(true)
                : earlier.handle((_, _) -> true).completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS);
        turn.thenAccept(granted -> result.completeAsync(() -> {
            if (!granted) throw Problem.unavailable("earlier events of this charge are still in hand");
            return follower.follow(sighting);
        }, Thread::startVirtualThread));
        return result.whenComplete((_, _) -> turns.remove(charge, result));
    }
}
