package org.payledger.ledger.model;

import org.jspecify.annotations.Nullable;

/**
 * What a payment or a capture may ask for beside its money.
 *
 * @param keepFee whether refunds and disputes return no fee
 * @param confirmed whether a wallet payment is made together with its success
 */
public record PaymentFlags(boolean keepFee, boolean confirmed) {
    /** Null if neither is set, so that the operation keeps the bytes that it always had. */
    public static @Nullable PaymentFlags of(boolean keepFee, boolean confirmed) {
        return keepFee || confirmed ? new PaymentFlags(keepFee, confirmed) : null;
    }
}
