package org.payledger.ledger.model;

import org.jspecify.annotations.Nullable;

/** Checks that are always on. */
public final class Checks {
    /** The largest amount of one request: what every JSON parser can hold exactly. */
    public static final long MAX_AMOUNT = (1L << 53) - 1;

    private Checks() {}

    /**
     * A broken invariant stops the replica before it can store or say anything wrong. Every replica would stop at the same entry, so
     * no input, no older release's data and no lost write may be able to break one.
     */
    public static void invariant(boolean holds, String rule, Object subject) {
        if (!holds) throw new IllegalStateException("broken invariant: " + rule + ": " + subject);
    }

    /** The same for a number, which is made into an object only if the rule is broken. */
    public static void invariant(boolean holds, String rule, long subject) {
        if (!holds) invariant(false, rule, String.valueOf(subject));
    }

    static void require(boolean holds, String rule) {
        if (!holds) throw new IllegalArgumentException(rule);
    }

    static void requireAmount(long amount, long least, String field) {
        if (amount < least || amount > MAX_AMOUNT) {
            throw new IllegalArgumentException(field + " must be from " + least + " to " + MAX_AMOUNT);
        }
    }

    /** @throws IllegalArgumentException unless these can be a payment's amount and fee */
    public static void requireFee(long amount, long fee) {
        requireAmount(amount, 1, "amount");
        require(fee >= 0 && fee <= amount, "fee must be from 0 to amount");
    }

    static void requirePayer(@Nullable String processor, boolean hasCustomer) {
        require(processor != null || hasCustomer, "customer or processor is required");
        require(processor == null || Accounts.isProcessorName(processor), "processor must be 1 to 32 of a-z 0-9 _ -");
    }
}
