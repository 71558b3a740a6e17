package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;

/**
 * What has been posted to and held on one part of an account. Each of the first four only grows.
 *
 * @param unconfirmed null while both of its sums are zero
 */
public record Sums(Exact credits, Exact debits, Exact reserved, Exact released,
        @Since(6) @Nullable Unconfirmed unconfirmed) {
    /**
     * The part's share of card payments, as far as it is not confirmed money. Both sums are among its credits.
     *
     * @param pending what awaits its confirmation
     * @param undone what has left again before one came, and so is among its debits too
     */
    public record Unconfirmed(Exact pending, Exact undone) {
        public static @Nullable Unconfirmed of(Exact pending, Exact undone) {
            return pending.signum() == 0 && undone.signum() == 0 ? null : new Unconfirmed(pending, undone);
        }
    }

    public static final Sums ZERO = new Sums(Exact.ZERO, Exact.ZERO, Exact.ZERO, Exact.ZERO);

    public Sums(Exact credits, Exact debits, Exact reserved, Exact released) {
        this(credits, debits, reserved, released, null);
    }

    /** Credits a positive amount, or debits a negative one. */
    public Sums post(long amount) {
        return new Sums(credits.add(Exact.valueOf(Math.max(amount, 0))),
                debits.add(Exact.valueOf(Math.max(-amount, 0))), reserved, released, unconfirmed);
    }

    public Sums plus(Sums other) {
        return new Sums(credits.add(other.credits), debits.add(other.debits), reserved.add(other.reserved),
                released.add(other.released),
                Unconfirmed.of(pending().add(other.pending()), undone().add(other.undone())));
    }

    public Exact balance() {
        return credits.subtract(debits);
    }

    /** All that has ever added to the part's rights, apart from what other parts gave it. It only grows. */
    public Exact earned() {
        return credits.add(released).subtract(pending()).subtract(undone());
    }

    /** All that has ever taken from the part's rights, apart from what it gave to other parts. It only grows. */
    public Exact spent() {
        return debits.add(reserved).subtract(undone());
    }

    public Exact pending() {
        return unconfirmed == null ? Exact.ZERO : unconfirmed.pending;
    }

    public Exact undone() {
        return unconfirmed == null ? Exact.ZERO : unconfirmed.undone;
    }

    /** Whether a hold or a card payment has yet to end. That needs the part to stay open, so it may not retire. */
    public boolean isUnsettled() {
        return held().signum() != 0 || pending().signum() != 0;
    }

    public Exact held() {
        return reserved.subtract(released);
    }

    /** The rights of a part with these sums and counters, before any credit limit. */
    public Exact rights(Counters counters) {
        return earned().subtract(spent()).add(counters.received()).subtract(counters.given());
    }
}
