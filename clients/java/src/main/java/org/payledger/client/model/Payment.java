package org.payledger.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A payment with all that the processor has said about it.
 *
 * @param customer null if a card payment names none
 * @param merchant null if it has splits
 * @param charge the processor's charge that it is bound to, if any
 * @param processorAccount the connected account that made that charge
 * @param amountCaptured what that charge has collected, if the processor has said
 * @param entries its current net for each account
 * @param keepFee like {@code confirmed}, true if the payment was made with it, and otherwise null
 */
public record Payment(String id, Status status, @Nullable String customer, @Nullable String merchant, long amount,
        long fee,
        String currency, Map<String, String> metadata, Instant created, long amountRefunded, long amountDisputed,
        @Nullable String charge, @Nullable String processorAccount, @Nullable Long amountCaptured,
        List<Adjustment> refunds, List<Adjustment> disputes, List<Net> entries, @Nullable String processor,
        @Nullable List<Split> splits, @Nullable String reference, @Nullable Boolean keepFee,
        @Nullable Boolean confirmed) {
    /** A status only moves to the right, unless a charge that had succeeded bounces. */
    public enum Status {
        PENDING, FAILED, SUCCEEDED
    }

    /**
     * A refund or a dispute.
     *
     * @param merchant the split that a refund was asked of, if the payment has several
     * @param processorId the processor's id of a refund that is listed under another
     * @param amountReinstated what the processor has given back of a dispute, if anything
     * @param reported false for a refund that the processor has yet to report, and otherwise null
     * @param presumed true if a request with no id is taken for this refund only because their amounts are equal, and
     *        otherwise null
     * @param amountWithdrawn what the processor has taken for a won dispute since its win, if anything
     */
    public record Adjustment(String id, long amount, String status, @Nullable String processorId,
            @Nullable Long amountReinstated, @Nullable Boolean reported, @Nullable Boolean presumed,
            @Nullable String merchant, @Nullable Long amountWithdrawn) {}
}
