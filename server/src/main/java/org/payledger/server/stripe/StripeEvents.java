package org.payledger.server.stripe;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Tracked;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.api.Notification;
import org.payledger.server.api.Syntax;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Applies Stripe's events to the ledger. */
final class StripeEvents {
    private static final String PAYMENT = "payledger_payment";
    private static final String KEY = "payledger_key";
    private static final int MAX_LOOK_UPS = 1_024;

    /** What became of an event. One with several facts gets the latest of these constants that any of them got. */
    enum Result {
        IGNORED, APPLIED, PARKED, EXCEPTION
    }

    private final @Nullable Remote api;
    private final boolean testMode;
    private final Semaphore lookUps = new Semaphore(MAX_LOOK_UPS);

    StripeEvents(@Nullable Remote api, boolean testMode) {
        this.api = api;
        this.testMode = testMode;
    }

    static JsonNode parse(byte[] json) {
        try {
            return Json.mapper().readTree(json);
        } catch (JacksonException _) {
            throw Problem.invalid("the body is not valid JSON");
        }
    }

    /** Completes once the event is durable. {@code thread} is the gateway's. */
    CompletableFuture<Result> apply(JsonNode event, Gateway gateway, Executor thread) {
        if (!event.path("type").isString()) throw Problem.invalid("type is required");
        String type = event.path("type").stringValue();
        String account = event.path("account").stringValue("");
        boolean connectTest = !account.isEmpty() && !event.path("livemode").booleanValue(false);
        if (!Meaning.TYPES.contains(type) || (connectTest && !testMode)) return completedFuture(Result.IGNORED);
        JsonNode object = event.path("data").path("object");
        if (!object.isObject()) throw Problem.invalid("data.object is required");
        boolean aboutPayment = !type.startsWith("refund.") && type.indexOf('.') == type.lastIndexOf('.');
        List<CompletableFuture<Result>> results = Meaning.of(type, object).stream().map(meaning -> {
            if (namesPayment(meaning.object())) return deliver(meaning, meaning.object(), gateway);
            if (aboutPayment) return deliver(meaning, object, gateway);
            return trace(meaning, account, gateway, thread);
        }).toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).thenApply(
                _ -> results.stream().map(CompletableFuture::join).max(Comparator.naturalOrder())
                        .orElse(Result.IGNORED));
    }

    private static boolean namesPayment(JsonNode object) {
        return object.path("metadata").hasNonNull(PAYMENT) || object.path("metadata").hasNonNull(KEY);
    }

    /** Finds the payment of a refund or dispute through its charge. */
    private CompletableFuture<Result> trace(Meaning meaning, String account, Gateway gateway, Executor thread) {
        JsonNode charge = meaning.object().path("charge");
        if (charge.isObject()) return deliverThrough(charge, meaning, gateway);
        String id = charge.stringValue("");
        boolean wellFormed = id.matches("\\w{1,255}") && account.matches("\\w{0,255}");
        if (api == null || !wellFormed) {
            return gateway.flag(Anomaly.Kind.UNMATCHED, wellFormed ? id : meaning.fact().id(), meaning.fact().describe()
                    + " has no " + PAYMENT + " in its metadata, and its charge cannot be looked up at Stripe")
                    .thenApply(_ -> Result.EXCEPTION);
        }
        if (!lookUps.tryAcquire()) throw Problem.overloaded("too many look-ups at Stripe are under way");
        return api.get("/v1/charges/" + id + "?expand%5B%5D=payment_intent",
                account.isEmpty() ? new String[0] : new String[]{"Stripe-Account", account})
                .whenCompleteAsync((_, _) -> lookUps.release(), thread)
                .thenCompose(body -> deliverThrough(Json.mapper().readTree(body), meaning, gateway));
    }

    private static CompletableFuture<Result> deliverThrough(JsonNode charge, Meaning meaning, Gateway gateway) {
        if (meaning.fact().type().isRefund() && !Meaning.captured(charge)) return completedFuture(Result.IGNORED);
        return deliver(meaning, namesPayment(charge) ? charge : charge.path("payment_intent"), gateway);
    }

    /** A charge or intent that names no payment is some other system's. */
    private static CompletableFuture<Result> deliver(Meaning meaning, JsonNode named, Gateway gateway) {
        if (!namesPayment(named)) return completedFuture(Result.IGNORED);
        boolean byKey = !named.path("metadata").hasNonNull(PAYMENT);
        String name = named.path("metadata").path(byKey ? KEY : PAYMENT).stringValue("");
        if (!Syntax.isKey(name)) {
            throw Problem
                    .invalid("metadata." + (byKey ? KEY : PAYMENT) + " must be 1 to 255 printable ASCII characters");
        }
        Notification notification = new Notification(name, byKey, meaning.fact());
        StripeMoney money = meaning.money();
        if (money == null || meaning.fact().type().isPayment()) return apply(money, notification, gateway);
        // An amount in another currency must not move money, so this is compared first.
        return find(notification, gateway).thenCompose(payment -> compare(money, notification, payment, gateway)
                .thenCompose(result -> result == Result.EXCEPTION
                        ? completedFuture(result)
                        : apply(payment.isPresent() ? null : money, notification, gateway)));
    }

    /** Delivers a fact, and then compares any money that is given with its payment. */
    private static CompletableFuture<Result> apply(@Nullable StripeMoney money, Notification notification,
            Gateway gateway) {
        return notification.deliver(gateway).thenCompose(delivery -> switch (delivery) {
            case PARKED -> completedFuture(Result.PARKED);
            case UNKNOWN_PAYMENT -> completedFuture(Result.EXCEPTION);
            case APPLIED -> money == null
                    ? completedFuture(Result.APPLIED)
                    : find(notification, gateway)
                            .thenCompose(payment -> compare(money, notification, payment, gateway));
        });
    }

    private static CompletableFuture<Optional<Recorded>> find(Notification notification, Gateway gateway) {
        if (notification.byKey()) {
            return gateway.findByKey(notification.payment()).thenApply(found -> found
                    .map(outcome -> outcome instanceof Outcome.Applied<Tracked> made ? made.value().recorded() : null));
        }
        TransactionId id = gateway.ids().parse(Ids.PAYMENT, notification.payment());
        return id == null
                ? completedFuture(Optional.empty())
                : gateway.find(id).thenApply(found -> found.map(Tracked::recorded));
    }

    /** Facts carry no currency, and a success no amount, so a partial capture would otherwise pass unseen. */
    private static CompletableFuture<Result> compare(@Nullable StripeMoney money, Notification notification,
            Optional<Recorded> payment, Gateway gateway) {
        if (money == null || payment.isEmpty() || !(payment.get().cause() instanceof Cause.Payment)) {
            return completedFuture(Result.APPLIED);
        }
        PaymentTerms terms = PaymentTerms.of(payment.get());
        boolean collected = notification.fact().type().isPayment();
        if (money.currency().equals(terms.currency()) && (!collected || money.amount() == terms.amount())) {
            return completedFuture(Result.APPLIED);
        }
        return gateway.flag(Anomaly.Kind.CONTRADICTION, gateway.ids().format(payment.get()),
                "Stripe " + (collected ? "collected " : "reports " + notification.fact().id() + " as ") + money
                        + ", but the payment is for " + terms.amount() + " " + terms.currency())
                .thenApply(_ -> Result.EXCEPTION);
    }
}
