package org.payledger.ledger.model.tracking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.Notice;

/**
 * The running totals of a payment's facts. Its size does not depend on how many refunds and disputes there are.
 *
 * @param confirmed whether a notice with no charge has reported a success, a refund or a dispute
 * @param failed whether a notice with no charge has reported a failure
 * @param deductions what counts while no charge is bound
 * @param attempts in order of arrival, which a refund or dispute names its charge by
 * @param parts how many refunds and disputes are stored
 * @param requests how many refunds callers have asked for
 * @param failedRefunds how many refunds have been reported as failed under cluster version 5, or null if none has
 */
public record PaymentState(boolean confirmed, boolean failed, Deductions deductions, List<Attempt> attempts, int parts,
        int requests, int disputes, @Since(5) @Nullable Integer failedRefunds) {
    public static final PaymentState NONE = new PaymentState(false, false, Deductions.NONE, List.of(), 0, 0, 0, null);
    public static final PaymentState FAILED = new PaymentState(false, true, Deductions.NONE, List.of(), 0, 0, 0, null);
    public static final PaymentState CONFIRMED = new PaymentState(true, false, Deductions.NONE, List.of(), 0, 0, 0,
            null);

    /**
     * A charge that names the payment, and what has been reported of it.
     *
     * @param deductions what counts while this charge is bound, so that binding another needs no recount
     * @param dates null if no success or failure gave a time
     */
    public record Attempt(Charge charge, boolean processing, boolean collected, boolean failed, Deductions deductions,
            @Since(7) @Nullable Dates dates, @Since(9) @Nullable Gap gap) {
        public Attempt with(Deductions next) {
            return new Attempt(charge, processing, collected, failed, next, dates, gap);
        }

        /** Whether nothing has told of it but the loss of a {@link Notice.Claim}. */
        public boolean isOnlyClaimed() {
            return charge.isBare() && !processing && !collected && !failed;
        }

        public Attempt with(Gap next) {
            return new Attempt(charge, processing, collected, failed, deductions, dates, next);
        }

        public Attempt dated(Dates more) {
            return new Attempt(charge, processing, collected, failed, deductions, dates == null
                    ? more
                    : new Dates(Math.max(dates.success, more.success), Math.max(dates.failure, more.failure)), gap);
        }
    }

    /** @param left how much of the latest notice of a charge's unlisted refunds no refund explains */
    public record Gap(Notice.Unlisted latest, long left) {}

    /** The latest times that the processor gave a charge's success and its failure, or 0. */
    public record Dates(long success, long failure) {
        public boolean succeededAfterFailing() {
            return failure > 0 && success > failure;
        }
    }
}
