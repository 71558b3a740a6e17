package org.payledger.ledger.shard;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.PaymentState;
import org.payledger.ledger.model.PaymentState.Attempt;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.PaymentView;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.PaymentPart.Refund;
import org.payledger.ledger.store.Store;

/**
 * Under version 4, a recorded refund of a charge that failed counted again under the next. Whether that is wrong cannot be
 * told from what release 0.4.0 said: it called a refund failed that had been paid out, and was silent about most
 * releases. So such a request is listed for as long as it counts, until an event of the failed charge decides.
 */
record OldRequests(Store store, PaymentRows rows, Anomalies anomalies) {
    static boolean mayBeIn(PaymentState state) {
        return state.requests() > 0 && state.attempts().stream().anyMatch(PaymentDraft::cancels);
    }

    /** Takes note of news of a payment, whose rows have been saved. */
    void follow(Recorded payment, PaymentState state, Binding binding) {
        if (!mayBeIn(state) || !Backfill.covers(store, payment.position())) return;
        List<PaymentPart> parts = rows.parts(payment.position());
        List<Refund> refunds = parts.stream().filter(Refund.class::isInstance).map(Refund.class::cast).toList();
        Set<Long> undecided = undecidedAmounts(payment, state.attempts(), refunds);
        Set<String> waiting = PaymentViews.of(binding, parts).lines().stream().filter(PaymentView.Line::isWaiting)
                .map(line -> line.fact().id()).collect(Collectors.toSet());
        for (Refund refund : refunds) {
            if (refund.asked() == 0) continue;
            anomalies.state(payment, new Matter(Anomaly.Kind.CONTRADICTION, "the recorded refund " + refund.id()
                    + " counts, but may have failed with an earlier charge or only released it;"
                    + " it is right if the processor paid it out"),
                    binding.charge() != null && waiting.contains(refund.id()) && undecided.contains(refund.asked())
                            && refund.attempts().stream().noneMatch(binding::counts));
        }
    }

    /** Those of the refunds of failed charges that version 5 has not ended, and the whole if a charge was only authorised. */
    private static Set<Long> undecidedAmounts(Recorded payment, List<Attempt> attempts, List<Refund> refunds) {
        Set<Long> amounts = new HashSet<>();
        for (Refund refund : refunds) {
            if (!refund.tries().cancelled() && refund.attempts().stream()
                    .anyMatch(index -> index != Binding.NO_CHARGE && PaymentDraft.cancels(attempts.get(index)))) {
                amounts.add(refund.fact().amount());
            }
        }
        if (attempts.stream().anyMatch(attempt -> PaymentDraft.cancels(attempt) && !attempt.processing()
                && attempt.charge().captured() == 0)) {
            amounts.add(PaymentTerms.of(payment).amount());
        }
        return amounts;
    }
}
