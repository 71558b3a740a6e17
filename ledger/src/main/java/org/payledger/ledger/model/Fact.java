package org.payledger.ledger.model;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One thing that the processor says about a payment.
 *
 * @param id the refund's or dispute's id; empty for the payment itself. In the logs and parked facts of releases up to
 *        0.3.0, a line feed may follow, and then what the sender assumed the payment to be
 * @param amount the refund's or dispute's amount; 0 for the payment itself
 */
public record Fact(Type type, String id, long amount) {
    public static final Fact SUCCEEDED = new Fact(Type.PAYMENT_SUCCEEDED, "", 0);
    public static final Fact FAILED = new Fact(Type.PAYMENT_FAILED, "", 0);

    private static final char ASSUMING = '\n';
    private static final Pattern MADE_UP_ID = Pattern.compile("re_[0-9a-f]{32}");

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
            Checks.require((id.isEmpty() || id.charAt(0) == ASSUMING) && amount == 0,
                    "a fact about the payment itself has no id or amount");
        } else {
            Checks.requireAmount(amount, 1, "amount");
        }
    }

    /** Whether a refund's id has the form of those that the ledger gives to requests with none. */
    public static boolean isMadeUp(String id) {
        return MADE_UP_ID.matcher(id).matches();
    }

    /** The fact without what it assumes. */
    public Fact plain() {
        int end = id.indexOf(ASSUMING);
        return end < 0 ? this : new Fact(type, id.substring(0, end), amount);
    }

    /** Whether the payment is what the fact assumes. */
    public boolean fits(Recorded payment) {
        if (id.indexOf(ASSUMING) < 0) return true;
        PaymentTerms terms = PaymentTerms.of(payment);
        return assumed().equals(terms(terms.currency(), 0))
                || assumed().equals(terms(terms.currency(), terms.amount()));
    }

    /** The fact in a few words, for an operator. */
    public String describe() {
        if (id.indexOf(ASSUMING) >= 0) return plain().describe() + " " + assumed();
        return type.isPayment() ? type.apiName() : type.apiName() + " " + id + " for " + amount;
    }

    private String assumed() {
        return id.substring(id.indexOf(ASSUMING) + 1);
    }

    private static String terms(String currency, long paymentAmount) {
        return paymentAmount == 0 ? currency : "of a payment of " + paymentAmount + " " + currency;
    }
}
