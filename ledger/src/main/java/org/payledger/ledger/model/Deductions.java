package org.payledger.ledger.model;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;

/**
 * What a payment's succeeded refunds, lost disputes and open disputes ask of it, which may be more than it has.
 *
 * @param bySplit how much of what is refunded names each split, up to the last that is named. Null if none is
 */
public record Deductions(Exact refunded, Exact lost, Exact open, @Since(6) @Nullable List<Exact> bySplit) {
    public static final Deductions NONE = new Deductions(Exact.ZERO, Exact.ZERO, Exact.ZERO);

    public Deductions(Exact refunded, Exact lost, Exact open) {
        this(refunded, lost, open, null);
    }

    public static Deductions of(long refunded, long lost, long open) {
        return new Deductions(Exact.valueOf(refunded), Exact.valueOf(lost), Exact.valueOf(open));
    }

    public Deductions plus(Deductions other) {
        return new Deductions(refunded.add(other.refunded), lost.add(other.lost), open.add(other.open),
                bySplit(Math.max(named(), other.named()), i -> naming(i).add(other.naming(i))));
    }

    public Deductions negate() {
        return new Deductions(refunded.negate(), lost.negate(), open.negate(),
                bySplit(named(), i -> naming(i).negate()));
    }

    public Exact disputed() {
        return lost.add(open);
    }

    public Exact total() {
        return refunded.add(disputed());
    }

    /** What is refunded of one split by name. */
    public Exact naming(int split) {
        return bySplit == null || split >= bySplit.size() ? Exact.ZERO : bySplit.get(split);
    }

    /** The same, where an amount names one split. */
    public Deductions naming(int split, long amount) {
        return new Deductions(refunded, lost, open,
                bySplit(split + 1, i -> i == split ? Exact.valueOf(amount) : Exact.ZERO));
    }

    private int named() {
        return bySplit == null ? 0 : bySplit.size();
    }

    private static @Nullable List<Exact> bySplit(int count, IntFunction<Exact> sum) {
        int end = count;
        while (end > 0 && sum.apply(end - 1).signum() == 0)
            end--;
        return end == 0 ? null : IntStream.range(0, end).mapToObj(sum).toList();
    }
}
