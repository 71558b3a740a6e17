package org.payledger.ledger.model.tracking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.PaymentTotals;

/**
 * A payment as a caller sees it.
 *
 * @param charge the charge that it is bound to
 * @param lines each refund once and then each dispute, in order of id
 * @param debits the ids of its slow charges, such as bank debits, however they have ended. It is null if there are none
 */
public record PaymentView(PaymentTotals totals, @Nullable Charge charge, List<Line> lines,
        @Since(9) @Nullable List<String> debits) {
    public static final PaymentView NONE = new PaymentView(PaymentTotals.NONE, null, List.of(), null);
    public static final PaymentView SUCCEEDED = of(Facts.SUCCEEDED);

    /**
     * A refund or dispute.
     *
     * @param processorId the processor's id, if the refund is listed under another; otherwise empty
     * @param reported false for a refund that a caller asked for, until the processor reports it, and for one that
     *        was made on a charge that has failed, and so counts for nothing
     * @param ended present for the latter
     * @param presumed present if a request with no id is taken for this refund only because their amounts are equal
     * @param split the one that a refund was asked of, if the payment has several
     * @param withdrawn what a dispute that counts as won has taken since, if anything
     */
    public record Line(Fact fact, String processorId, boolean reported, long reinstated,
            @Since(5) @Nullable Ended ended, @Since(6) @Nullable Presumed presumed, @Since(6) @Nullable Integer split,
            @Since(6) @Nullable Long withdrawn) {
        public enum Ended {
            WITH_ITS_CHARGE
        }

        public enum Presumed {
            BY_AMOUNT
        }

        public Line(Fact fact, String processorId, boolean reported, long reinstated) {
            this(fact, processorId, reported, reinstated, null, null, null, null);
        }

        public Line asPresumed() {
            return new Line(fact, processorId, reported, reinstated, ended, Presumed.BY_AMOUNT, split, withdrawn);
        }

        public Line of(@Nullable Integer named) {
            return new Line(fact, processorId, reported, reinstated, ended, presumed, named, withdrawn);
        }

        public Line withdrawing(long amount) {
            return amount == 0
                    ? this
                    : new Line(fact, processorId, reported, reinstated, ended, presumed, split, amount);
        }

        /** The id that it was reported under, if it has been. */
        public String idAtProcessor() {
            return processorId.isEmpty() ? fact.id() : processorId;
        }

        /** Whether it is a refund that counts by the caller's word alone. */
        public boolean isWaiting() {
            return !reported && ended == null && fact.type() == Fact.Type.REFUND_SUCCEEDED;
        }
    }

    static PaymentView of(Facts facts) {
        return new PaymentView(facts.totals(), null,
                facts.parts().stream().map(part -> new Line(part, "", true, 0)).toList(), null);
    }

    /** Whether a charge is the one that it is bound to, or one of its {@link #debits}. */
    public boolean hasCharge(String id) {
        return (charge != null && charge.id().equals(id)) || (debits != null && debits.contains(id));
    }

    public Facts facts() {
        return new Facts(totals.status(), lines.stream().map(Line::fact).toList());
    }
}
