package org.payledger.server.api;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.http.Fields;

/**
 * A notice and the payment that it is about.
 *
 * @param payment the payment's idempotency key if {@code byKey}, or else its id. A card's hold stands for its capture
 */
public record Notification(String payment, boolean byKey, Notice notice) {
    private static final Fields.Names FIELDS = new Fields.Names("id", "type", "payment", "payment_key", "refund",
            "dispute", "amount", "timestamp", "charge", "amount_captured", "amount_reinstated");
    private static final String[] AMOUNTS_OF_CHARGE = {"amount_captured", "amount_reinstated"};
    private static final Map<String, Fact.Type> TYPES = Arrays.stream(Fact.Type.values())
            .collect(Collectors.toUnmodifiableMap(Fact.Type::apiName, Function.identity()));
    private static final String TYPE_RULE = Arrays.stream(Fact.Type.values()).map(Fact.Type::apiName)
            .collect(Collectors.joining(", ", "must be one of ", ""));

    /** Reads the API's form. The event's id is checked and then ignored, since repeating a fact changes nothing. */
    public static Notification read(Fields body) {
        return read(body, true);
    }

    static Notification read(Fields body, boolean needsId) {
        body.only(FIELDS);
        if (needsId || body.has("id")) Syntax.key(body, "id");
        Notice notice = notice(body, fact(body),
                body.has("timestamp") ? Times.parse(body.string("timestamp"), "timestamp") : 0);
        boolean byKey = body.has("payment_key");
        if (body.has("payment") == byKey) throw body.invalid("payment", "or 'payment_key' is required, and not both");
        return new Notification(Syntax.key(body, byKey ? "payment_key" : "payment"), byKey, notice);
    }

    /** Call it on the gateway's thread. */
    public CompletableFuture<Delivery> deliver(Gateway gateway) {
        return deliver(gateway, () -> true);
    }

    /** The same, for an event that the processor lists as made before a time. */
    public CompletableFuture<Delivery> deliver(Gateway gateway, long listedMicros) {
        if (!byKey) return deliver(gateway);
        gateway.requireSwitchedOn(Notice.class, notice);
        return gateway.notifyByKey(payment, notice, listedMicros);
    }

    /** @param wanted whether the sender still waits */
    CompletableFuture<Delivery> deliver(Gateway gateway, BooleanSupplier wanted) {
        gateway.requireSwitchedOn(Notice.class, notice);
        if (byKey) return gateway.notifyByKey(payment, notice, wanted);
        TransactionId id = gateway.ids().parseNotified(payment);
        return id == null ? gateway.notifyUnknown(payment, notice) : gateway.notify(id, notice, wanted);
    }

    private static Notice notice(Fields body, Fact fact, long time) {
        forbid(body, "amount_reinstated", !fact.type().isDispute());
        if (!body.has("charge")) {
            for (String amount : AMOUNTS_OF_CHARGE) {
                if (body.has(amount)) throw body.invalid(amount, "needs 'charge'");
            }
            return new Notice.Plain(fact, time);
        }
        // With no total, a refund or a dispute of a partial capture would confirm the whole payment.
        Charge charge = Charge.own(Syntax.key(body, "charge"), fact.equals(Fact.FAILED)
                ? body.integer("amount_captured", 0, Checks.MAX_AMOUNT, 0)
                : Syntax.amount(body, "amount_captured", 1));
        Long known = time == 0 ? null : time;
        return switch (fact.type()) {
            case PAYMENT_FAILED -> new Notice.Failed(charge, known);
            case PAYMENT_SUCCEEDED -> new Notice.Captured(charge, known);
            case REFUND_SUCCEEDED, REFUND_FAILED -> new Notice.Refund(charge, fact, "", time);
            case DISPUTE_OPENED, DISPUTE_LOST, DISPUTE_WON ->
                new Notice.Dispute(charge, fact, body.integer("amount_reinstated", 0, Checks.MAX_AMOUNT, 0), time);
        };
    }

    private static Fact fact(Fields body) {
        Fact.Type type = TYPES.get(body.string("type"));
        if (type == null) throw body.invalid("type", TYPE_RULE);
        forbid(body, "refund", !type.isRefund());
        forbid(body, "dispute", !type.isDispute());
        forbid(body, "amount", type.isPayment());
        if (type.isPayment()) return type == Fact.Type.PAYMENT_FAILED ? Fact.FAILED : Fact.SUCCEEDED;
        String id = Syntax.key(body, type.isRefund() ? "refund" : "dispute");
        return new Fact(type, id, Syntax.amount(body, "amount", 1));
    }

    private static void forbid(Fields body, String name, boolean forbidden) {
        if (forbidden && body.has(name)) throw body.invalid(name, "does not belong to type " + body.string("type"));
    }
}
