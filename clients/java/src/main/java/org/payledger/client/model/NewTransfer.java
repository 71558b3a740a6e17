package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A transfer to make. A top-up is from {@code funding:USD}, and a payout is to it. */
public record NewTransfer(String from, String to, long amount, String currency, Map<String, String> metadata,
        @Nullable Boolean allowOwed, @Nullable Boolean upTo, @Nullable String reference, @Nullable Long exactly) {
    public NewTransfer(String from, String to, long amount, String currency, Map<String, String> metadata) {
        this(from, to, amount, currency, metadata, null, null, null, null);
    }

    public NewTransfer(String from, String to, long amount, String currency) {
        this(from, to, amount, currency, Map.of());
    }

    /** It is then never refused for lack of funds, and what is lacking becomes a debt. */
    public NewTransfer allowingOwed() {
        return new NewTransfer(from, to, amount, currency, metadata, true, upTo, reference, exactly);
    }

    /** It then moves the lesser of its amount and what is available. */
    public NewTransfer asMuchAsAvailable() {
        return new NewTransfer(from, to, amount, currency, metadata, allowOwed, true, reference, exactly);
    }

    /**
     * For sending a transfer {@link #asMuchAsAvailable} again under its key, after a restore or a forced quorum. It then has
     * the amount of its first answer or is refused, whether or not it was lost.
     */
    public NewTransfer movingExactly(long acknowledged) {
        return new NewTransfer(from, to, amount, currency, metadata, allowOwed, upTo, reference, acknowledged);
    }

    public NewTransfer withReference(String text) {
        return new NewTransfer(from, to, amount, currency, metadata, allowOwed, upTo, text, exactly);
    }
}
