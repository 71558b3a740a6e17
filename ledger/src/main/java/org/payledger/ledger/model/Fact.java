package org.payledger.ledger.model;

import java.util.Locale;

/**
 * One thing that the processor says about a payment.
 *
 * @param id the refund's or dispute's id; empty for the payment itself
 * @param amount the refund's or dispute's amount; 0 for the payment itself
 */
public record Fact(Type type, String id, long amount) {
    public static final Fact SUCCEEDED = new Fact(Type.PAYMENT_SUCCEEDED, "", 0);
    public static final Fact FAILED = new Fact(Type.PAYMENT_FAILED, "", 0);

    /** Within the payment, a refund or a dispute, a later constant supersedes an earlier one. */
    public enum Type {
        PAYMENT_FAILED, PAYMENT_SUCCEEDED, REFUND_SUCCEEDED, REFUND_FAILED, DISPUTE_OPENED, DISPUTE_LOST, DISPUTE_WON;

        public boolean isRefund() {
            return this == REFUND_SUCCEEDED || this == REFUND_FAILED;
        }

        public boolean isDispute() {
            return compareTo(DISPUTE_OPENED) >= 0;
        }

        public boolean isPayment() {
            return !isRefund() && !isDispute();
        }

        /** The name in the API, such as {@code refund.succeeded}. */
        public String apiName() {
            return name().toLowerCase(Locale.ROOT).replace('_', '.');
        }
    }

    public Fact {
        if (type.isPayment()) {
            Checks.require(id.isEmpty() && amount == 0, "a fact about the payment itself has no id or amount");
        } else {
            Checks.requireAmount(amount, 1, "amount");
        }
    }

    /** The fact in a few words, for an operator. */
    public String describe() {
        return type.isPayment() ? type.apiName() : type.apiName() + " " + id + " for " + amount;
    }
}
