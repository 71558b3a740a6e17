package org.payledger.ledger.shard.payments;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.PaymentPart;
import org.payledger.ledger.shard.journal.PaymentPart.Refund;

/**
 * Before cluster version 7, a refund that was recorded under both its label and the processor's id counted twice. Its
 * operator may have made up for that, so it is only listed. The refund's next notice puts it right.
 */
final class OldDoubles {
    private OldDoubles() {}

    static Stream<PaymentCase> among(List<PaymentPart> parts, Binding binding) {
        Map<String, Refund> refunds = new TreeMap<>();
        for (PaymentPart part : parts) {
            if (part instanceof Refund refund) refunds.put(refund.id(), refund);
        }
        // That version kept one label of a refund, which may be one that was replaced within its second.
        Set<String> kept = refunds.values().stream().map(refund -> refund.alias().id()).collect(Collectors.toSet());
        List<Refund> lost = refunds.values().stream()
                .filter(label -> label.asked() > 0 && label.cited() > 0 && !kept.contains(label.id())).toList();
        return refunds.values().stream()
                .filter(refund -> refund.asked() > 0 && refund.attempts().stream().anyMatch(binding::counts))
                .filter(refund -> Stream.concat(Stream.ofNullable(refunds.get(refund.alias().id())), lost.stream())
                        .anyMatch(
                                label -> label.asked() == refund.asked() && RefundLabels.areOfOneSeller(refund, label)))
                .flatMap(refund -> matterOf(refund).stream());
    }

    /** What may be listed of a refund, for as long as version 7 has not matched it with its requests. */
    static Optional<PaymentCase> matterOf(Refund refund) {
        if (refund.storedLabels() != null || refund.asked() == 0 || refund.alias().id().isEmpty())
            return Optional.empty();
        return Optional.of(matterOf(refund.id()));
    }

    static PaymentCase matterOf(String refund) {
        return new PaymentCase(Case.Kind.CONTRADICTION, "the refund " + refund + " was also recorded under its label,"
                + " which counts by itself; have one of its charge's events sent again");
    }
}
