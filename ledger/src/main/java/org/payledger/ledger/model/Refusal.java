package org.payledger.ledger.model;

/**
 * A final "no".
 *
 * @param subject the account that it is about, or empty
 */
public record Refusal(Reason reason, String subject) {
    /** In lower case, these are the API's error codes. They are stored by ordinal, so add new ones last. */
    public enum Reason {
        INSUFFICIENT_FUNDS, ACCOUNT_NOT_FOUND, PAYMENT_NOT_FOUND, CURRENCY_MISMATCH, WRONG_ACCOUNT_KIND,
        IDEMPOTENCY_KEY_EXPIRED, IDEMPOTENCY_KEY_REUSED, ACCOUNT_EXISTS, HOLD_NOT_FOUND, HOLD_ENDED,
        CAPTURE_EXCEEDS_HOLD, REFUND_EXCEEDS_PAYMENT, REFUND_EXISTS, TRANSACTION_NOT_FOUND, NOT_REVERSIBLE,
        ALREADY_REVERSED, TOO_MANY_REFUNDS
    }

    public static Refusal of(Reason reason) {
        return new Refusal(reason, "");
    }
}
