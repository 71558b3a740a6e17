package org.payledger.ledger.shard.accounts;

import org.payledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.time.OldClockJumps;
import org.payledger.ledger.store.Store;

/**
 * Finds the holds that are still open although the clocks are past their expiry times. If the clocks are right, their funds
 * are free, so no debit that those would pay may be refused for good. It lists each account's holds by those times.
 * It is frozen with {@link OldAges}.
 */
final class DoubtedHolds {
    private record Listed(long amount, long placedAt) {}

    /** Lists the holds from before version 5. */
    final HoldWalk walk;

    private final AccountHolds<Listed> rows;
    private final Header header;
    private final OldClockJumps jumps;

    DoubtedHolds(Store store, Header header, OldClockJumps jumps) {
        rows = new AccountHolds<>(store, RowKeys.HOLDS_BY_DATE, Listed.class);
        this.header = header;
        this.jumps = jumps;
        walk = new HoldWalk(store, RowKeys.HOLDS_DATED, this::watch);
    }

    void watch(Recorded hold) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        if (header.follows(RuleVersion.V0_5)) rows.put(hold, terms.expires(), new Listed(terms.amount(), hold.time()));
    }

    void forget(Recorded hold) {
        if (header.follows(RuleVersion.V0_5)) rows.delete(hold, ((Cause.Hold) hold.cause()).expires());
    }

    /** What such holds have set aside, or all that is held if that cannot be told yet, or not from one page. */
    Exact amount(Account account) {
        if (!header.follows(RuleVersion.V0_5) || account.sums().held().signum() == 0) return Exact.ZERO;
        // A leap puts a deadline off by no more than its length.
        if (!walk.isPast(jumps.latestDate() + jumps.microsSince(0))) return account.sums().held();
        Rows.Page<Listed> page = rows.upTo(account.id(), jumps.latestDate(), AccountHolds.ROWS_PER_PAGE);
        if (page.next().length > 0) return account.sums().held();
        return page.rows().stream()
                .filter(row -> jumps.dateHasReached(AccountHolds.timeOf(row.key()), row.value().placedAt))
                .map(row -> Exact.valueOf(row.value().amount)).reduce(Exact.ZERO, Exact::add);
    }
}
