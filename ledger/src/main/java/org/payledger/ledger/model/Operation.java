package org.payledger.ledger.model;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;

/**
 * What a keyed request asks for. A key is bound to the hash of its operation's encoding, {@link #asFirstSent}. Constructors throw
 * {@link IllegalArgumentException}, naming the field, for what is wrong whatever the ledger's state.
 */
public sealed interface Operation {
    /** The earlier transaction that the operation is about, on whose shard it must run. */
    default @Nullable TransactionId subject() {
        return switch (this) {
            case Capture capture -> capture.hold;
            case Release release -> release.hold;
            case Refund refund -> refund.payment;
            case Reversal reversal -> reversal.transaction;
            case Payment _,Sale _,Transfer _,Legs _,Hold _,Update _,SetTerms _ -> null;
        };
    }

    /** The same operation with another {@link #subject}. */
    default Operation about(TransactionId other) {
        return switch (this) {
            case Capture capture ->
                new Capture(other, capture.amount, capture.fee, capture.metadata, capture.splits, capture.flags);
            case Release _ -> new Release(other);
            case Refund refund ->
                new Refund(other, refund.refund, refund.amount, refund.metadata, refund.ifShort, refund.merchant);
            case Reversal reversal -> new Reversal(other, reversal.metadata, reversal.ifShort);
            case Payment _,Sale _,Transfer _,Legs _,Hold _,Update _,SetTerms _ -> this;
        };
    }

    /** The operation without what its caller has since learned from the answer. */
    default Operation asFirstSent() {
        return this;
    }

    /** Whether the transaction that its key has made is the one that its caller knows of, if it knows of any. */
    default boolean isAnsweredBy(Recorded recorded) {
        return true;
    }

    /** The accounts that it names itself. */
    default List<String> accounts() {
        Stream<@Nullable String> named = switch (this) {
            case Payment payment -> Stream.of(payment.customer, payment.merchant);
            case Sale sale -> Stream.concat(Stream.of(sale.customer), sale.splits.stream().map(Split::merchant));
            case Transfer transfer -> Stream.of(transfer.from, transfer.to);
            case Legs legs -> legs.legs.stream().map(Leg::account);
            case Update update -> Stream.of(update.account);
            case SetTerms set -> Stream.of(set.account);
            case Hold hold -> Stream.of(hold.customer, hold.merchant);
            case Capture _,Release _,Refund _,Reversal _ -> Stream.empty();
        };
        return named.filter(Objects::nonNull).filter(account -> !account.isEmpty()).toList();
    }

    /** From a customer's funds to one merchant, with no reference or flags. Any other payment is a {@link Sale}. */
    @Tag(1)
    record Payment(String customer, String merchant, long amount, long fee, String currency, Metadata metadata)
            implements
                Operation {
        public Payment {
            Checks.requireFee(amount, fee);
            Checks.require(metadata.reference() == null, "only a sale has a reference");
        }
    }

    /**
     * A payment by card, or with splits, a reference or flags. See {@link PaymentTerms}.
     */
    @Tag(9)
    @Since(6)
    record Sale(List<Split> splits, boolean itemized, @Nullable String processor, @Nullable String customer,
            String currency, Metadata metadata, @Since(8) @Nullable PaymentFlags flags) implements Operation {
        public Sale(List<Split> splits, boolean itemized, @Nullable String processor, @Nullable String customer,
                String currency, Metadata metadata) {
            this(splits, itemized, processor, customer, currency, metadata, null);
        }

        public Sale {
            Split.requireValid(splits);
            Checks.require(itemized || splits.size() == 1, "only splits may name several merchants");
            Checks.requirePayer(processor, customer != null);
        }
    }

    /**
     * The only operation whose amount the ledger may choose.
     *
     * @param exactly the amount that it once chose. If a restore or a forced quorum has lost that, it must not choose again.
     */
    @Tag(2)
    record Transfer(String from, String to, long amount, String currency, Metadata metadata,
            @Since(6) @Nullable IfShort ifShort, @Since(6) @Nullable Long exactly) implements Operation {
        public Transfer(String from, String to, long amount, String currency, Metadata metadata,
                @Nullable IfShort ifShort) {
            this(from, to, amount, currency, metadata, ifShort, null);
        }

        public Transfer(String from, String to, long amount, String currency, Metadata metadata) {
            this(from, to, amount, currency, metadata, null);
        }

        public Transfer {
            Checks.requireAmount(amount, 1, "amount");
            Checks.require(!Accounts.isInternal(from), "from may not be a disputes: or owed: account");
            Checks.require(!Accounts.isInternal(to), "to may not be a disputes: or owed: account");
            Checks.require(!from.equals(to), "from and to must differ");
            if (exactly != null) {
                Checks.require(ifShort == IfShort.MOVE_LESS, "exactly needs up_to");
                Checks.require(exactly >= 1 && exactly <= amount, "exactly must be from 1 to amount");
            }
        }

        @Override
        public Operation asFirstSent() {
            return exactly == null ? this : new Transfer(from, to, amount, currency, metadata, ifShort);
        }

        @Override
        public boolean isAnsweredBy(Recorded recorded) {
            return exactly == null || exactly == recorded.entries().getLast().amount();
        }
    }

