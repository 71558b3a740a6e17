package org.payledger.server.api;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.operations.Receipt;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentFlags;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentTotals;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.JsonWriter.Name;
import org.payledger.server.http.Response;

/** Writes journal records as the API's documents. */
public final class Documents {
    // The names in a payment, encoded once.
    static final Name ID = new Name("id");
    private static final Name STATUS = new Name("status");
    private static final Name CUSTOMER = new Name("customer");
    private static final Name MERCHANT = new Name("merchant");
    private static final Name AMOUNT = new Name("amount");
    private static final Name FEE = new Name("fee");
    static final Name CURRENCY = new Name("currency");
    private static final Name METADATA = new Name("metadata");
    private static final Name CREATED = new Name("created");
    private static final Name AMOUNT_REFUNDED = new Name("amount_refunded");
    private static final Name AMOUNT_DISPUTED = new Name("amount_disputed");
    private static final Name REFUNDS = new Name("refunds");
    private static final Name DISPUTES = new Name("disputes");
    private static final Name ENTRIES = new Name("entries");
    private static final Name ACCOUNT = new Name("account");

    private Documents() {}

    /** The API's word for an enum constant. */
    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** A list that needs no paging. */
    static <T> Response list(List<T> rows, BiConsumer<JsonWriter, T> writer) {
        return Response.json(200, json -> {
            data(json.startObject(), rows, writer);
            json.endObject();
        });
    }

    /** Writes {@code data} into an open object. */
    static <T> void data(JsonWriter json, List<T> rows, BiConsumer<JsonWriter, T> writer) {
        json.name("data").startArray();
        rows.forEach(row -> writer.accept(json, row));
        json.endArray();
    }

    /** What a keyed request made, as it was at that moment. */
    static void created(JsonWriter json, Ids ids, Recorded recorded) {
        switch (recorded.cause()) {
            case Cause.Payment _ -> payment(json, ids, recorded,
                    PaymentTerms.of(recorded).isConfirmed() ? PaymentView.SUCCEEDED : PaymentView.NONE);
            case Cause.Transfer _ -> transfer(json, ids, recorded);
            case Cause.Refund refund -> refund(json, ids, recorded, refund);
            case Cause.Hold terms -> hold(json, ids, recorded.id(), recorded.time(), terms, null);
            case Cause.HoldEnd end -> hold(json, ids, recorded.resolve(end.hold()),
                    recorded.time() - end.hold().micros(), end.terms(), new Sequel.Released(end.expired()));
            case Cause.Update update -> AccountRoutes.writeUpdate(json, update);
            default -> startTransaction(json, ids, new Tracked(recorded, null)).endObject();
        }
    }

    /** The {@code id} of the document that {@link #created} writes. */
    private static String createdId(Ids ids, Recorded recorded) {
        return switch (recorded.cause()) {
            case Cause.Refund refund -> refund.refund();
            case Cause.Update update -> update.account();
            case Cause.HoldEnd end -> ids.format(Ids.HOLD, recorded.resolve(end.hold()));
            default -> ids.format(recorded);
        };
    }

    static void minimal(JsonWriter json, String id) {
        json.startObject().name(ID).value(id).endObject();
    }

    /** Only the ledger knows the amount of a transfer that may move less than was asked for. */
    static void minimal(JsonWriter json, Ids ids, Recorded recorded) {
        json.startObject().name(ID).value(createdId(ids, recorded));
        if (recorded.cause() instanceof Cause.Transfer transfer && transfer.upTo() != null) {
            json.name(AMOUNT).value(recorded.entries().getLast().amount());
        }
        json.endObject();
    }

    static void minimal(JsonWriter json, Ids ids, Receipt receipt) {
        startPayment(json, ids, receipt.id()).endObject();
    }

    static void payment(JsonWriter json, Ids ids, Recorded recorded, PaymentView view) {
        endPayment(startPayment(json, ids, recorded.id()), recorded.time(), PaymentTerms.of(recorded),
                recorded.cause().metadata(), view);
    }

    /** The same bytes as {@link #created} writes from the payment's record. */
    static void payment(JsonWriter json, Ids ids, Receipt receipt) {
        Operation.Payment operation = receipt.payment();
        endPayment(startPayment(json, ids, receipt.id()), receipt.time(), PaymentTerms.of(operation),
                operation.metadata(),
                PaymentView.NONE);
    }

    private static JsonWriter startPayment(JsonWriter json, Ids ids, TransactionId id) {
        byte[] text = ids.ascii(Ids.PAYMENT, id);
        return json.startObject().name(ID).ascii(text);
    }

