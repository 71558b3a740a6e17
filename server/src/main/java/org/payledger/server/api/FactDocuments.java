package org.payledger.server.api;

import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.server.http.JsonWriter;

/** Writes what a processor has reported, within a payment or a transaction. A field that says nothing is left out. */
final class FactDocuments {
    private FactDocuments() {}

    /** The charge that a payment is bound to. */
    static void binding(JsonWriter json, PaymentTerms terms, PaymentView view) {
        Charge charge = view.charge();
        if (charge != null) charge(json, charge, terms.amount() - view.totals().uncaptured());
    }

    /** A payment's refunds, or else its disputes. */
    static void lines(JsonWriter json, PaymentTerms terms, PaymentView view, boolean refunds) {
        json.startArray();
        for (PaymentView.Line line : view.lines()) {
            Fact part = line.fact();
            if (part.type().isRefund() != refunds) continue;
            json.startObject().field("id", part.id()).field("amount", part.amount());
            json.field("status", switch (part.type()) {
                case PAYMENT_SUCCEEDED, REFUND_SUCCEEDED -> "succeeded";
                case PAYMENT_FAILED, REFUND_FAILED -> "failed";
                case DISPUTE_OPENED -> "open";
                case DISPUTE_LOST -> "lost";
                case DISPUTE_WON -> "won";
            });
            if (line.split() != null) json.field("merchant", terms.splits().get(line.split()).merchant());
            optional(json, "processor_id", line.processorId());
            optional(json, "amount_reinstated", line.reinstated());
            if (line.withdrawn() != null) json.field("amount_withdrawn", line.withdrawn());
            if (!line.reported() && line.fact().type() != Fact.Type.REFUND_FAILED) json.field("reported", false);
            if (line.presumed() != null) json.field("presumed", true);
            json.endObject();
        }
        json.endArray();
    }

    /** A transaction's {@code fact}, if it has one. */
    static void of(JsonWriter json, Cause cause) {
        switch (cause) {
            case Cause.Notification notification -> notice(json, Notice.of(notification.fact()));
            case Cause.Reported reported -> notice(json, reported.notice());
            case Cause.Refund refund ->
                notice(json,
                        Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, refund.refund(), refund.amount())));
            default -> {
            }
        }
    }

    private static void notice(JsonWriter json, Notice notice) {
        json.name("fact").startObject();
        switch (notice) {
            case Notice.Plain plain -> fact(json, plain.fact());
            case Notice.Authorized _,Notice.Claim _ ->
                throw new IllegalStateException("it is never recorded: " + notice);
            case Notice.Processing _ -> json.field("type", "payment.processing");
            case Notice.Captured _ -> fact(json, Fact.SUCCEEDED);
            case Notice.Unlisted unlisted -> {
                fact(json, Fact.SUCCEEDED);
                json.field("amount_unlisted", unlisted.amount());
            }
            case Notice.Failed _ -> fact(json, Fact.FAILED);
            case Notice.Refund refund -> {
                fact(json, refund.fact());
                optional(json, "refund_request", refund.request());
            }
            case Notice.Dispute dispute -> {
                fact(json, dispute.fact());
                optional(json, "amount_reinstated", dispute.reinstated());
                if (dispute.withdrawn() != null) json.field("amount_withdrawn", dispute.withdrawn());
                if (dispute.movements() != null) json.field("movements", dispute.movements());
            }
        }
        Charge charge = Notice.chargeOf(notice);
        if (charge != null) charge(json, charge, charge.captured());
        if (charge != null) optional(json, "charge_amount", charge.amount());
        if (charge != null && charge.created() != 0) json.field("charge_created", Times.format(charge.created()));
        if (charge != null && !charge.trusted()) json.field("trusted", false);
        json.endObject();
    }

    private static void fact(JsonWriter json, Fact fact) {
        json.field("type", fact.type().apiName());
        if (fact.type().isPayment()) return;
        json.field(fact.type().isRefund() ? "refund" : "dispute", fact.id());
        json.field("amount", fact.amount());
    }

    private static void charge(JsonWriter json, Charge charge, long captured) {
        optional(json, "charge", charge.id());
        optional(json, "processor_account", charge.account());
        optional(json, "amount_captured", captured);
    }

    private static void optional(JsonWriter json, String name, String value) {
        if (!value.isEmpty()) json.field(name, value);
    }

    private static void optional(JsonWriter json, String name, long value) {
        if (value != 0) json.field(name, value);
    }
}
