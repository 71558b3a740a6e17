package org.payledger.tools.chaos.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Views.Part;
import org.payledger.tools.chaos.history.Views.Payment;

/** The model of what is known about one payment: each part only rises, and the money is a function of the parts. */
final class PaymentState {
    /** What a payment was for. */
    record Terms(String customer, String merchant, long amount, long fee, String currency) {
        static Terms of(Payment shown) {
            return new Terms(shown.customer(), shown.merchant(), shown.amount(), shown.fee(), shown.currency());
        }
    }

    private static final List<String> PAYMENT_ORDER = List.of("pending", "failed", "succeeded");
    private static final List<String> REFUND_ORDER = List.of("succeeded", "failed");
    private static final List<String> DISPUTE_ORDER = List.of("open", "lost", "won");

    private String status = "pending";
    private long uncaptured;
    private final Map<String, Part> refunds = new HashMap<>();
    private final Map<String, Part> disputes = new HashMap<>();

    static PaymentState of(Payment shown, RefundNames names) {
        var state = new PaymentState();
        state.status = shown.status();
        for (Part part : shown.refunds()) {
            String name = names.of(shown.id(), part.id());
            state.refunds.put(name, new Part(name, part.amount(), part.status()));
        }
        shown.disputes().forEach(part -> state.disputes.put(part.id(), part));
        return state;
    }

    void join(Fact fact) {
        String outcome = fact.type().substring(fact.type().indexOf('.') + 1).replace("opened", "open")
                .replace("requested", "succeeded");
        if (fact.refund() != null) {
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

    long refunded(Terms terms) {
        return Math.min(terms.amount(), sum(refunds, "succeeded"));
    }

    long disputed(Terms terms) {
        return Math.min(terms.amount(), sum(disputes, "open") + sum(disputes, "lost"));
    }

    void leaveUncaptured(long amount) {
        uncaptured = amount;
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
        long feeKept = terms.fee() - Math.multiplyExact(terms.fee(), returned + held) / terms.amount();
        return new Amounts().add(terms.customer(), returned - terms.amount()).add("disputes:" + terms.currency(), held)
                .add("fees:" + terms.currency(), feeKept)
                .add(terms.merchant(), terms.amount() - returned - held - feeKept);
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
