package org.payledger.client.model;

import java.util.List;
import java.util.Map;

/** Two to 64 legs that post together or not at all. They must sum to zero in each currency. */
public record NewTransaction(List<Entry> legs, Map<String, String> metadata) {
    public NewTransaction(List<Entry> legs) {
        this(legs, Map.of());
    }
}
