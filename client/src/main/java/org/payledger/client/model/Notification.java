package org.payledger.client.model;

import org.jspecify.annotations.Nullable;

/** A processor's fact about a payment, which it names by id ({@code payment}) or by key ({@code paymentKey}). */
public record Notification(String id, String type, @Nullable String payment, @Nullable String paymentKey,
        @Nullable String refund, @Nullable String dispute, @Nullable Long amount) {
    public static Notification succeeded(String id, String payment) {
        return new Notification(id, "payment.succeeded", payment, null, null, null, null);
    }

    public static Notification failed(String id, String payment) {
        return new Notification(id, "payment.failed", payment, null, null, null, null);
    }
}
