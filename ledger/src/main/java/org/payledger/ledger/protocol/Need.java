package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;

/**
 * A debit that its shard can neither make nor refuse alone.
 *
 * @param missing the debit, and any debt that must be repaid first, less the part's rights; it may be negative, since
 *        a part that is not the home must still ask whether there is debt
 * @param forced whether the money has already moved, so that the account must borrow what it lacks
 * @param counters the part's
 * @param home present if the shard is the account's home
 * @param rank present if its transaction debits several accounts, and so takes turns with its rivals
 * @param upTo present if the debit takes as much of this amount as there is. It is then refused only as a debit of 1
 * @param time the shard's, when it found the debit undecided
 */
public record Need(String account, long debit, Exact missing, boolean forced, Counters counters,
        @Nullable HomeView home, @Since(5) @Nullable Rank rank, @Since(6) @Nullable Long upTo,
        @Since(6) @Nullable Purpose purpose, @Since(9) @Nullable Long time) {
    /** What sets a need apart from that of a debit which the account's status may refuse. */
    public enum Purpose {
        /** Blocking does not stop it. */
        REFUND,
        /** It needs no rights, and only asks for the status. */
        STATUS
    }

    public Need(String account, long debit, Exact missing, boolean forced, Counters counters, @Nullable HomeView home,
            @Nullable Rank rank) {
        this(account, debit, missing, forced, counters, home, rank, null, null, null);
    }

    /** Whether a block or payout terms may refuse it. */
    public boolean isVoluntary() {
        return !forced && purpose == null && debit > 0;
    }

    public Need ranked(@Nullable Rank place) {
        return new Need(account, debit, missing, forced, counters, home, place, upTo, purpose, time);
    }
}
