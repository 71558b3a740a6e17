package org.payledger.tools.chaos.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Part;
import org.payledger.tools.chaos.history.Views.Payment;

/** The model of what is known about one payment: each part only rises, and the money is a function of the parts. */
final class PaymentState {
    private static final List<String> PAYMENT_ORDER = List.of("pending", "failed", "succeeded");
    private static final List<String> REFUND_ORDER = List.of("succeeded", "failed");
    private static final List<String> DISPUTE_ORDER = List.of("open", "lost", "won");

    private String status = "pending";
    private long uncaptured;
    private final Map<String, Part> refunds = new HashMap<>();
    private final Map<String, Part> disputes = new HashMap<>();
    /** The merchant that each refund names, if any. */
    private final Map<String, String> named = new HashMap<>();

    static PaymentState of(Payment shown, RefundNames names) {
        var state = new PaymentState();
        state.status = shown.status();
        for (Part part : shown.refunds()) {
            String name = names.of(shown.id(), part.id());
            state.refunds.put(name, new Part(name, part.amount(), part.status()));
            if (part.merchant() != null) state.named.put(name, part.merchant());
        }
        shown.disputes().forEach(part -> state.disputes.put(part.id(), part));
        return state;
    }

    void join(Fact fact) {
        String outcome = fact.type().substring(fact.type().indexOf('.') + 1).replace("opened", "open")
                .replace("requested", "succeeded");
        if (fact.refund() != null) {
            if (fact.merchant() != null) named.put(fact.refund(), fact.merchant());
            refunds.merge(fact.refund(), new Part(fact.refund(), fact.amount(), outcome),
                    (a, b) -> higher(REFUND_ORDER, a, b));
        } else if (fact.dispute() != null) {
            disputes.merge(fact.dispute(), new Part(fact.dispute(), fact.amount(), outcome),
                    (a, b) -> higher(DISPUTE_ORDER, a, b));
        }
        if (fact.equals(Fact.FAILED)) status = higher(PAYMENT_ORDER, status, "failed");
        if (fact.confirms()) status = "succeeded";
    }

    /** Whether this state is the other, or lies beyond it. */
    boolean covers(PaymentState other) {
        return higher(PAYMENT_ORDER, status, other.status).equals(status)
                && covers(REFUND_ORDER, refunds, other.refunds) && covers(DISPUTE_ORDER, disputes, other.disputes);
    }

    /** Whether no dispute that both list is in an earlier state here. With charges, amounts and the list itself may change. */
    boolean reopensNothingOf(PaymentState other) {
        return disputes.values().stream().allMatch(part -> part.status().equals(
                higher(DISPUTE_ORDER, part.status(), other.disputes.getOrDefault(part.id(), part).status())));
    }

    /** What each refund and dispute takes, by its id, if anything. */
    Map<String, Long> taken() {
        return Stream.concat(refunds.values().stream(), disputes.values().stream())
                .filter(part -> part.amount() > 0 && !List.of("failed", "won").contains(part.status()))
                .collect(Collectors.toMap(Part::id, Part::amount));
    }

    long refunded(Terms terms) {
        return Math.min(terms.amount(), sum(refunds, "succeeded"));
    }

    long disputed(Terms terms) {
        return Math.min(terms.amount(), sum(disputes, "open") + sum(disputes, "lost"));
    }

    void leaveUncaptured(long amount) {
        uncaptured = amount;
    }

    boolean hasRefund(@Nullable String id) {
        return refunds.containsKey(id);
    }

    String status() {
        return status;
    }

    /** The exception for what refunds and disputes ask beyond the captured amount, if they do. */
    List<Listed.Matter> excess(Terms terms) {
        long excess = beyond(terms);
        return excess <= 0 || status.equals("failed") ? List.of() : List.of(Listed.Matter.of("excess", "by " + excess));
    }

