package org.payledger.ledger.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A payment's status, refunds and disputes. Releases up to 0.3.0 stored a payment in this form, and joined each fact
 * into it.
 *
 * @param parts the latest fact of each refund and then of each dispute, in order of id
 */
public record Facts(Status status, List<Fact> parts) {
    public static final Facts NONE = new Facts(Status.PENDING, List.of());
    public static final Facts SUCCEEDED = new Facts(Status.SUCCEEDED, List.of());

    private static final Comparator<Fact> BY_PART = Comparator.comparing((Fact fact) -> fact.type().isDispute())
            .thenComparing(Fact::id);

    /** A later constant supersedes an earlier one. */
    public enum Status {
        PENDING, FAILED, SUCCEEDED
    }

    public Facts join(Fact fact) {
        Status joined = later(status, fact.type() == Fact.Type.PAYMENT_FAILED ? Status.FAILED : Status.SUCCEEDED);
        if (fact.type().isPayment()) return new Facts(joined, parts);
        List<Fact> next = new ArrayList<>(parts);
        int at = Collections.binarySearch(parts, fact, BY_PART);
        if (at < 0) {
            next.add(-at - 1, fact);
        } else {
            Fact known = parts.get(at);
            next.set(at,
                    new Fact(later(known.type(), fact.type()), fact.id(), Math.max(known.amount(), fact.amount())));
        }
        return new Facts(joined, List.copyOf(next));
    }

    /** What is already known of the refund or dispute that a fact is about. */
    public @Nullable Fact partOf(Fact fact) {
        int at = fact.type().isPayment() ? -1 : Collections.binarySearch(parts, fact, BY_PART);
        return at < 0 ? null : parts.get(at);
    }

    /** The sum of the parts in one state. It stops growing once it is above any possible payment. */
    public long sum(Fact.Type type) {
        long sum = 0;
        for (Fact part : parts) {
            if (part.type() == type) sum = Math.min(sum + part.amount(), Checks.MAX_AMOUNT + 1);
        }
        return sum;
    }

    public PaymentTotals totals() {
        return new PaymentTotals(status, 0, Deductions.of(sum(Fact.Type.REFUND_SUCCEEDED), sum(Fact.Type.DISPUTE_LOST),
                sum(Fact.Type.DISPUTE_OPENED)));
    }

    /** What refunds and disputes ask of the payment, which may be more than it has. */
    public long claimed() {
        return sum(Fact.Type.REFUND_SUCCEEDED) + sum(Fact.Type.DISPUTE_LOST) + sum(Fact.Type.DISPUTE_OPENED);
    }

    private static <E extends Enum<E>> E later(E one, E other) {
        return one.compareTo(other) >= 0 ? one : other;
    }
}
