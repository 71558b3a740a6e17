package org.payledger.ledger.shard.payments;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Before cluster version 7, no notice told of a charge's {@linkplain Charge.Release release}. A request for the uncaptured
 * rest of such a charge may be that release, so it is listed until it is reported or the charge is heard of again.
 * So is one whose charge has a release that {@linkplain Release#isMissing no event has described}.
 * An operator who closes that, or one of the {@link OldDoubles}, may have made up for it, and must hear if the ledger does too.
 */
record OldReleases(PaymentRows rows, Cases cases) {
    /** Each fact reads them all. */
    private static final int MOST_PARTS = 100;

    /** Takes note of news of a payment, whose rows have been saved. */
    void follow(Recorded payment, PaymentDraft draft, Binding before, Binding after) {
        judge(payment, draft.state(), before, after, false);
        if (!givesBack(before, after)) return;
        Charge charge = before.charge();
        draft.changedRefunds().map(PaymentPart::id)
                .filter(id -> cases.isClosed(payment, OldDoubles.matterOf(id)) || (charge != null && isPartial(charge)
                        && (cases.isClosed(payment, recorded(id, charge))
                                || cases.isClosed(payment, reported(id, charge)))))
                .forEach(id -> cases.raise(payment, new PaymentCase(Case.Kind.CONTRADICTION, "the refund " + id
                        + " has given money back since its exception was closed; if you had made up for it, undo that")));
    }

    private static boolean givesBack(Binding before, Binding after) {
        return after.totals().deductions().refunded().compareTo(before.totals().deductions().refunded()) < 0;
    }

    /** Once, after the upgrade. Release 0.6.0 also reported a release as a refund if it had been labelled. */
    void review(Recorded payment, PaymentState state, Binding binding) {
        judge(payment, state, binding, binding, true);
    }

    private void judge(Recorded payment, PaymentState state, Binding before, Binding after, boolean isReview) {
        Charge charge = after.release().isMissing() ? after.charge() : before.charge();
        if (charge == null || !isPartial(charge) || state.parts() == 0 || state.parts() > MOST_PARTS) return;
        boolean maySettle = givesBack(before, after) || after.release().isKnown() != before.release().isKnown();
        Release release = after.release();
        if (!isReview && !mayHideRelease(charge) && !maySettle && !release.isMissing()) return;
        Charge now = after.charge();
        boolean unheard = now != null && now.isSameAs(charge) && mayHideRelease(now);
        List<PaymentPart> parts = rows.parts(payment.position());
        Set<String> waiting = PaymentViews.of(after, parts, RuleVersion.V0_5).lines().stream()
                .filter(PaymentView.Line::isWaiting)
                .map(line -> line.fact().id()).collect(Collectors.toSet());
        for (PaymentPart part : parts) {
            if (part instanceof PaymentPart.Refund refund && refund.asked() == charge.amount() - charge.captured()) {
                boolean inDoubt = unheard || (release.isMissing() && Release.mayHaveId(refund.id())
                        && release.proofOf(refund.id()) == null);
                cases.state(payment, recorded(refund.id(), charge), inDoubt && waiting.contains(refund.id()));
            }
            if (part instanceof PaymentPart.Refund refund && refund.noticed() == charge.amount() - charge.captured()) {
                // An event also says that it knows of no release if Stripe could not be asked.
                boolean holds = now != null && now.isSameAs(charge) && isPartial(now) && !after.release().isKnown()
                        && !refund.failed();
                if (isReview || !holds) cases.state(payment, reported(refund.id(), charge), holds);
            }
        }
    }

    private static PaymentCase recorded(String refund, Charge charge) {
        return new PaymentCase(Case.Kind.CONTRADICTION, "the recorded refund " + refund
                + " counts, but may be only the release of what " + charge.describe()
                + " did not capture; have one of that charge's events sent again");
    }

    private static PaymentCase reported(String refund, Charge charge) {
        return new PaymentCase(Case.Kind.CONTRADICTION, "the reported refund " + refund
                + " counts, but may be only a labelled release of what " + charge.describe()
                + " did not capture; look it up at Stripe");
    }

    private static boolean mayHideRelease(Charge charge) {
        return charge.release() == null && isPartial(charge);
    }

    private static boolean isPartial(Charge charge) {
        return charge.captured() > 0 && charge.captured() < charge.amount();
    }
}
