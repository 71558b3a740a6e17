package org.payledger.ledger.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Tag;

/**
 * What a keyed request asks for. A key is bound to the hash of its order's encoding. Constructors throw
 * {@link IllegalArgumentException}, naming the field, for what is wrong whatever the ledger's state.
 */
public sealed interface Order {
    /** The earlier transaction that the order is about, on whose shard it must run. */
    default @Nullable TransactionId subject() {
        return switch (this) {
            case Capture capture -> capture.hold;
            case Release release -> release.hold;
            case Refund refund -> refund.payment;
            case Reversal reversal -> reversal.transaction;
            case Payment _,Transfer _,Legs _,Hold _ -> null;
        };
    }

    /** The same order with another {@link #subject}. */
    default Order about(TransactionId other) {
        return switch (this) {
            case Capture capture -> new Capture(other, capture.amount, capture.fee, capture.metadata);
            case Release _ -> new Release(other);
            case Refund refund -> new Refund(other, refund.refund, refund.amount, refund.metadata);
            case Reversal reversal -> new Reversal(other, reversal.metadata);
            case Payment _,Transfer _,Legs _,Hold _ -> this;
        };
    }

    @Tag(1)
    record Payment(String customer, String merchant, long amount, long fee, String currency, Metadata metadata)
            implements
                Order {
        public Payment {
            Checks.requireFee(amount, fee);
        }
    }

    @Tag(2)
    record Transfer(String from, String to, long amount, String currency, Metadata metadata) implements Order {
        public Transfer {
            Checks.requireAmount(amount, 1, "amount");
            Checks.require(!Accounts.isInternal(from), "from may not be a disputes: or owed: account");
            Checks.require(!Accounts.isInternal(to), "to may not be a disputes: or owed: account");
            Checks.require(!from.equals(to), "from and to must differ");
        }
    }

    /** An atomic transaction of several legs. */
    @Tag(3)
    record Legs(List<Leg> legs, Metadata metadata) implements Order {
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

    /** Reserves a customer's funds for a later payment. */
    @Tag(4)
    record Hold(String customer, String merchant, long amount, String currency, long expiresInSeconds,
            Metadata metadata) implements Order {
        public static final long MAX_SECONDS = 366 * 86_400;

        public Hold {
            Checks.requireAmount(amount, 1, "amount");
            Checks.require(expiresInSeconds >= 1 && expiresInSeconds <= MAX_SECONDS,
                    "expires_in must be from 1 to " + MAX_SECONDS);
        }
    }

    /** Ends a hold with a payment of all or part of it. */
    @Tag(5)
    record Capture(TransactionId hold, long amount, long fee, Metadata metadata) implements Order {
        public Capture {
            Checks.requireFee(amount, fee);
        }
    }

    /** Ends a hold with no payment. */
    @Tag(6)
    record Release(TransactionId hold) implements Order {}

    /** A refund that the merchant starts. With an empty {@code refund}, the ledger makes up the refund's id. */
    @Tag(7)
    record Refund(TransactionId payment, String refund, long amount, Metadata metadata) implements Order {
        /** A look-up lists every refund of its payment, so a caller may not add to them without end. */
        public static final int MAX_PER_PAYMENT = 1000;

        public Refund {
            Checks.requireAmount(amount, 1, "amount");
        }
    }

    /** Posts the opposite of a transfer or a transaction of several legs. */
    @Tag(8)
    record Reversal(TransactionId transaction, Metadata metadata) implements Order {}
}
