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
 */
public record Need(String account, long debit, Exact missing, boolean forced, Counters counters,
        @Nullable HomeView home, @Since(5) @Nullable Rank rank) {
    public Need ranked(@Nullable Rank place) {
        return new Need(account, debit, missing, forced, counters, home, place);
    }
}
