package org.payledger.ledger.model;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;

/**
 * One attempt by a processor to collect a payment, as an event describes it. An event may leave any number out, as 0.
 *
 * @param account the processor's account that made it; empty for the platform's own
 * @param id empty if the event names none, which then means whichever charge of that account collected the payment
  * @param amount what was authorised
 * @param captured the total that has been collected, which only grows
 * @param created when the processor made it, in microseconds
 * @param trusted whether the account is known to speak for this payment. Another may only have the same key by chance
 * @param ownFormat present if a notice in the ledger's own format named it. It is then in the payment's currency, and has no age
 * @param release of a partial capture, the refunds that were taken for the report of its rest
 * @param move present in the notice that tells a key that the charge no longer names it, and in any under a key that it has moved to
 */
public record Charge(String account, String id, String currency, long amount, long captured, long created,
        boolean trusted, @Since(6) @Nullable Boolean ownFormat, @Since(7) @Nullable Release release,
        @Since(7) @Nullable Move move) {
    /**
     * @param time ledger time, which orders the moves of one charge
     * @param conditional true in a departure which a payment that has the charge already refuses, and is not failed by. It is
     *        absent from a move that was planned before cluster version 8, whose time is only that of its sending
     */
    public record Move(long time, boolean away, @Since(8) @Nullable Boolean conditional) {
        /** Whoever plans by the rules of version 8 has seen the older moves, however late a paused node sends them. */
        private static final Comparator<Move> ORDER = Comparator.comparing(Move::hasGeneration)
                .thenComparingLong(Move::time);

        public static Move beforeVersion8(long time, boolean away) {
            return new Move(time, away, null);
        }

        /** Whether it was planned by the rules of cluster version 8. */
        public boolean hasGeneration() {
            return conditional != null;
        }

        public boolean isConditional() {
            return conditional != null && conditional;
        }

        public boolean isLaterThan(Move other) {
            return ORDER.compare(this, other) > 0;
        }
    }

    public Charge(String account, String id, String currency, long amount, long captured, long created,
            boolean trusted) {
        this(account, id, currency, amount, captured, created, trusted, null, null, null);
    }

    public Charge {
        Checks.requireAmount(amount, 0, "a charge's amount");
        Checks.requireAmount(captured, 0, "a charge's captured amount");
    }

    /** As a notice in the ledger's own format describes one. */
    public static Charge own(String id, long captured) {
        return new Charge("", id, "", 0, captured, 0, true, true, null, null);
    }

    public Charge with(Release rest) {
        return new Charge(account, id, currency, amount, captured, created, trusted, ownFormat, rest, move);
    }

    public Charge with(Move latest) {
        return new Charge(account, id, currency, amount, captured, created, trusted, ownFormat, release, latest);
    }

    /** Tells a key that the charge has left it. That is never in the ledger's own format, which could fail the key's payment. */
    public Notice departure(Move away) {
        return new Notice.Failed(
                new Charge(account, id, currency, amount, captured, created, trusted, null, release, away));
    }

    /** With all its amount as its total. */
    public Charge inFull() {
        return new Charge(account, id, currency, amount, amount, created, trusted, ownFormat, release, move);
    }

    /** Whether it is a named charge of which no captured total is known. */
    public boolean lacksTotal() {
        return captured == 0 && !id.isEmpty();
    }

    /** Whether only a claim's loss, or a failure, can have described it so. */
    public boolean isBare() {
        return hasOwnFormat() && captured == 0;
    }

    public boolean hasOwnFormat() {
        return ownFormat != null;
    }

    public boolean isSameAs(Charge other) {
        return account.equals(other.account) && id.equals(other.id);
    }

    /** A processor's ids are unique across accounts, and some of its events name the platform's own account too. */
    public boolean isOwnUnderAnotherName(Charge other) {
        return !id.isEmpty() && id.equals(other.id) && (account.isEmpty() || other.account.isEmpty());
    }

    /** What two descriptions of one charge say together. A later time is only that of an event about it. */
    public Charge join(Charge other) {
        long earliest = created == 0 || other.created == 0
                ? Math.max(created, other.created)
                : Math.min(created, other.created);
        return new Charge(account, id, currency, Math.max(amount, other.amount), Math.max(captured, other.captured),
                earliest, trusted || other.trusted, ownFormat,
                release == null ? other.release : release.join(other.release),
                null);
    }

    /** Its name, for an operator. */
    public String describe() {
        return (id.isEmpty() ? "a charge" : "charge " + id) + (account.isEmpty() ? "" : " of account " + account);
    }
}
