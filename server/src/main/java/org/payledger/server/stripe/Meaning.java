package org.payledger.server.stripe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Fact;
import org.payledger.server.api.Syntax;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/**
 * A fact that an event states. It is read from the status of the event's object, since the same status can come under
 * several types of event.
 *
 * @param object the intent, charge, refund or dispute that the fact is about
 * @param payment what the payment must be for, if the object says; its amount is 0 if any will do
 */
record Meaning(Fact fact, JsonNode object, @Nullable StripeMoney payment) {
    private static final String OWN_REFUND = "payledger_refund";
    /** Earlier API versions report the part of a charge that was not captured as a refund. */
    private static final String NO_REFUND_OF_UNCAPTURED = "2025-03-31";

    /** The events that can state a fact. Stripe's list can be filtered by at most 20. */
    static final List<String> TYPES = List.of("payment_intent.succeeded", "payment_intent.canceled", "charge.succeeded",
            "charge.captured", "charge.failed", "charge.expired", "charge.refunded", "charge.refund.updated",
            "refund.created", "refund.updated", "refund.failed", "charge.dispute.created", "charge.dispute.updated",
            "charge.dispute.closed", "charge.dispute.funds_withdrawn", "charge.dispute.funds_reinstated");

    /** @param before the event's {@code previous_attributes} */
    static List<Meaning> of(String type, JsonNode object, JsonNode before) {
        return switch (type) {
            case "payment_intent.succeeded" -> collected(object, "amount_received");
            case "payment_intent.canceled" -> failed(object);
            case "charge.succeeded", "charge.captured" ->
                captured(object) ? collected(object, "amount_captured") : List.of();
            // With an intent, a charge is only one attempt.
            case "charge.failed", "charge.expired" -> object.hasNonNull("payment_intent") ? List.of() : failed(object);
            // amount_refunded is a running total that can also fall, so only the refunds themselves count. Old API
            // versions embed them. Those of an uncaptured charge only release its authorisation.
            case "charge.refunded" -> captured(object)
                    ? object.path("refunds").path("data").valueStream().flatMap(one -> refund(one).stream()).toList()
                    : List.of();
            default -> type.startsWith("charge.dispute.")
                    ? dispute(object).stream().toList()
                    : Stream.concat(formerName(object, before).stream(), refund(object).stream()).toList();
        };
    }

    /** The fact as the ledger gets it. The payment's shard makes the comparison, as the fact may come first. */
    Fact stated() {
        return payment == null ? fact : fact.assuming(payment.currency(), payment.amount());
    }

    /** What may be only the rest of a partial capture is a refund just of a payment for the whole charge. */
    Meaning within(JsonNode charge, String apiVersion) {
        if (!fact.type().isRefund() || apiVersion.compareTo(NO_REFUND_OF_UNCAPTURED) >= 0
                || !charge.hasNonNull("amount_captured")) {
            return this;
        }
        StripeMoney whole = StripeMoney.of(charge, "amount");
        long uncaptured = whole.amount() - StripeMoney.of(charge, "amount_captured").amount();
        return fact.amount() == uncaptured ? new Meaning(fact, object, whole) : this;
    }

    static boolean captured(JsonNode charge) {
        return charge.path("captured").booleanValue(false);
    }

    private static List<Meaning> collected(JsonNode object, String field) {
        return List.of(
                new Meaning(Fact.SUCCEEDED, object, object.hasNonNull(field) ? StripeMoney.of(object, field) : null));
    }

    private static List<Meaning> failed(JsonNode object) {
        return List.of(new Meaning(Fact.FAILED, object, null));
    }

    private static Optional<Meaning> refund(JsonNode refund) {
        JsonNode own = refund.path("metadata").path(OWN_REFUND);
        JsonNode id = own.isString() ? own : refund.path("id");
        return switch (refund.path("status").stringValue("")) {
            case "succeeded" -> part(Fact.Type.REFUND_SUCCEEDED, id, refund);
            case "failed", "canceled" -> part(Fact.Type.REFUND_FAILED, id, refund);
            default -> Optional.empty();
        };
    }

    /** A refund that is given the ledger's id only now has been reported under Stripe's, which must not count too. */
    private static Optional<Meaning> formerName(JsonNode refund, JsonNode before) {
        JsonNode labels = before.path("metadata");
        boolean hadNone = labels.path(OWN_REFUND).isNull() || (labels.isObject() && labels.isEmpty());
        String own = refund.path("metadata").path(OWN_REFUND).stringValue("");
        return hadNone && !own.isEmpty() && !own.equals(refund.path("id").stringValue(""))
                ? part(Fact.Type.REFUND_FAILED, refund.path("id"), refund)
                : Optional.empty();
    }

    /** Inquiries, whose statuses start {@code warning_}, and prevented disputes move no money. */
    private static Optional<Meaning> dispute(JsonNode dispute) {
        return switch (dispute.path("status").stringValue("")) {
            case "needs_response", "under_review" -> part(Fact.Type.DISPUTE_OPENED, dispute.path("id"), dispute);
            case "lost" -> part(Fact.Type.DISPUTE_LOST, dispute.path("id"), dispute);
            case "won" -> part(Fact.Type.DISPUTE_WON, dispute.path("id"), dispute);
            default -> Optional.empty();
        };
    }

    private static Optional<Meaning> part(Fact.Type type, JsonNode id, JsonNode object) {
        if (!Syntax.isKey(id.stringValue(""))) {
            throw Problem.invalid("a refund's or dispute's id must be 1 to 255 printable ASCII characters");
        }
        StripeMoney money = StripeMoney.of(object, "amount");
        return money.amount() == 0
                ? Optional.empty()
                : Optional.of(new Meaning(new Fact(type, id.stringValue(), money.amount()), object,
                        new StripeMoney(0, money.currency())));
    }
}
