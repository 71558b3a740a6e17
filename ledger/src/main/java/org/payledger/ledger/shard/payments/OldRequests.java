package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.PaymentState.Attempt;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;

/**
 * Under version 4, a recorded refund of a charge that failed counted again under the next. Whether that is wrong cannot be
 * told from what release 0.4.0 said: it called a refund failed that had been paid out, and was silent about most
 * releases. So such a request is listed for as long as it counts, until an event of the failed charge decides. So is
 * any other refund that such a charge may have paid out.
 */
record OldRequests(Store store, PaymentRows rows, Cases cases) {
    static boolean mayBeIn(PaymentState state) {
        return state.parts() > 0 && PaymentDraft.anyCancels(state.attempts());
    }

    boolean isOld(Recorded payment) {
        return Backfill.covers(store, payment.position());
    }

    /** Whether each piece of news of a payment takes all its parts. */
    boolean watches(Recorded payment, PaymentState state) {
        return mayBeIn(state) && isOld(payment);
    }

    /** Takes note of news of a payment, whose rows have been saved. */
    void follow(Recorded payment, PaymentState state, Binding binding) {
        if (!watches(payment, state)) return;
        List<PaymentPart> parts = rows.parts(payment.position());
        List<Refund> refunds = parts.stream().filter(Refund.class::isInstance).map(Refund.class::cast).toList();
        Set<Long> undecided = undecidedAmounts(payment, state.attempts(), refunds);
        Set<String> waiting = PaymentViews.of(binding, parts, RuleVersion.V0_5).lines().stream()
                .filter(PaymentView.Line::isWaiting)
                .map(line -> line.fact().id()).collect(Collectors.toSet());
        Set<String> named = new HashSet<>();
        List<Long> unnamed = new ArrayList<>();
        for (Refund refund : refunds) {
            if (refund.asked() == 0) continue;
            boolean doubtful = binding.charge() != null && waiting.contains(refund.id())
                    && undecided.contains(refund.asked()) && refund.attempts().stream().noneMatch(binding::counts);
            if (doubtful && refund.isReported()) named.add(refund.id());
            else if (doubtful && refund.request() == PaymentPart.Request.MADE_UP) unnamed.add(refund.asked());
            cases.state(payment, new PaymentCase(Case.Kind.CONTRADICTION, "the recorded refund " + refund.id()
                    + " counts, but may have failed with an earlier charge or only released it;"
                    + " it is right if the processor paid it out"), doubtful);
        }
        for (Refund refund : refunds) {
            if (refund.noticed() == 0 || failedCharges(refund, state.attempts()).noneMatch(OldRequests::heldMoney))
                continue;
            cases.state(payment, new PaymentCase(Case.Kind.CONTRADICTION, "the refund " + refund.id()
                    + " of a charge that failed counts for nothing; that is right unless the processor paid it out"),
                    !refund.tries().cancelled() && !named.contains(refund.id()) && !named.contains(refund.alias().id())
                            && !(refund.asked() == 0 && unnamed.remove(Long.valueOf(refund.noticed()))));
        }
    }

    private static Stream<Attempt> failedCharges(Refund refund, List<Attempt> attempts) {
        return refund.attempts().stream().filter(index -> index != PaymentPart.NO_CHARGE).map(attempts::get)
                .filter(PaymentDraft::cancels);
    }

    private static boolean heldMoney(Attempt attempt) {
        return attempt.processing() || attempt.charge().captured() > 0;
    }

    /** Those of the refunds of failed charges that version 5 has not ended, and the whole if a charge was only authorised. */
    private static Set<Long> undecidedAmounts(Recorded payment, List<Attempt> attempts, List<Refund> refunds) {
        Set<Long> amounts = new HashSet<>();
        for (Refund refund : refunds) {
            if (!refund.tries().cancelled() && failedCharges(refund, attempts).findAny().isPresent()) {
                amounts.add(refund.fact().amount());
            }
        }
        if (attempts.stream().anyMatch(attempt -> PaymentDraft.cancels(attempt) && !heldMoney(attempt))) {
            amounts.add(PaymentTerms.of(payment).amount());
        }
        return amounts;
    }
}
