package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Added;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;

/** Why a transaction was written. */
public sealed interface Cause {
    default Metadata metadata() {
        return Metadata.NONE;
    }

    /** What it shows, and is found by. A hold's end has that of its hold. */
    default @Nullable String reference() {
        return (this instanceof HoldEnd end ? end.terms : this).metadata().reference();
    }

    /** By how much a record about an earlier card payment changes each account's pending money. Null if it changes none. */
    default @Nullable List<Leg> pending() {
        return null;
    }

    /** By how much further such a record takes each merchant's share below zero, as only a kept fee can. Null if it changes none. */
    default @Nullable List<Leg> belowZero() {
        return null;
    }

    /** The earlier payment whose money it may change. */
    default @Nullable Earlier aboutPayment() {
        return switch (this) {
            case Notification notification -> notification.payment;
            case Reported reported -> reported.payment;
            case Refund refund -> refund.payment;
            default -> null;
        };
    }

    /** Whether it is what a caller asked for, and not something that the ledger did along with that. */
    default boolean isAskedFor() {
        return switch (this) {
            case Payment _,Transfer _,Legs _,Refund _,Hold _,Reversal _,Creation _,Opening _,Update _,Administration _ ->
                true;
            case HoldEnd end -> !end.expired;
            case Notification _,Reported _,Shortfall _,Repayment _,Seal _ -> false;
        };
    }

    /** Names an earlier transaction of the same shard, in few bytes. See {@link Recorded#resolve}. */
    record Earlier(long positions, long micros, @Added long keyPrefix) {}

    /** An opening balance. Entries: funding, then the account. */
    @Tag(1)
    record Opening() implements Cause {}

    /**
     * Entries: the payer, each merchant, fees, and an entry of zero for a card payment's customer. See {@link PaymentTerms}.
     *
     * @param splitFees each merchant's part of the fees, if the caller gave splits
     * @param asked a capture's own metadata, if it took some from its hold
     */
    @Tag(2)
    record Payment(Metadata metadata, @Nullable Earlier hold, @Since(6) @Nullable String processor,
            @Since(6) @Nullable List<Long> splitFees, @Since(6) @Nullable Metadata asked,
            @Since(8) @Nullable PaymentFlags flags) implements Cause {
        /** The index of the first merchant's entry. */
        public static final int MERCHANT = 1;

        public Payment(Metadata metadata, @Nullable Earlier hold) {
            this(metadata, hold, null, null, null, null);
        }

        /** The kind of the account of one of its entries. */
        public AccountKind kindAt(int entry) {
            if (entry == 0 && processor != null) return AccountKind.PROCESSOR;
            if (entry == 0 || entry > feesEntry()) return AccountKind.CUSTOMER;
            return entry == feesEntry() ? AccountKind.FEES : AccountKind.MERCHANT;
        }

        /** The index of the entry of {@code fees:}. Every other is in its account's history, even if it is zero. */
        public int feesEntry() {
            return MERCHANT + (splitFees == null ? 1 : splitFees.size());
        }
    }

    /**
     * Entries: from, to.
     *
     * @param upTo the amount that was asked for, if it was allowed to move less
     */
    @Tag(3)
    record Transfer(Metadata metadata, @Since(6) @Nullable IfShort ifShort,
            @Since(6) @Nullable Long upTo) implements Cause {
        public Transfer(Metadata metadata) {
            this(metadata, null, null);
        }
    }

    @Tag(4)
    record Legs(Metadata metadata) implements Cause {}

    /** A fact that changed what is known of a payment. It has entries only if it moved money. */
    @Tag(5)
    record Notification(Earlier payment, Fact fact, @Since(6) @Nullable List<Leg> pending,
            @Since(8) @Nullable List<Leg> belowZero) implements Cause {
        public Notification(Earlier payment, Fact fact) {
            this(payment, fact, null, null);
        }
    }

    @Tag(6)
    record Refund(Earlier payment, String refund, long amount, Metadata metadata, @Since(6) @Nullable List<Leg> pending,
            @Since(6) @Nullable IfShort ifShort, @Since(6) @Nullable String merchant,
            @Since(8) @Nullable List<Leg> belowZero) implements Cause {
        public Refund(Earlier payment, String refund, long amount, Metadata metadata) {
            this(payment, refund, amount, metadata, null, null, null, null);
        }
    }

    /** No entries: a hold moves no money. It reserves spending rights, unless it is a card's. See {@link Operation.Hold}. */
    @Tag(7)
    record Hold(String customer, String merchant, long amount, String currency, long expires, Metadata metadata,
            @Since(6) @Nullable String processor) implements Cause {
        /** The account that its capture debits. */
        public String payer() {
            return processor == null ? customer : Accounts.processor(processor, currency);
        }
    }

    /** A hold was voided, or expired. */
    @Tag(8)
    record HoldEnd(Earlier hold, Hold terms, boolean expired) implements Cause {}

    @Tag(9)
    record Reversal(Earlier reverses, boolean ofTransfer, Metadata metadata,
            @Since(6) @Nullable IfShort ifShort) implements Cause {}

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
    record Reported(Earlier payment, Notice notice, @Since(6) @Nullable List<Leg> pending,
            @Since(8) @Nullable List<Leg> belowZero) implements Cause {}

    /** An account was created. It has no entries, and any {@link Opening} follows it. */
    @Tag(13)
    @Since(6)
    record Creation(AccountDefinition account) implements Cause {}

    /**
     * An account's status or payout terms were set. It has no entries.
     *
     * @param terms present if they were set. The status is then the one that the account already had
     */
    @Tag(14)
    @Since(6)
    record Update(String account, AccountKind kind, String currency, AccountStatus status,
            Metadata metadata, @Since(8) @Nullable PayoutTerms terms) implements Cause {}

    /**
     * An {@link Act}. It has no entries.
     *
     * @param date the clocks', if ledger time was far behind them. An act does not wait for that to end, as a payment does
     */
    @Tag(60)
    @Since(8)
    record Administration(String action, String subject, @Since(9) @Nullable Long date) implements Cause {
        /** What those with a date are indexed under, besides the empty text of all. */
        public static final String DATED = "dated";

        public Administration(String action, String subject) {
            this(action, subject, null);
        }

        /** When an entry of the administrative log was made, if the clocks were right. */
        public static long timeOf(Recorded entry) {
            return entry.cause() instanceof Administration act && act.date != null ? act.date : entry.time();
        }
    }
}
