package org.payledger.client.model;

import java.util.Map;

/** The correction of a transfer or of a transaction with several legs. Each can be reversed once. */
public record NewReversal(String transaction, Map<String, String> metadata) {
    public NewReversal(String transaction) {
        this(transaction, Map.of());
    }
}
