package org.payledger.client.model;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Money set aside for a payment. It ends exactly once. */
public record Hold(String id, Status status, @Nullable String customer, String merchant, long amount, String currency,
        Map<String, String> metadata, Instant expires, Instant created, @Nullable String payment,
        @Nullable String processor, @Nullable String reference) {
    /** Whether the hold has ended, and how. */
    public enum Status {
        OPEN, CAPTURED, VOIDED, EXPIRED
    }
}
