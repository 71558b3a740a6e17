package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The correction of a transfer or of a transaction with several legs. Each can be reversed once. */
public record NewReversal(String transaction, Map<String, String> metadata, @Nullable Boolean allowOwed,
        @Nullable String reference) {
    public NewReversal(String transaction, Map<String, String> metadata) {
        this(transaction, metadata, null, null);
    }

    public NewReversal(String transaction) {
        this(transaction, Map.of());
    }

    /** It is then never refused for lack of funds, and what is lacking becomes a debt. */
    public NewReversal allowingOwed() {
        return new NewReversal(transaction, metadata, true, reference);
    }

    public NewReversal withReference(String text) {
        return new NewReversal(transaction, metadata, allowOwed, text);
    }
}
