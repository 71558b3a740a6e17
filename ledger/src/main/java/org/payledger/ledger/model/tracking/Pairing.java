package org.payledger.ledger.model.tracking;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;

/**
 * How releases up to 0.3.0 paired a payment's refunds whose ids the ledger made up with the processor's notices of them.
 * A later notice of the same amount stands in for such a refund, until one comes under the made-up id itself.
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
        Map<String, String> pairs = pairs(reported);
        return new Facts(reported.status(), reported.parts().stream()
                .filter(part -> !(part.type().isRefund() && pairs.containsKey(part.id()))).toList());
    }

    /** The id of the notice that stands in for each made-up id. */
    public Map<String, String> pairs(Facts reported) {
        Map<Long, Deque<String>> waiting = new HashMap<>();
        Map<String, String> pairs = new HashMap<>();
        for (Arrival arrival : arrivals) {
            Fact refund = Objects
                    .requireNonNull(reported.partOf(new Fact(Fact.Type.REFUND_SUCCEEDED, arrival.refund, 1)));
            Deque<String> requests = waiting.computeIfAbsent(refund.amount(), _ -> new ArrayDeque<>(1));
            if (arrival.requested) {
                requests.add(arrival.refund);
            } else if (!requests.isEmpty()) {
                pairs.put(requests.remove(), arrival.refund);
            }
        }
        return pairs;
    }

    private Pairing with(Arrival arrival) {
        List<Arrival> more = new ArrayList<>(arrivals);
        more.add(arrival);
        return new Pairing(List.copyOf(more));
    }
}
