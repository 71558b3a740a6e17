package org.payledger.client.model;

import java.util.Map;

/** A transfer to make. A top-up is from {@code funding:USD}, and a payout is to it. */
public record NewTransfer(String from, String to, long amount, String currency, Map<String, String> metadata) {
    public NewTransfer(String from, String to, long amount, String currency) {
        this(from, to, amount, currency, Map.of());
    }
}
