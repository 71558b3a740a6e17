package org.payledger.ledger.model.tracking;

import java.util.List;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.TransactionId;

/** What has happened to a transaction since it was written. */
public sealed interface Sequel {
    /**
     * A payment has facts: only that it succeeded, unless a release up to 0.3.0 stored them.
     *
     * @param later how many positions after the payment each transaction about it is
     */
    @Tag(1)
    record Known(Facts facts, List<Long> later) implements Sequel {}

    /** A hold ended in this payment. */
    @Tag(2)
    record Captured(TransactionId payment) implements Sequel {}

    /** A hold was voided, or expired. */
    @Tag(3)
    record Released(boolean expired) implements Sequel {}

    @Tag(4)
    record Reversed(TransactionId by) implements Sequel {}

    /** From 0.2.0 and 0.3.0: a payment has facts, and among them refunds whose ids the ledger made up and the processor has not used. */
    @Tag(5)
    record Paired(Known known, Pairing pairing) implements Sequel {}

    /**
     * A payment has facts. Its refunds and disputes, and the start of a long timeline, are in rows of their own.
     *
     * @param recent how many positions after the payment each of the latest transactions about it is
     */
    @Tag(20)
    record Totalled(PaymentState state, List<Long> recent) implements Sequel {}

    /** Never stored: what a look-up answers in place of {@link Totalled}. */
    @Tag(21)
    record Viewed(PaymentView view) implements Sequel {}
}
