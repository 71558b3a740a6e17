package org.payledger.server.api;

import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Receipt;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.PaymentView;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.TransactionId;
import org.payledger.server.http.Response;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes journal records as the API's documents. */
final class Documents {
    // The names in a payment, encoded once.
    private static final SerializedString ID = new SerializedString("id");
    private static final SerializedString STATUS = new SerializedString("status");
    private static final SerializedString CUSTOMER = new SerializedString("customer");
    private static final SerializedString MERCHANT = new SerializedString("merchant");
    private static final SerializedString AMOUNT = new SerializedString("amount");
    private static final SerializedString FEE = new SerializedString("fee");
    private static final SerializedString CURRENCY = new SerializedString("currency");
    private static final SerializedString METADATA = new SerializedString("metadata");
    private static final SerializedString CREATED = new SerializedString("created");
    private static final SerializedString AMOUNT_REFUNDED = new SerializedString("amount_refunded");
    private static final SerializedString AMOUNT_DISPUTED = new SerializedString("amount_disputed");
    private static final SerializedString REFUNDS = new SerializedString("refunds");
    private static final SerializedString DISPUTES = new SerializedString("disputes");
    private static final SerializedString ENTRIES = new SerializedString("entries");
    private static final SerializedString ACCOUNT = new SerializedString("account");

    private Documents() {}

    /** The API's word for an enum constant. */
    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** A list that needs no paging. */
    static <T> Response list(List<T> rows, BiConsumer<JsonGenerator, T> writer) {
        return Response.json(200, json -> {
            data(json.writeStartObject(), rows, writer);
            json.writeEndObject();
        });
    }

    /** Writes {@code data} into an open object. */
    static <T> void data(JsonGenerator json, List<T> rows, BiConsumer<JsonGenerator, T> writer) {
        json.writeArrayPropertyStart("data");
        rows.forEach(row -> writer.accept(json, row));
        json.writeEndArray();
    }

    /** What a keyed request made, as it was at that moment. */
    static void created(JsonGenerator json, Ids ids, Recorded recorded) {
        switch (recorded.cause()) {
            case Cause.Payment _ -> payment(json, ids, recorded, PaymentView.NONE);
            case Cause.Transfer _ -> transfer(json, ids, recorded);
            case Cause.Refund refund -> refund(json, ids, recorded, refund);
            case Cause.Hold terms -> hold(json, ids, recorded.id(), recorded.time(), terms, null);
            case Cause.HoldEnd end -> hold(json, ids, recorded.resolve(end.hold()),
                    recorded.time() - end.hold().micros(), end.terms(), new Sequel.Released(end.expired()));
            default -> transaction(json, ids, recorded);
        }
    }

    /** The {@code id} of the document that {@link #created} writes. */
    static String createdId(Ids ids, Recorded recorded) {
        return switch (recorded.cause()) {
            case Cause.Refund refund -> refund.refund();
            case Cause.HoldEnd end -> ids.format(Ids.HOLD, recorded.resolve(end.hold()));
            default -> ids.format(recorded);
        };
    }

    static void minimal(JsonGenerator json, String id) {
        json.writeStartObject().writeName(ID).writeString(id).writeEndObject();
    }

    static void minimal(JsonGenerator json, Ids ids, Receipt receipt) {
        startPayment(json, ids, receipt.id()).writeEndObject();
    }

    static void payment(JsonGenerator json, Ids ids, Recorded recorded, PaymentView view) {
        endPayment(startPayment(json, ids, recorded.id()), recorded.time(), PaymentTerms.of(recorded),
                metadataOf(recorded.cause()), view);
    }

    /** The same bytes as {@link #created} writes from the payment's record. */
    static void payment(JsonGenerator json, Ids ids, Receipt receipt) {
        Order.Payment order = receipt.payment();
        endPayment(startPayment(json, ids, receipt.id()), receipt.time(), PaymentTerms.of(order), order.metadata(),
                PaymentView.NONE);
    }

    private static JsonGenerator startPayment(JsonGenerator json, Ids ids, TransactionId id) {
        byte[] text = ids.ascii(Ids.PAYMENT, id);
        return json.writeStartObject().writeName(ID).writeRawUTF8String(text, 0, text.length);
    }

