package org.payledger.tools.reconcile;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Entry;
import org.payledger.client.model.Net;
import org.payledger.client.model.Transaction;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.SaleIds;

/** Something that the report or the ledger says about a payment. Times are in microseconds. */
public sealed interface Clue {
    String payment();

    /**
     * What this payment's id has in common with any id that it had before a restore or a forced quorum. Other payments
     * may share it.
     */
    default String family() {
        return Ids.partThatSurvivesALoss(payment());
    }

    /** The kinds of part. The total is the payment as a whole. */
    enum Part {
        CHARGE, REFUND, DISPUTE, TOTAL
    }

    /** The categories of row that are compared, by Stripe's names. */
    enum Category {
        CHARGE(Part.CHARGE, 1), CHARGE_FAILURE(Part.CHARGE, -1), PARTIAL_CAPTURE_REVERSAL(Part.CHARGE, -1),
        REFUND(Part.REFUND, -1), REFUND_FAILURE(Part.REFUND, 1), DISPUTE(Part.DISPUTE, -1),
        DISPUTE_REVERSAL(Part.DISPUTE, 1),
        /** One that moves a payment's money in some way that the ledger does not know. */
        OTHER(Part.TOTAL, 0);

        final Part part;
        final int sign;

        Category(Part part, int sign) {
            this.part = part;
            this.sign = sign;
        }

        boolean undoes() {
            return this == CHARGE_FAILURE || this == REFUND_FAILURE || this == DISPUTE_REVERSAL;
        }
    }

    /** The reports of a run. Those of the periods before and after its own serve only to check excuses. */
    enum Side {
        OWN, PREVIOUS, NEXT
    }

    /** A line of one of the run's files, which are counted from 0. */
    record Place(int file, long line, Side side) {
        Place(int file, long line) {
            this(file, line, Side.OWN);
        }
    }

    /**
     * A row of the report.
     *
     * @param subject the processor's id of the refund or dispute; empty for a charge; the category if it is another
     * @param request the ledger's id of the refund, or the processor's id of a release; otherwise empty
     * @param amount in minor units; outflows are negative
     * @param source the processor's id of the charge, refund or dispute, or empty
     * @param conversion the row's own id if the processor converted its currency, and otherwise empty
     * @param booked the start of the second in which it was booked, or 0 if the report does not plainly say
     */
    @Tag(1)
    record Row(String payment, Category category, String subject, String request, long amount, String currency,
            String source, String conversion, long booked, Place place) implements Clue {
        boolean isOwn() {
            return place.side == Side.OWN;
        }

        Row on(Side side) {
            return new Row(payment, category, subject, request, amount, currency, source, conversion, booked,
                    new Place(place.file, place.line, side));
        }

        Row of(String id) {
            return new Row(id, category, subject, request, amount, currency, source, conversion, booked, place);
        }
    }

    /**
     * The ledger took the payment.
     *
     * @param hold the card's hold that it captured
     * @param confirmed whether it is a wallet payment that needed no processor
     */
    @Tag(2)
    record Made(String payment, String payer, long amount, String currency, long time,
            @Nullable String hold, boolean confirmed) implements Clue {
        Made(String payment, String payer, long amount, String currency, long time, @Nullable String hold) {
            this(payment, payer, amount, currency, time, hold, false);
        }

        SaleIds ids() {
            return new SaleIds(payment, hold);
        }
    }

    /** What the ledger can learn. All but the last are the processor's word. */
    enum News {
        PAYMENT_PROCESSING, PAYMENT_SUCCEEDED, PAYMENT_FAILED, REFUND_SUCCEEDED, REFUND_FAILED, DISPUTE_OPENED,
        DISPUTE_LOST, DISPUTE_WON, REFUND_REQUESTED
    }

    /**
     * The ledger learned something about the payment. Whatever it was not told is empty or 0.
     *
     * @param account the processor's connected account that said so
     * @param trusted whether that account was known to speak for the payment
     * @param subject the refund's or dispute's id
     * @param request the ledger's id of the refund, if the processor has another
     * @param claimed what the charge was made for
     * @param captured the total that the charge had collected
     * @param charged when the processor made the charge
     * @param entries what the ledger posted for it
     * @param movements how often money has moved for a dispute, if this is its whole state
     * @param withdrawn what a won dispute has taken since its win
     */
    @Tag(3)
    record Learned(String payment, String account, boolean trusted, News news, String subject, String request,
            long amount, long reinstated,
            String charge, long claimed, long captured, long charged, List<Net> entries, long time,
            @Nullable Long movements, long withdrawn) implements Clue {
        Learned(String payment, String account, boolean trusted, News news, String subject, String request, long amount,
                long reinstated, String charge, long claimed, long captured, long charged, List<Net> entries,
                long time) {
            this(payment, account, trusted, news, subject, request, amount, reinstated, charge, claimed, captured,
                    charged, entries, time, null, 0);
        }

        /** When the processor made the charge, if this says that it has collected all of it; otherwise 0. */
        long wholeChargeTime() {
            return news == News.PAYMENT_SUCCEEDED && captured >= claimed ? charged : 0;
        }

        Learned about(String other) {
            return new Learned(payment, account, trusted, news, other, request, amount, reinstated, charge, claimed,
                    captured, charged, entries, time, movements, withdrawn);
        }
    }

    /** A row may be this payment's or another's, so neither can be judged by that side's report. */
    @Tag(4)
    record Contested(String payment, Side side) implements Clue {}

    /** What a transaction says, if it bears on settlement. */
    static Optional<Clue> of(Transaction transaction) {
        long time = micros(transaction.time());
        if (transaction.type().equals("payment")) {
            Entry payer = transaction.entries().getFirst();
            return Optional.of(new Made(transaction.id(), payer.account(), -payer.amount(), payer.currency(), time,
                    transaction.processor() == null ? null : transaction.hold(), transaction.confirmed() != null));
        }
        Transaction.Fact fact = transaction.fact();
        String payment = transaction.payment();
        if (fact == null || payment == null) return Optional.empty();
        News news = transaction.type().equals("refund")
                ? News.REFUND_REQUESTED
                : News.valueOf(fact.type().toUpperCase(Locale.ROOT).replace('.', '_'));
        return Optional.of(new Learned(payment, requireNonNullElse(fact.processorAccount(), ""),
                requireNonNullElse(fact.trusted(), true), news,
                requireNonNullElse(fact.refund(), requireNonNullElse(fact.dispute(), "")),
                requireNonNullElse(fact.refundRequest(), ""), requireNonNullElse(fact.amount(), 0L),
                requireNonNullElse(fact.amountReinstated(), 0L), requireNonNullElse(fact.charge(), ""),
                requireNonNullElse(fact.chargeAmount(), 0L), requireNonNullElse(fact.amountCaptured(), 0L),
                fact.chargeCreated() == null ? 0 : micros(fact.chargeCreated()),
                transaction.entries().stream().map(entry -> new Net(entry.account(), entry.amount())).toList(), time,
                fact.movements(), requireNonNullElse(fact.amountWithdrawn(), 0L)));
    }

    static <T> List<T> only(Class<T> type, List<? super T> all) {
        List<T> found = new ArrayList<>(2);
        for (Object one : all) {
            if (type.isInstance(one)) found.add(type.cast(one));
        }
        return found;
    }

    static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
