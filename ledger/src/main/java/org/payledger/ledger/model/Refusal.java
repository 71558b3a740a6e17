package org.payledger.ledger.model;

/**
 * A final "no".
 *
 * @param subject the account that it is about, or empty
 */
public record Refusal(Reason reason, String subject) {
    /** What a caller is told of {@link Reason#ID_LOST}. */
    public static final String ID_LOST_ADVICE = "the id names a transaction that was lost in a restore or a forced quorum,"
            + " and cannot lead to its replacement; use the new id that its request got when it was sent again, under a new key";

    /** For a refund request with no id. Its subject is no account, and only sets it apart from one whose id is taken. */
    public static final Refusal MAY_BE_REPORTED = new Refusal(Reason.REFUND_EXISTS, "no id");

    /** For a transfer that is sent again with an amount that its key did not move. Its subject is no account either. */
    public static final Refusal MOVED_ANOTHER_AMOUNT = new Refusal(Reason.IDEMPOTENCY_KEY_REUSED, "another amount");

    /** In lower case, these are the API's error codes. They are stored by ordinal, so add new ones last. */
    public enum Reason {
        INSUFFICIENT_FUNDS, ACCOUNT_NOT_FOUND, PAYMENT_NOT_FOUND, CURRENCY_MISMATCH, WRONG_ACCOUNT_KIND,
        IDEMPOTENCY_KEY_EXPIRED, IDEMPOTENCY_KEY_REUSED, ACCOUNT_EXISTS, HOLD_NOT_FOUND, HOLD_ENDED,
        CAPTURE_EXCEEDS_HOLD, REFUND_EXCEEDS_PAYMENT, REFUND_EXISTS, TRANSACTION_NOT_FOUND, NOT_REVERSIBLE,
        ALREADY_REVERSED, TOO_MANY_REFUNDS, ID_LOST, ACCOUNT_BLOCKED
    }

    public static Refusal of(Reason reason) {
        return new Refusal(reason, "");
    }
}
