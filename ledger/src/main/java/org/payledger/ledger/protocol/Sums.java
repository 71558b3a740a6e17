package org.payledger.ledger.protocol;

import java.math.BigInteger;

/** What has been posted to and held on one part of an account. Each sum only grows. */
public record Sums(BigInteger credits, BigInteger debits, BigInteger reserved, BigInteger released) {
    public static final Sums ZERO = new Sums(BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO);

    public Sums post(long amount) {
        return amount > 0
                ? new Sums(credits.add(BigInteger.valueOf(amount)), debits, reserved, released)
                : new Sums(credits, debits.add(BigInteger.valueOf(-amount)), reserved, released);
    }

    public Sums reserve(long amount) {
        return new Sums(credits, debits, reserved.add(BigInteger.valueOf(amount)), released);
    }

    public Sums release(long amount) {
        return new Sums(credits, debits, reserved, released.add(BigInteger.valueOf(amount)));
    }

    public Sums plus(Sums other) {
        return new Sums(credits.add(other.credits), debits.add(other.debits), reserved.add(other.reserved),
                released.add(other.released));
    }

    public BigInteger balance() {
        return credits.subtract(debits);
    }

    public BigInteger held() {
        return reserved.subtract(released);
    }

    /** The rights of a part with these sums and counters, before any credit limit. */
    public BigInteger rights(Counters counters) {
        return balance().subtract(held()).add(counters.received()).subtract(counters.given());
    }
}
