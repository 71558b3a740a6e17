package org.payledger.client.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Two to 64 legs that post together or not at all. They must sum to zero in each currency. */
public record NewTransaction(List<Entry> legs, Map<String, String> metadata, @Nullable String reference) {
    public NewTransaction(List<Entry> legs, Map<String, String> metadata) {
        this(legs, metadata, null);
    }

    public NewTransaction(List<Entry> legs) {
        this(legs, Map.of());
    }

    public NewTransaction withReference(String text) {
        return new NewTransaction(legs, metadata, text);
    }
}
