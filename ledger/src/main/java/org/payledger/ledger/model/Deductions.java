package org.payledger.ledger.model;

import org.payledger.codec.Exact;

/** What a payment's succeeded refunds, lost disputes and open disputes ask of it, which may be more than it has. */
public record Deductions(Exact refunded, Exact lost, Exact open) {
    public static final Deductions NONE = new Deductions(Exact.ZERO, Exact.ZERO, Exact.ZERO);

    public static Deductions of(long refunded, long lost, long open) {
        return new Deductions(Exact.valueOf(refunded), Exact.valueOf(lost), Exact.valueOf(open));
    }

    public Deductions plus(Deductions other) {
        return new Deductions(refunded.add(other.refunded), lost.add(other.lost), open.add(other.open));
    }

    public Deductions negate() {
        return new Deductions(refunded.negate(), lost.negate(), open.negate());
    }

    public Exact disputed() {
        return lost.add(open);
    }

    public Exact total() {
        return refunded.add(disputed());
    }
}
