package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A payment as a caller sees it.
 *
 * @param charge the charge that it is bound to
 * @param lines each refund once and then each dispute, in order of id
 */
public record PaymentView(PaymentTotals totals, @Nullable Charge charge, List<Line> lines) {
    public static final PaymentView NONE = new PaymentView(PaymentTotals.NONE, null, List.of());

    /**
     * A refund or dispute.
     *
     * @param processorId the processor's id, if the refund is listed under another; otherwise empty
     * @param reported false for a refund that a caller asked for, until the processor reports it, and for one that
     *        was made on a charge that has failed, and so counts for nothing
     */
    public record Line(Fact fact, String processorId, boolean reported, long reinstated) {}

    static PaymentView of(Facts facts) {
        return new PaymentView(facts.totals(), null,
                facts.parts().stream().map(part -> new Line(part, "", true, 0)).toList());
    }

    public Facts facts() {
        return new Facts(totals.status(), lines.stream().map(Line::fact).toList());
    }
}
