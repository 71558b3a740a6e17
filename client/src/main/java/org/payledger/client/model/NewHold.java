package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authorisation that sets a customer's money aside.
 *
 * @param expiresIn seconds until it lapses; null for 7 days
 */
public record NewHold(String customer, String merchant, long amount, String currency, @Nullable Long expiresIn,
        Map<String, String> metadata) {
    public NewHold(String customer, String merchant, long amount, String currency) {
        this(customer, merchant, amount, currency, null, Map.of());
    }
}
