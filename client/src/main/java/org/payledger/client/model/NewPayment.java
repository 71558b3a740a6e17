package org.payledger.client.model;

import java.util.Map;

/** A payment to make. The customer pays {@code amount}, and the merchant gets {@code amount - fee}. */
public record NewPayment(String customer, String merchant, long amount, long fee, String currency,
        Map<String, String> metadata) {
    public NewPayment(String customer, String merchant, long amount, long fee, String currency) {
        this(customer, merchant, amount, fee, currency, Map.of());
    }
}