    /** An atomic transaction of several legs. */
    @Tag(3)
    record Legs(List<Leg> legs, Metadata metadata) implements Operation {
        public static final int MAX = 64;

        public Legs {
            Checks.require(legs.size() >= 2 && legs.size() <= MAX, "legs must number from 2 to " + MAX);
            Set<String> accounts = new HashSet<>();
            for (Leg leg : legs) {
                Checks.requireAmount(Math.abs(leg.amount()), 1, "the size of each amount in legs");
                Checks.require(!Accounts.isInternal(leg.account()), "legs may not name disputes: or owed: accounts");
                Checks.require(accounts.add(leg.account()), "legs may name an account only once");
            }
            Checks.require(Leg.balanced(legs), "legs must sum to zero in each currency");
        }
    }

    /**
     * Reserves a customer's funds for a later payment, or with a processor notes that a card was authorised.
     *
     * @param customer empty if a card's hold names none
     */
    @Tag(4)
    record Hold(String customer, String merchant, long amount, String currency, long expiresInSeconds,
            Metadata metadata, @Since(6) @Nullable String processor) implements Operation {
        public static final long MAX_SECONDS = 366 * 86_400;

        public Hold(String customer, String merchant, long amount, String currency, long expiresInSeconds,
                Metadata metadata) {
            this(customer, merchant, amount, currency, expiresInSeconds, metadata, null);
        }

        public Hold {
            Checks.requireAmount(amount, 1, "amount");
            Checks.require(expiresInSeconds >= 1 && expiresInSeconds <= MAX_SECONDS,
                    "expires_in must be from 1 to " + MAX_SECONDS);
            if (processor != null) Checks.requirePayer(processor, !customer.isEmpty());
        }
    }

    /** Ends a hold with a payment of all or part of it. */
    @Tag(5)
    record Capture(TransactionId hold, long amount, long fee, Metadata metadata,
            @Since(6) @Nullable List<Split> splits, @Since(8) @Nullable PaymentFlags flags) implements Operation {
        public Capture(TransactionId hold, long amount, long fee, Metadata metadata, @Nullable List<Split> splits) {
            this(hold, amount, fee, metadata, splits, null);
        }

        public Capture(TransactionId hold, long amount, long fee, Metadata metadata) {
            this(hold, amount, fee, metadata, null);
        }

        public Capture {
            Checks.requireFee(amount, fee);
            if (splits != null) {
                Split.requireValid(splits);
                Checks.require(Split.amountOf(splits) == amount && Split.feeOf(splits) == fee,
                        "the amounts of splits must add up to amount");
            }
        }
    }

    /** Ends a hold with no payment. */
    @Tag(6)
    record Release(TransactionId hold) implements Operation {}

    /**
     * A refund that the merchant starts. With an empty {@code refund}, the ledger makes up the refund's id.
     *
     * @param merchant present if it is of that merchant's split alone
     */
    @Tag(7)
    record Refund(TransactionId payment, String refund, long amount, Metadata metadata,
            @Since(6) @Nullable IfShort ifShort, @Since(6) @Nullable String merchant) implements Operation {
        /** A look-up lists every refund of its payment, so a caller may not add to them without end. */
        public static final int MAX_PER_PAYMENT = 1000;

        public Refund(TransactionId payment, String refund, long amount, Metadata metadata) {
            this(payment, refund, amount, metadata, null, null);
        }

        public Refund {
            Checks.requireAmount(amount, 1, "amount");
        }

        /** The same request, from a sender who may make no debts. */
        public Refund makingNoDebt() {
            return new Refund(payment, refund, amount, metadata, IfShort.REFUSE, merchant);
        }

        @Override
        public Refund asFirstSent() {
            return ifShort == IfShort.REFUSE ? new Refund(payment, refund, amount, metadata, null, merchant) : this;
        }
    }

    /** Posts the opposite of a transfer or a transaction of several legs. */
    @Tag(8)
    record Reversal(TransactionId transaction, Metadata metadata,
            @Since(6) @Nullable IfShort ifShort) implements Operation {
        public Reversal(TransactionId transaction, Metadata metadata) {
            this(transaction, metadata, null);
        }
    }

    /** Sets an account's status, on whichever shard is its home by then. */
    @Tag(10)
    @Since(6)
    record Update(String account, AccountStatus status, Metadata metadata) implements Operation {}

    /** Replaces a merchant's payout terms, on the same shard as an {@link Update}. */
    @Tag(11)
    @Since(8)
    record SetTerms(String account, PayoutTerms terms, Metadata metadata) implements Operation {}
}
