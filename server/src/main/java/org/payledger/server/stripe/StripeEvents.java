package org.payledger.server.stripe;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Notice;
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
        String version = event.path("api_version").stringValue("");
        JsonNode before = event.path("data").path("previous_attributes");
        List<CompletableFuture<Result>> results = Meaning.of(type, object, before).stream().map(meaning -> {
            if (namesPayment(meaning.object())) return deliver(meaning, meaning.object(), gateway);
            if (aboutPayment) return deliver(meaning.within(object, version), object, gateway);
            return trace(meaning, account, version, gateway, thread);
        }).toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).thenApply(
                _ -> results.stream().map(CompletableFuture::join).max(Comparator.naturalOrder())
                        .orElse(Result.IGNORED));
    }

    private static boolean namesPayment(JsonNode object) {
        return object.path("metadata").hasNonNull(PAYMENT) || object.path("metadata").hasNonNull(KEY);
    }

    /** Finds the payment of a refund or dispute through its charge. */
    private CompletableFuture<Result> trace(Meaning meaning, String account, String version, Gateway gateway,
            Executor thread) {
        JsonNode charge = meaning.object().path("charge");
        if (charge.isObject()) return deliverThrough(charge, meaning, version, gateway);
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
                .thenCompose(body -> deliverThrough(Json.mapper().readTree(body.body()), meaning, version, gateway));
    }

    private static CompletableFuture<Result> deliverThrough(JsonNode charge, Meaning meaning, String version,
            Gateway gateway) {
        if (meaning.fact().type().isRefund() && !Meaning.captured(charge)) return completedFuture(Result.IGNORED);
        return deliver(meaning.within(charge, version), namesPayment(charge) ? charge : charge.path("payment_intent"),
                gateway);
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
        return new Notification(name, byKey, Notice.of(meaning.stated())).deliver(gateway)
                .thenApply(delivery -> switch (delivery) {
                    case APPLIED -> Result.APPLIED;
                    case PARKED -> Result.PARKED;
                    case CONTRADICTED, UNKNOWN_PAYMENT -> Result.EXCEPTION;
                });
    }
}
