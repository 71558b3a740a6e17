package org.payledger.tools.chaos.history;

import org.jspecify.annotations.Nullable;

/** What a notification says, such as {@code refund.failed} of refund {@code re1} for 500. Only a caller's request names a merchant. */
public record Fact(String type, @Nullable String refund, @Nullable String dispute, long amount,
        @Nullable String merchant) {
    public static final Fact SUCCEEDED = new Fact("payment.succeeded", null, null, 0);
    public static final Fact FAILED = new Fact("payment.failed", null, null, 0);

    /** Only a charge can report this. */
    public static final Fact PROCESSING = new Fact("payment.processing", null, null, 0);

    public Fact(String type, @Nullable String refund, @Nullable String dispute, long amount) {
        this(type, refund, dispute, amount, null);
    }

    /** Whether this is the processor's word that the payment succeeded. Its refunds and disputes imply that. */
    public boolean confirms() {
        return !equals(FAILED) && !type.equals("refund.requested");
    }

    /** Whether another adds nothing once this is known. */
    public boolean implies(Fact other) {
        if (other.equals(SUCCEEDED)) return confirms() && !equals(PROCESSING);
        boolean isFirstState = other.type.equals("refund.succeeded") || other.type.equals("dispute.opened");
        return equals(isFirstState ? new Fact(type, other.refund, other.dispute, other.amount) : other);
    }

    /** The id of the refund or dispute that it is about. */
    public @Nullable String part() {
        return refund == null ? dispute : refund;
    }

    public static Fact ofRefund(String outcome, String id, long amount) {
        return new Fact("refund." + outcome, id, null, amount);
    }

    public static Fact ofDispute(String outcome, String id, long amount) {
        return new Fact("dispute." + outcome, null, id, amount);
    }
}
