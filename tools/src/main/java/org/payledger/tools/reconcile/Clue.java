package org.payledger.tools.reconcile;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import org.payledger.client.model.Entry;
import org.payledger.client.model.Transaction;
import org.payledger.ledger.codec.Tag;

/** Something that the report or the ledger says about a payment. Times are in microseconds. */
public sealed interface Clue {
    String payment();

    /** The kinds of part. */
    enum Part {
        CHARGE, REFUND, DISPUTE
    }

    /**
     * A row of the report.
     *
     * @param subject the refund's or dispute's id; empty for the charge
     * @param amount in minor units; outflows are negative
     */
    @Tag(1)
    record Row(String payment, Part part, String subject, long amount, String currency, long line) implements Clue {
        Row of(String id) {
            return new Row(id, part, subject, amount, currency, line);
        }
    }

    /** The ledger took the payment. */
    @Tag(2)
    record Made(String payment, long amount, String currency, long time) implements Clue {}

    /**
     * The ledger learned that money moved for a part.
     *
     * @param undone whether it then came back: the refund failed, or the dispute was won
     * @param amount 0 for the charge
     */
    @Tag(3)
    record Learned(String payment, Part part, String subject, boolean undone, long amount, long time) implements Clue {}

    /** What a transaction says, if it bears on settlement. */
    static Optional<Clue> of(Transaction transaction) {
        long time = micros(transaction.time());
        if (transaction.type().equals("payment")) {
            Entry customer = transaction.entries().getFirst();
            return Optional.of(new Made(transaction.id(), -customer.amount(), customer.currency(), time));
        }
        Transaction.Fact fact = transaction.fact();
        String payment = transaction.payment();
        if (fact == null || payment == null || fact.type().equals("payment.failed")) return Optional.empty();
        Part part = fact.refund() != null ? Part.REFUND : fact.dispute() != null ? Part.DISPUTE : Part.CHARGE;
        return Optional.of(new Learned(payment, part,
                Objects.requireNonNullElse(part == Part.REFUND ? fact.refund() : fact.dispute(), ""),
                fact.type().equals("refund.failed") || fact.type().equals("dispute.won"),
                Objects.requireNonNullElse(fact.amount(), 0L), time));
    }

    static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
