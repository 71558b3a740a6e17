package org.payledger.client.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a hold to pay. The rest is released. */
public record Capture(long amount, long fee, Map<String, String> metadata, @Nullable List<Split> splits,
        @Nullable String reference, @Nullable Boolean keepFee, @Nullable Boolean confirmed) {
    public Capture(long amount, long fee, Map<String, String> metadata, @Nullable List<Split> splits,
            @Nullable String reference) {
        this(amount, fee, metadata, splits, reference, null, null);
    }

    public Capture(long amount, long fee, Map<String, String> metadata) {
        this(amount, fee, metadata, null, null);
    }

    public Capture(long amount, long fee) {
        this(amount, fee, Map.of());
    }

    /** It may name any merchants. */
    public Capture(List<Split> splits) {
        this(Split.amountOf(splits), Split.feeOf(splits), Map.of(), splits, null);
    }

    public Capture withReference(String text) {
        return new Capture(amount, fee, metadata, splits, text, keepFee, confirmed);
    }

    /** See {@link NewPayment#keepingFee}. */
    public Capture keepingFee() {
        return new Capture(amount, fee, metadata, splits, reference, true, confirmed);
    }

    /** See {@link NewPayment#asConfirmed}. */
    public Capture asConfirmed() {
        return new Capture(amount, fee, metadata, splits, reference, keepFee, true);
    }
}
