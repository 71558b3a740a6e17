package org.payledger.client.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A refund that the merchant starts.
 *
 * @param refund the processor's id for it; with null, a later notice of the same amount is taken to be this refund's,
 *        and the request is refused as {@code refund_exists} if such a notice has come already
 */
public record NewRefund(String payment, long amount, @Nullable String refund, Map<String, String> metadata,
        @Nullable String merchant, @Nullable Boolean allowOwed, @Nullable String reference) {
    public NewRefund(String payment, long amount, @Nullable String refund, Map<String, String> metadata) {
        this(payment, amount, refund, metadata, null, null, null);
    }

    public NewRefund(String payment, long amount) {
        this(payment, amount, null, Map.of());
    }

    /** Refunds one merchant's split alone, which needs an id for the refund. */
    public NewRefund ofSplit(String seller, String id) {
        return new NewRefund(payment, amount, id, metadata, seller, allowOwed, reference);
    }

    /** It is then never refused for lack of funds, and what is lacking becomes a debt. */
    public NewRefund allowingOwed() {
        return new NewRefund(payment, amount, refund, metadata, merchant, true, reference);
    }

    public NewRefund withReference(String text) {
        return new NewRefund(payment, amount, refund, metadata, merchant, allowOwed, text);
    }
}