    private static void endPayment(JsonWriter json, long time, PaymentTerms terms, Metadata metadata,
            PaymentView view) {
        PaymentTotals totals = view.totals();
        json.name(STATUS).ascii(switch (totals.status()) {
            case PENDING -> "pending";
            case FAILED -> "failed";
            case SUCCEEDED -> "succeeded";
        });
        accountOrNull(json.name(CUSTOMER), terms.customer());
        accountOrNull(json.name(MERCHANT), terms.merchant());
        processor(json, terms.processor());
        json.name(AMOUNT).value(terms.amount());
        json.name(FEE).value(terms.fee());
        if (terms.itemized()) splits(json, terms.splits());
        flags(json, terms.flags());
        json.name(CURRENCY).ascii(terms.currency());
        metadata(json, metadata);
        json.name(CREATED).ascii(Times.ascii(time));
        json.name(AMOUNT_REFUNDED).value(terms.capped(totals.deductions().refunded()));
        json.name(AMOUNT_DISPUTED).value(terms.capped(totals.deductions().disputed()));
        FactDocuments.binding(json, terms, view);
        FactDocuments.lines(json.name(REFUNDS), terms, view, true);
        FactDocuments.lines(json.name(DISPUTES), terms, view, false);
        json.name(ENTRIES).startArray();
        for (Leg leg : terms.legs(terms.shares(totals))) {
            entry(json, leg.account(), leg.amount()).endObject();
        }
        json.endArray().endObject();
    }

    private static void flags(JsonWriter json, @Nullable PaymentFlags flags) {
        if (flags != null && flags.keepFee()) json.field("keep_fee", true);
        if (flags != null && flags.confirmed()) json.field("confirmed", true);
    }

    private static void splits(JsonWriter json, List<Split> splits) {
        json.name("splits").startArray();
        for (Split split : splits) {
            json.startObject().name(MERCHANT).ascii(split.merchant()).name(AMOUNT).value(split.amount()).name(FEE)
                    .value(split.fee()).endObject();
        }
        json.endArray();
    }

    private static void accountOrNull(JsonWriter json, @Nullable String account) {
        if (account == null) {
            json.value((String) null);
        } else {
            json.ascii(account);
        }
    }

    private static void processor(JsonWriter json, @Nullable String processor) {
        if (processor != null) json.field("processor", processor);
    }

    static void transfer(JsonWriter json, Ids ids, Recorded recorded) {
        Entry to = recorded.entries().get(1);
        json.startObject();
        json.name(ID).value(ids.format(recorded));
        json.field("from", recorded.entries().getFirst().account());
        json.field("to", to.account());
        json.name(AMOUNT).value(to.amount());
        json.name(CURRENCY).ascii(to.currency());
        metadata(json, recorded.cause().metadata());
        json.name(CREATED).value(Times.format(recorded.time()));
        json.name(ENTRIES).startArray();
        recorded.entries().forEach(entry -> entry(json, entry.account(), entry.amount()).endObject());
        json.endArray().endObject();
    }

    private static void refund(JsonWriter json, Ids ids, Recorded recorded, Cause.Refund refund) {
        json.startObject();
        json.name(ID).value(refund.refund());
        json.field("payment", paymentOf(ids, recorded));
        json.name(AMOUNT).value(refund.amount());
        if (refund.merchant() != null) json.name(MERCHANT).ascii(refund.merchant());
        metadata(json, refund.metadata());
        json.field("transaction", ids.format(recorded));
        json.name(CREATED).value(Times.format(recorded.time()));
        json.endObject();
    }

    static void hold(JsonWriter json, Ids ids, TransactionId id, long created, Cause.Hold terms,
            @Nullable Sequel sequel) {
        json.startObject();
        json.name(ID).value(ids.format(Ids.HOLD, id));
        json.name(STATUS).ascii(switch (sequel) {
            case Sequel.Captured _ -> "captured";
            case Sequel.Released released -> released.expired() ? "expired" : "voided";
            case null, default -> "open";
        });
        accountOrNull(json.name(CUSTOMER), terms.customer().isEmpty() ? null : terms.customer());
        json.name(MERCHANT).ascii(terms.merchant());
        processor(json, terms.processor());
        json.name(AMOUNT).value(terms.amount());
        json.name(CURRENCY).ascii(terms.currency());
        metadata(json, terms.metadata());
        json.field("expires", Times.format(terms.expires()));
        json.name(CREATED).value(Times.format(created));
        if (sequel instanceof Sequel.Captured captured) {
            json.field("payment", ids.format(Ids.PAYMENT, captured.payment()));
        }
        json.endObject();
    }

