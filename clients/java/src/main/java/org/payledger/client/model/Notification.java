package org.payledger.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A processor's fact about a payment, which it names by id ({@code payment}) or by key ({@code paymentKey}). */
public record Notification(String id, String type, @Nullable String payment, @Nullable String paymentKey,
        @Nullable String refund, @Nullable String dispute, @Nullable Long amount, @Nullable String charge,
        @Nullable Long amountCaptured, @Nullable Long amountReinstated, @Nullable Instant timestamp) {
    public Notification(String id, String type, @Nullable String payment, @Nullable String paymentKey,
            @Nullable String refund, @Nullable String dispute, @Nullable Long amount) {
        this(id, type, payment, paymentKey, refund, dispute, amount, null, null, null, null);
    }

    public static Notification succeeded(String id, String payment) {
        return new Notification(id, "payment.succeeded", payment, null, null, null, null);
    }

    public static Notification failed(String id, String payment) {
        return new Notification(id, "payment.failed", payment, null, null, null, null);
    }

    /** The same about one charge, with the total that this has collected. */
    public Notification ofCharge(String chargeId, long captured) {
        return new Notification(id, type, payment, paymentKey, refund, dispute, amount, chargeId, captured,
                amountReinstated, timestamp);
    }

    /** The same with its time at the processor, which tells a dispute that was won late from a contradiction. */
    public Notification at(Instant time) {
        return new Notification(id, type, payment, paymentKey, refund, dispute, amount, charge, amountCaptured,
                amountReinstated, time);
    }
}
