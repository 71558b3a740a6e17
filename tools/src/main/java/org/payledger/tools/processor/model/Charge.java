package org.payledger.tools.processor.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to collect money for a payment, which it names by idempotency key, by id or by both.
 *
 * @param payment the ledger's id; notifications use it when it is known, and the key otherwise
 */
public record Charge(@JsonProperty("payment_key") @Nullable String key, @Nullable String payment, long amount,
        String currency) {
    public Charge {
        if (key == null && payment == null) throw new IllegalArgumentException("give payment or payment_key");
        if (amount < 1 || amount >= 1L << 53) throw new IllegalArgumentException("amount must be 1 to 2^53-1");
    }

    /** What decides the charge's fate. The key comes first, so that a fate is known before the payment is made. */
    public String reference() {
        return key != null ? key : Objects.requireNonNull(payment);
    }
}