    private static void endPayment(JsonGenerator json, long time, PaymentTerms terms, Metadata metadata,
            PaymentView view) {
        PaymentTotals totals = view.totals();
        json.writeName(STATUS).writeString(switch (totals.status()) {
            case PENDING -> "pending";
            case FAILED -> "failed";
            case SUCCEEDED -> "succeeded";
        });
        json.writeName(CUSTOMER).writeString(terms.customer());
        json.writeName(MERCHANT).writeString(terms.merchant());
        json.writeName(AMOUNT).writeNumber(terms.amount());
        json.writeName(FEE).writeNumber(terms.fee());
        json.writeName(CURRENCY).writeString(terms.currency());
        metadata(json, metadata);
        json.writeName(CREATED).writeString(Times.format(time));
        json.writeName(AMOUNT_REFUNDED).writeNumber(terms.capped(totals.deductions().refunded()));
        json.writeName(AMOUNT_DISPUTED).writeNumber(terms.capped(totals.deductions().disputed()));
        FactDocuments.binding(json, terms, view);
        FactDocuments.lines(json.writeName(REFUNDS), view, true);
        FactDocuments.lines(json.writeName(DISPUTES), view, false);
        json.writeName(ENTRIES).writeStartArray();
        for (Leg leg : terms.legs(terms.shares(totals))) {
            entry(json, leg.account(), leg.amount()).writeEndObject();
        }
        json.writeEndArray().writeEndObject();
    }

    static void transfer(JsonGenerator json, Ids ids, Recorded recorded) {
        Entry to = recorded.entries().get(1);
        json.writeStartObject();
        json.writeName(ID).writeString(ids.format(recorded));
        json.writeStringProperty("from", recorded.entries().getFirst().account());
        json.writeStringProperty("to", to.account());
        json.writeName(AMOUNT).writeNumber(to.amount());
        json.writeName(CURRENCY).writeString(to.currency());
        metadata(json, metadataOf(recorded.cause()));
        json.writeName(CREATED).writeString(Times.format(recorded.time()));
        json.writeName(ENTRIES).writeStartArray();
        recorded.entries().forEach(entry -> entry(json, entry.account(), entry.amount()).writeEndObject());
        json.writeEndArray().writeEndObject();
    }

    private static void refund(JsonGenerator json, Ids ids, Recorded recorded, Cause.Refund refund) {
        json.writeStartObject();
        json.writeName(ID).writeString(refund.refund());
        json.writeStringProperty("payment", paymentOf(ids, recorded));
        json.writeName(AMOUNT).writeNumber(refund.amount());
        metadata(json, refund.metadata());
        json.writeStringProperty("transaction", ids.format(recorded));
        json.writeName(CREATED).writeString(Times.format(recorded.time()));
        json.writeEndObject();
    }

    static void hold(JsonGenerator json, Ids ids, TransactionId id, long created, Cause.Hold terms,
            @Nullable Sequel sequel) {
        json.writeStartObject();
        json.writeName(ID).writeString(ids.format(Ids.HOLD, id));
        json.writeName(STATUS).writeString(switch (sequel) {
            case Sequel.Captured _ -> "captured";
            case Sequel.Released released -> released.expired() ? "expired" : "voided";
            case null, default -> "open";
        });
        json.writeName(CUSTOMER).writeString(terms.customer());
        json.writeName(MERCHANT).writeString(terms.merchant());
        json.writeName(AMOUNT).writeNumber(terms.amount());
        json.writeName(CURRENCY).writeString(terms.currency());
        metadata(json, terms.metadata());
        json.writeStringProperty("expires", Times.format(terms.expires()));
        json.writeName(CREATED).writeString(Times.format(created));
        if (sequel instanceof Sequel.Captured captured) {
            json.writeStringProperty("payment", ids.format(Ids.PAYMENT, captured.payment()));
        }
        json.writeEndObject();
    }

