package org.payledger.ledger.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Pairs a payment's refunds whose ids the ledger made up with the processor's notices of them, which bear other ids.
 * A later notice of the same amount stands in for such a refund, until one comes under the made-up id itself. The
 * processor reports every refund, so the total ends right even if two of one amount are paired crosswise, and it does not
 * depend on the order of the notices.
 *
 * @param arrivals each such refund, and each refund that was first noticed after one of them
 */
public record Pairing(List<Arrival> arrivals) {
    public static final Pairing NONE = new Pairing(List.of());

    public record Arrival(String refund, boolean requested) {}

    public Pairing request(String madeUpId) {
        return with(new Arrival(madeUpId, true));
    }

    /** @param before everything that was reported before this fact */
    public Pairing notice(Fact fact, Facts before) {
        if (arrivals.isEmpty() || !fact.type().isRefund()) return this;
        if (before.partOf(fact) == null) return with(new Arrival(fact.id(), false));
        return new Pairing(arrivals.stream().filter(arrival -> !arrival.equals(new Arrival(fact.id(), true)))
                .dropWhile(arrival -> !arrival.requested).toList());
    }

    /** Leaves out each refund that a notice stands in for. */
    public Facts resolve(Facts reported) {
        if (arrivals.isEmpty()) return reported;
        List<Fact> waiting = new ArrayList<>();
        Set<Fact> paired = new HashSet<>();
        for (Arrival arrival : arrivals) {
            Fact refund = Objects
                    .requireNonNull(reported.partOf(new Fact(Fact.Type.REFUND_SUCCEEDED, arrival.refund, 1)));
            if (arrival.requested) {
                waiting.add(refund);
            } else {
                waiting.stream().filter(request -> request.amount() == refund.amount()).findFirst()
                        .ifPresent(request -> {
                            waiting.remove(request);
                            paired.add(request);
                        });
            }
        }
        return new Facts(reported.status(), reported.parts().stream().filter(part -> !paired.contains(part)).toList());
    }

    private Pairing with(Arrival arrival) {
        List<Arrival> more = new ArrayList<>(arrivals);
        more.add(arrival);
        return new Pairing(List.copyOf(more));
    }
}
