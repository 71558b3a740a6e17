package org.payledger.ledger.shard.payments;

import static org.payledger.ledger.shard.journal.PaymentPart.NO_CHARGE;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.tracking.PaymentState.Attempt;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Dispute;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;

/** What a processor has paid out of a payment's failed charges, and not taken back. None of it counts, so each is an exception. */
record Payouts(List<Attempt> attempts, String currency) {
    List<PaymentCase> among(Stream<PaymentPart> parts) {
        return parts.flatMap(part -> switch (part) {
            case Refund refund ->
                of("refund " + refund.id(), refund.failed() ? 0 : refund.noticed(), refund.attempts());
            case Dispute dispute ->
                of("dispute " + dispute.fact().id(), withdrawn(dispute), dispute.attempts());
        }).toList();
    }

    private static long withdrawn(Dispute dispute) {
        return dispute.latest() != null && dispute.latest().movements() == 0 ? 0 : dispute.net();
    }

    private Stream<PaymentCase> of(String part, long amount, List<Integer> under) {
        if (amount == 0
                || under.stream().anyMatch(index -> index == NO_CHARGE || !PaymentDraft.cancels(attempts.get(index))))
            return Stream.empty();
        return under.stream().map(index -> attempts.get(index).charge().id()).min(Comparator.naturalOrder())
                .map(charge -> new PaymentCase(Case.Kind.EXCESS, "the charge " + charge
                        + " has failed, but has paid out " + amount + " " + currency + " for the " + part))
                .stream();
    }
}
