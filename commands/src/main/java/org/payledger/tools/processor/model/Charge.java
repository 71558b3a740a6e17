package org.payledger.tools.processor.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Currency;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request to collect money for a payment, which it names by idempotency key, by id or by both.
 *
 * @param payment the ledger's id; notifications use it when it is known, and the key otherwise
 */
public record Charge(@JsonProperty("payment_key") @Nullable String key, @Nullable String payment, long amount,
        String currency) {
    private static final Set<String> CURRENCIES = Currency.getAvailableCurrencies().stream()
            .map(Currency::getCurrencyCode).collect(Collectors.toSet());

    public Charge {
        if (key == null && payment == null) throw new IllegalArgumentException("give payment or payment_key");
        if (amount < 1 || amount >= 1L << 53) throw new IllegalArgumentException("amount must be 1 to 2^53-1");
        if (!CURRENCIES.contains(currency)) throw new IllegalArgumentException("currency must be an ISO 4217 code");
        if (!isName(key) || !isName(payment)) {
            throw new IllegalArgumentException("payment and payment_key have 1 to 255 characters");
        }
    }

    private static boolean isName(@Nullable String text) {
        return text == null || (!text.isEmpty() && text.length() <= 255);
    }

    /** What decides the charge's fate. The key comes first, so that a fate is known before the payment is made. */
    public String reference() {
        return key != null ? key : Objects.requireNonNull(payment);
    }
}
