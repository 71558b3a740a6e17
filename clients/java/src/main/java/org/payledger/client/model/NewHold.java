package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authorisation that sets a customer's money aside.
 *
 * @param expiresIn seconds until it lapses; null for 7 days
 */
public record NewHold(@Nullable String customer, String merchant, long amount, String currency,
        @Nullable Long expiresIn,
        Map<String, String> metadata, @Nullable String processor, @Nullable String reference) {
    public NewHold(String customer, String merchant, long amount, String currency, @Nullable Long expiresIn,
            Map<String, String> metadata) {
        this(customer, merchant, amount, currency, expiresIn, metadata, null, null);
    }

    public NewHold(String customer, String merchant, long amount, String currency) {
        this(customer, merchant, amount, currency, null, Map.of());
    }

    /** A card's authorisation, which sets nothing aside. */
    public static NewHold byCard(String processor, String merchant, long amount, String currency) {
        return new NewHold(null, merchant, amount, currency, null, Map.of(), processor, null);
    }

    public NewHold withCustomer(String id) {
        return new NewHold(id, merchant, amount, currency, expiresIn, metadata, processor, reference);
    }

    public NewHold withReference(String text) {
        return new NewHold(customer, merchant, amount, currency, expiresIn, metadata, processor, text);
    }
}