    public static void transaction(JsonWriter json, Ids ids, Recorded recorded) {
        transaction(json, ids, new Tracked(recorded, null));
    }

    static void transaction(JsonWriter json, Ids ids, Tracked tracked) {
        actor(startTransaction(json, ids, tracked), tracked.recorded()).endObject();
    }

    static JsonWriter actor(JsonWriter json, Recorded recorded) {
        Actor actor = recorded.transaction().actor();
        return actor == null ? json : json.field("actor", actor.id());
    }

    /** Leaves the object open. */
    private static JsonWriter startTransaction(JsonWriter json, Ids ids, Tracked tracked) {
        Recorded recorded = tracked.recorded();
        json.startObject();
        json.name(ID).value(ids.format(recorded));
        summary(json, ids, recorded);
        legs(json.name(ENTRIES), recorded.entries().stream()
                .map(entry -> new Leg(entry.account(), entry.currency(), entry.amount())).toList());
        List<Leg> pending = recorded.pending();
        if (!pending.isEmpty()) legs(json.name("pending"), pending);
        if (recorded.cause() instanceof Cause.Payment payment) flags(json, payment.flags());
        processor(json, switch (recorded.cause()) {
            case Cause.Payment payment -> payment.processor();
            case Cause.Hold hold -> hold.processor();
            case Cause.HoldEnd end -> end.terms().processor();
            default -> null;
        });
        Metadata metadata = recorded.cause().metadata();
        if (!metadata.labels().isEmpty()) labels(json, metadata);
        if (tracked.sequel() instanceof Sequel.Reversed reversed)
            json.field("reversed_by", ids.format(Ids.OTHER, reversed.by()));
        switch (recorded.cause()) {
            case Cause.Creation creation -> AccountRoutes.writeNew(json.name(ACCOUNT), creation.account());
            case Cause.Update update -> AccountRoutes.writeUpdate(json.name(ACCOUNT), update);
            case Cause.Hold _ -> json.field("hold", ids.format(recorded));
            case Cause.HoldEnd end ->
                json.field("hold", ids.format(Ids.HOLD, recorded.resolve(end.hold())));
            case Cause.Payment(_, Cause.Earlier hold, _, _, _, _) when hold != null ->
                json.field("hold", ids.format(Ids.HOLD, recorded.resolve(hold)));
            case Cause.Reversal reversal ->
                json.field("reverses",
                        ids.format(reversal.ofTransfer() ? Ids.TRANSFER : Ids.OTHER,
                                recorded.resolve(reversal.reverses())));
            case Cause.Administration act -> json.field("action", act.action()).field("subject", act.subject());
            default -> {
            }
        }
        return json;
    }

    private static void legs(JsonWriter json, List<Leg> legs) {
        json.startArray();
        legs.forEach(leg -> entry(json, leg.account(), leg.amount()).name(CURRENCY).ascii(leg.currency()).endObject());
        json.endArray();
    }

    /** A statement's row. */
    static void statementRow(JsonWriter json, Ids ids, Recorded recorded, String account) {
        json.startObject();
        json.field("transaction", ids.format(recorded));
        json.name(AMOUNT).value(recorded.transaction().entryOf(account).amount());
        summary(json, ids, recorded);
        json.endObject();
    }

    private static void summary(JsonWriter json, Ids ids, Recorded recorded) {
        json.field("type", switch (recorded.cause()) {
            case Cause.Creation _ -> "account";
            case Cause.Update _ -> "account_update";
            case Cause.Administration _ -> "administration";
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
        json.field("time", Times.format(recorded.time()));
        String payment = paymentOf(ids, recorded);
        if (payment != null) json.field("payment", payment);
        reference(json, recorded.cause().reference());
        FactDocuments.of(json, recorded.cause());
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
    private static JsonWriter entry(JsonWriter json, String account, long amount) {
        return json.startObject().name(ACCOUNT).ascii(account).name(AMOUNT).value(amount);
    }

    private static void metadata(JsonWriter json, Metadata metadata) {
        labels(json, metadata);
        reference(json, metadata.reference());
    }

    private static void reference(JsonWriter json, @Nullable String reference) {
        if (reference != null) json.field("reference", reference);
    }

    private static void labels(JsonWriter json, Metadata metadata) {
        json.name(METADATA).startObject();
        for (Metadata.Label label : metadata.labels()) {
            json.field(label.name(), label.value());
        }
        json.endObject();
    }
}
