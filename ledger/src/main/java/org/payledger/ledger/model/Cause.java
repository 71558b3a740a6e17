package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Added;
import org.payledger.codec.Tag;

/** Why a transaction was written. */
public sealed interface Cause {
    /** Names an earlier transaction of the same shard, in few bytes. See {@link Recorded#resolve}. */
    record Earlier(long positions, long micros, @Added long keyPrefix) {}

    /** An opening balance. Entries: funding, then the account. */
    @Tag(1)
    record Opening() implements Cause {}

    /** Entries: customer, merchant, fees. See {@link PaymentTerms}. */
    @Tag(2)
    record Payment(Metadata metadata, @Nullable Earlier hold) implements Cause {
        /** The index of the merchant's entry. */
        public static final int MERCHANT = 1;
    }

    /** Entries: from, to. */
    @Tag(3)
    record Transfer(Metadata metadata) implements Cause {}

    @Tag(4)
    record Legs(Metadata metadata) implements Cause {}

    /** A fact that changed what is known of a payment. It has entries only if it moved money. */
    @Tag(5)
    record Notification(Earlier payment, Fact fact) implements Cause {}

    @Tag(6)
    record Refund(Earlier payment, String refund, long amount, Metadata metadata) implements Cause {}

    /** No entries: a hold reserves spending rights and moves no money. */
    @Tag(7)
    record Hold(String customer, String merchant, long amount, String currency, long expires, Metadata metadata)
            implements
                Cause {}

    /** A hold was voided, or expired. */
    @Tag(8)
    record HoldEnd(Earlier hold, Hold terms, boolean expired) implements Cause {}

    @Tag(9)
    record Reversal(Earlier reverses, boolean ofTransfer, Metadata metadata) implements Cause {}

    /** An account was lent what a fact took beyond its funds. Entries: {@code owed:}, then the account. */
    @Tag(10)
    record Shortfall() implements Cause {}

    /** Entries: the account, then {@code owed:}. */
    @Tag(11)
    record Repayment() implements Cause {}

    /**
     * Vouches for everything before it on its shard. It has no entries and is not in the feed.
     *
     * @param chain starts as 32 zero bytes; each run of records with the same time replaces it with the SHA-256 of
     *        itself followed by those records, earlier seals included
     * @param totals the sum of the shard's stored balances
     */
    @Tag(12)
    record Seal(byte[] chain, List<Total> totals) implements Cause {}

    /** Like {@link Notification}, for a notice that names a charge. */
    @Tag(40)
    record Reported(Earlier payment, Notice notice) implements Cause {}
}
