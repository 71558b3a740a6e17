package org.payledger.client.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A payment to make. The customer or the card pays {@code amount}, and the merchant gets {@code amount - fee}.
 *
 * @param processor present for a card payment, which needs no customer
 * @param splits in place of {@code merchant} and {@code fee}
 */
public record NewPayment(@Nullable String customer, @Nullable String merchant, long amount, long fee, String currency,
        Map<String, String> metadata, @Nullable String processor, @Nullable List<Split> splits,
        @Nullable String reference, @Nullable Boolean keepFee, @Nullable Boolean confirmed) {
    public NewPayment(@Nullable String customer, @Nullable String merchant, long amount, long fee, String currency,
            Map<String, String> metadata, @Nullable String processor, @Nullable List<Split> splits,
            @Nullable String reference) {
        this(customer, merchant, amount, fee, currency, metadata, processor, splits, reference, null, null);
    }

    public NewPayment(String customer, String merchant, long amount, long fee, String currency,
            Map<String, String> metadata) {
        this(customer, merchant, amount, fee, currency, metadata, null, null, null);
    }

    public NewPayment(String customer, String merchant, long amount, long fee, String currency) {
        this(customer, merchant, amount, fee, currency, Map.of());
    }

    /** Its money is pending until the processor confirms it. */
    public static NewPayment byCard(String processor, String merchant, long amount, long fee, String currency) {
        return new NewPayment(null, merchant, amount, fee, currency, Map.of(), processor, null, null);
    }

    public static NewPayment byCard(String processor, List<Split> splits, String currency) {
        return new NewPayment(null, null, Split.amountOf(splits), Split.feeOf(splits), currency, Map.of(), processor,
                splits, null);
    }

    public static NewPayment fromFunds(String customer, List<Split> splits, String currency) {
        return new NewPayment(customer, null, Split.amountOf(splits), Split.feeOf(splits), currency, Map.of(), null,
                splits, null);
    }

    /** A card payment is listed under its customer, whose balance does not move. */
    public NewPayment withCustomer(String id) {
        return new NewPayment(id, merchant, amount, fee, currency, metadata, processor, splits, reference, keepFee,
                confirmed);
    }

    public NewPayment withMetadata(Map<String, String> fields) {
        return new NewPayment(customer, merchant, amount, fee, currency, fields, processor, splits, reference, keepFee,
                confirmed);
    }

    public NewPayment withReference(String text) {
        return new NewPayment(customer, merchant, amount, fee, currency, metadata, processor, splits, text, keepFee,
                confirmed);
    }

    /** Refunds and disputes then return no fee. */
    public NewPayment keepingFee() {
        return new NewPayment(customer, merchant, amount, fee, currency, metadata, processor, splits, reference, true,
                confirmed);
    }

    /** A wallet payment then succeeds at once, and waits for no notification. */
    public NewPayment asConfirmed() {
        return new NewPayment(customer, merchant, amount, fee, currency, metadata, processor, splits, reference,
                keepFee, true);
    }
}