    static void transaction(JsonGenerator json, Ids ids, Recorded recorded) {
        json.writeStartObject();
        json.writeName(ID).writeString(ids.format(recorded));
        summary(json, ids, recorded);
        json.writeName(ENTRIES).writeStartArray();
        for (Entry entry : recorded.entries()) {
            entry(json, entry.account(), entry.amount()).writeName(CURRENCY).writeString(entry.currency())
                    .writeEndObject();
        }
        json.writeEndArray();
        Metadata metadata = metadataOf(recorded.cause());
        if (!metadata.labels().isEmpty()) metadata(json, metadata);
        switch (recorded.cause()) {
            case Cause.Notification notification -> FactDocuments.notice(json, Notice.of(notification.fact()));
            case Cause.Reported reported -> FactDocuments.notice(json, reported.notice());
            case Cause.Refund refund ->
                FactDocuments.notice(json,
                        Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, refund.refund(), refund.amount())));
            case Cause.Hold _ -> json.writeStringProperty("hold", ids.format(recorded));
            case Cause.HoldEnd end ->
                json.writeStringProperty("hold", ids.format(Ids.HOLD, recorded.resolve(end.hold())));
            case Cause.Payment(Metadata _, Cause.Earlier hold) when hold != null ->
                json.writeStringProperty("hold", ids.format(Ids.HOLD, recorded.resolve(hold)));
            case Cause.Reversal reversal ->
                json.writeStringProperty("reverses",
                        ids.format(reversal.ofTransfer() ? Ids.TRANSFER : Ids.OTHER,
                                recorded.resolve(reversal.reverses())));
            default -> {
            }
        }
        json.writeEndObject();
    }

    /** A statement's row. */
    static void statementRow(JsonGenerator json, Ids ids, Recorded recorded, String account) {
        json.writeStartObject();
        json.writeStringProperty("transaction", ids.format(recorded));
        json.writeName(AMOUNT).writeNumber(recorded.transaction().entryOf(account).amount());
        summary(json, ids, recorded);
        json.writeEndObject();
    }

    /** Writes an integer of any size, most of which are small. */
    static void exact(JsonGenerator json, String name, BigInteger value) {
        if (value.bitLength() < Long.SIZE) {
            json.writeNumberProperty(name, value.longValue());
        } else {
            json.writeNumberProperty(name, value);
        }
    }

    private static void summary(JsonGenerator json, Ids ids, Recorded recorded) {
        json.writeStringProperty("type", switch (recorded.cause()) {
            case Cause.Opening _ -> "opening";
            case Cause.Payment _ -> "payment";
            case Cause.Transfer _ -> "transfer";
            case Cause.Legs _ -> "transaction";
            case Cause.Notification _,Cause.Reported _ -> "notification";
            case Cause.Refund _ -> "refund";
            case Cause.Hold _ -> "hold";
            case Cause.HoldEnd _ -> "hold_end";
            case Cause.Reversal _ -> "reversal";
            case Cause.Shortfall _ -> "shortfall";
            case Cause.Repayment _ -> "repayment";
            case Cause.Seal _ -> throw new IllegalStateException("a seal is not a transaction");
        });
        json.writeStringProperty("time", Times.format(recorded.time()));
        String payment = paymentOf(ids, recorded);
        if (payment != null) json.writeStringProperty("payment", payment);
    }

    private static @Nullable String paymentOf(Ids ids, Recorded recorded) {
        return switch (recorded.cause()) {
            case Cause.Payment _ -> ids.format(recorded);
            case Cause.Notification notification -> ids.format(Ids.PAYMENT, recorded.resolve(notification.payment()));
            case Cause.Reported reported -> ids.format(Ids.PAYMENT, recorded.resolve(reported.payment()));
            case Cause.Refund refund -> ids.format(Ids.PAYMENT, recorded.resolve(refund.payment()));
            default -> null;
        };
    }

    /** Leaves the object open. */
    private static JsonGenerator entry(JsonGenerator json, String account, long amount) {
        return json.writeStartObject().writeName(ACCOUNT).writeString(account).writeName(AMOUNT).writeNumber(amount);
    }

    private static Metadata metadataOf(Cause cause) {
        return switch (cause) {
            case Cause.Payment payment -> payment.metadata();
            case Cause.Transfer transfer -> transfer.metadata();
            case Cause.Legs legs -> legs.metadata();
            case Cause.Refund refund -> refund.metadata();
            case Cause.Hold hold -> hold.metadata();
            case Cause.Reversal reversal -> reversal.metadata();
            default -> Metadata.NONE;
        };
    }

    private static void metadata(JsonGenerator json, Metadata metadata) {
        json.writeName(METADATA).writeStartObject();
        for (Metadata.Label label : metadata.labels()) {
            json.writeStringProperty(label.name(), label.value());
        }
        json.writeEndObject();
    }
}
