package org.payledger.ledger.protocol;

import org.payledger.codec.Exact;

/** What has been posted to and held on one part of an account. Each sum only grows. */
public record Sums(Exact credits, Exact debits, Exact reserved, Exact released) {
    public static final Sums ZERO = new Sums(Exact.ZERO, Exact.ZERO, Exact.ZERO, Exact.ZERO);

    /** Credits a positive amount, or debits a negative one. */
    public Sums post(long amount) {
        return new Sums(credits.add(Exact.valueOf(Math.max(amount, 0))),
                debits.add(Exact.valueOf(Math.max(-amount, 0))), reserved, released);
    }

    public Sums plus(Sums other) {
        return new Sums(credits.add(other.credits), debits.add(other.debits), reserved.add(other.reserved),
                released.add(other.released));
    }

    public Exact balance() {
        return credits.subtract(debits);
    }

    /** All that has ever added to the part's rights, apart from what other parts gave it. */
    public Exact earned() {
        return credits.add(released);
    }

    public Exact held() {
        return reserved.subtract(released);
    }

    /** The rights of a part with these sums and counters, before any credit limit. */
    public Exact rights(Counters counters) {
        return balance().subtract(held()).add(counters.received()).subtract(counters.given());
    }
}
