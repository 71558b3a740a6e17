package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund that the merchant starts.
 *
 * @param refund the processor's id for it, so that the processor's later notice moves nothing; null to generate one
 */
public record NewRefund(String payment, long amount, @Nullable String refund, Map<String, String> metadata) {
    public NewRefund(String payment, long amount) {
        this(payment, amount, null, Map.of());
    }
}
