package org.payledger.tools.processor.model;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.payledger.tools.processor.model.Fact.Kind;
import org.payledger.tools.processor.model.Fact.Part;

/**
 * Where some facts leave a payment.
 *
 * @param status {@code pending}, {@code failed} or {@code succeeded}
 * @param parts the furthest fact about each refund and each dispute, ordered by id
 */
public record Standing(String status, List<Fact> parts) {
    private static final List<String> STATUSES = List.of("pending", "failed", "succeeded");

    /** A payment's net entry on each of its four accounts. They sum to zero. */
    public record Split(long customer, long merchant, long fees, long disputes) {}

    /** The standing after these facts, whatever their order and however often they repeat. */
    public static Standing after(Collection<Fact> facts) {
        boolean collected = false;
        var furthest = new TreeMap<String, Fact>();
        for (Fact fact : facts) {
            collected |= fact.kind() != Kind.PAYMENT_FAILED;
            if (fact.kind().part() == Part.PAYMENT) continue;
            furthest.merge(fact.subject(), fact, BinaryOperator.maxBy(Comparator.comparing(Fact::kind)));
        }
        return new Standing(collected ? "succeeded" : facts.isEmpty() ? "pending" : "failed",
                List.copyOf(furthest.values()));
    }

    /** Whether a payment can get here from {@code earlier} without any part going back. True if they are equal. */
    public boolean follows(Standing earlier) {
        return STATUSES.indexOf(status) >= STATUSES.indexOf(earlier.status) && earlier.parts.stream()
                .allMatch(old -> parts.stream().anyMatch(now -> now.subject().equals(old.subject())
                        && now.amount() == old.amount() && now.kind().compareTo(old.kind()) >= 0));
    }

    public long amountRefunded(long amount) {
        return Math.min(amount, total(Kind.REFUND_SUCCEEDED));
    }

    public long amountDisputed(long amount) {
        return Math.min(amount, total(Kind.DISPUTE_OPENED) + total(Kind.DISPUTE_LOST));
    }

    /** Whether the processor has taken back more than the payment's amount. */
    public boolean exceeds(long amount) {
        return total(Kind.REFUND_SUCCEEDED) + total(Kind.DISPUTE_OPENED) + total(Kind.DISPUTE_LOST) > amount;
    }

    /** Who has the money of a payment with this amount and fee. */
    public Split split(long amount, long fee) {
        long lost = status.equals("failed") ? amount : total(Kind.REFUND_SUCCEEDED) + total(Kind.DISPUTE_LOST);
        long paid = Math.max(0, amount - lost);
        long frozen = Math.min(paid, total(Kind.DISPUTE_OPENED));
        long earned = paid - frozen;
        long fees = earned == amount ? fee : shareRoundedUp(fee, earned, amount);
        return new Split(-paid, earned - fees, fees, frozen);
    }

    private static long shareRoundedUp(long fee, long earned, long amount) {
        return BigInteger.valueOf(fee).multiply(BigInteger.valueOf(earned)).add(BigInteger.valueOf(amount - 1))
                .divide(BigInteger.valueOf(amount)).longValueExact();
    }

    private long total(Kind kind) {
        long total = 0;
        for (Fact part : parts) {
            if (part.kind() == kind) total += part.amount();
        }
        return total;
    }
}
