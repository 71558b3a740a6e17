package org.payledger.ledger.shard;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.PaymentState;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentView;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.store.Store;

/**
 * Release 0.4.0 could not tell the ledger that a recorded refund had only released an authorisation. Such a request takes the
 * next charge's money, and looks like a refund of that charge, so it is listed for as long as it counts without that charge's notice.
 */
record OldReleases(Store store, PaymentRows rows, Anomalies anomalies) {
    /** Whether a payment has a request, and a charge that failed with no sign that it was more than authorised. */
    static boolean mayBeIn(PaymentState state) {
        return state.requests() > 0 && state.attempts().stream().anyMatch(
                attempt -> Binding.hasEnded(attempt) && !attempt.processing() && attempt.charge().captured() == 0);
    }

    /** Takes note of news of a payment, whose rows have been saved. */
    void follow(Recorded payment, PaymentState state, Binding binding) {
        if (state.requests() == 0 || state.attempts().stream().noneMatch(Binding::hasEnded)
                || !Backfill.covers(store, payment.position())) {
            return;
        }
        long amount = PaymentTerms.of(payment).amount();
        List<PaymentPart> parts = rows.parts(payment.position());
        Set<String> waiting = PaymentViews.of(binding, parts).lines().stream().filter(PaymentView.Line::isWaiting)
                .map(line -> line.fact().id()).collect(Collectors.toSet());
        for (PaymentPart part : parts) {
            if (!(part instanceof PaymentPart.Refund refund) || refund.asked() != amount) continue;
            anomalies.state(payment, new Matter(Anomaly.Kind.CONTRADICTION, "the recorded refund " + refund.id()
                    + " still counts, but may only have released an earlier charge"),
                    mayBeIn(state) && binding.charge() != null && waiting.contains(refund.id())
                            && refund.attempts().stream().noneMatch(binding::counts));
        }
    }
}