    /** How much that is. It is negative while there is room. */
    long beyond(Terms terms) {
        return uncaptured + sum(refunds, "succeeded") + sum(disputes, "open") + sum(disputes, "lost") - terms.amount();
    }

    /** What the merchant can still give back. */
    long refundable(Terms terms) {
        return terms.amount() - returned(terms) - held(terms);
    }

    Amounts money(Terms terms) {
        long returned = returned(terms);
        long held = held(terms);
        return shares(terms).add(terms.payer(), returned - terms.amount()).add("disputes:" + terms.currency(), held);
    }

    /** What gives no spending rights yet. */
    Amounts pending(Terms terms) {
        return terms.processor() != null && status.equals("pending") ? shares(terms) : new Amounts();
    }

    private Amounts shares(Terms terms) {
        long[] undone = undone(terms);
        boolean keepsFee = terms.flags().keepFee() && (terms.processor() == null || !status.equals("pending"));
        long[] freeOfFee = keepsFee ? uncollected().undone(terms) : undone;
        var shares = new Amounts();
        for (int i = 0; i < undone.length; i++) {
            Views.Split split = terms.splits().get(i);
            long feeKept = split.fee() - Math.multiplyExact(split.fee(), freeOfFee[i]) / split.amount();
            shares.add("fees:" + terms.currency(), feeKept).add(split.merchant(), split.amount() - undone[i] - feeKept);
        }
        return shares;
    }

    /** The same payment with no refunds or disputes. */
    private PaymentState uncollected() {
        var bare = new PaymentState();
        bare.status = status;
        bare.uncaptured = uncaptured;
        return bare;
    }

    /** What each split has given: first the refunds that name it, and then the rest a cent at a time. */
    private long[] undone(Terms terms) {
        long total = returned(terms) + held(terms);
        List<Views.Split> splits = terms.splits();
        if (splits.size() == 1) return new long[]{total};
        long[] first = splits.stream().mapToLong(split -> Math.min(split.amount(), refunds.values().stream()
                .filter(part -> part.status().equals("succeeded") && split.merchant().equals(named.get(part.id())))
                .mapToLong(Part::amount).sum())).toArray();
        long[] taken = new long[first.length];
        for (long left = total - LongStream.of(first).sum(); left > 0; left--) {
            int next = -1;
            for (int i = 0; i < taken.length; i++) {
                if (first[i] + taken[i] == splits.get(i).amount()) continue;
                if (next < 0 || (2 * taken[i] + 1) * splits.get(next).amount() < (2 * taken[next] + 1)
                        * splits.get(i).amount())
                    next = i;
            }
            taken[next]++;
        }
        Arrays.setAll(taken, i -> taken[i] + first[i]);
        return taken;
    }

    long returned(Terms terms) {
        return status.equals("failed")
                ? terms.amount()
                : Math.min(terms.amount(), uncaptured + sum(refunds, "succeeded") + sum(disputes, "lost"));
    }

    private long held(Terms terms) {
        return Math.min(terms.amount() - returned(terms), sum(disputes, "open"));
    }

    private static long sum(Map<String, Part> parts, String status) {
        long sum = 0;
        for (Part part : parts.values())
            sum += part.status().equals(status) ? part.amount() : 0;
        return sum;
    }

    private static boolean covers(List<String> order, Map<String, Part> mine, Map<String, Part> others) {
        for (Part other : others.values()) {
            Part part = mine.get(other.id());
            if (part == null || !higher(order, part, other).equals(part)) return false;
        }
        return true;
    }

    private static Part higher(List<String> order, Part a, Part b) {
        return new Part(a.id(), Math.max(a.amount(), b.amount()), higher(order, a.status(), b.status()));
    }

    private static String higher(List<String> order, String a, String b) {
        return order.indexOf(a) >= order.indexOf(b) ? a : b;
    }

    @Override
    public String toString() {
        return status + " refunds " + refunds.values() + " disputes " + disputes.values();
    }
}
