package org.payledger.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Money returned to a payment's customer. */
public record Refund(String id, String payment, long amount, String transaction, Instant created,
        @Nullable String merchant, @Nullable String reference) {}
