package org.payledger.ledger.shard.accounts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.time.OldClockJumps;
import org.payledger.ledger.store.Store;

/**
 * Each account's open holds in the order in which they expire, so that a debit or a read need not wait for the sweep of
 * all holds. The times in its keys leave out {@code ClockJumps}, and so never change. Holds that releases before 0.4.0 placed
 * are added a page at a time, the soonest to expire first. It is frozen with {@link OldAges}.
 */
final class HoldIndex {
    final HoldWalk walk;

    private final AccountHolds<Long> amounts;
    private final Header header;
    private final OldClockJumps jumps;

    HoldIndex(Store store, Header header, OldClockJumps jumps) {
        amounts = new AccountHolds<>(store, RowKeys.HOLDS_BY_ACCOUNT, Long.class);
        this.header = header;
        this.jumps = jumps;
        walk = new HoldWalk(store, RowKeys.HOLDS_INDEXED, this::add);
    }

    void add(Recorded hold) {
        amounts.put(hold, timeOf(hold), ((Cause.Hold) hold.cause()).amount());
    }

    void remove(Recorded hold) {
        amounts.delete(hold, timeOf(hold));
    }

    /** Whether every hold that has expired is in the index. */
    boolean isCurrent() {
        return walk.isPast(header.clock);
    }

    /** Some of an account's expired holds. Each key ends with the hold's position. */
    Rows.Page<Long> expired(String account, int limit) {
        return amounts.upTo(account, header.clock - jumps.microsUpTo(header.clock), limit);
    }

    /** The sum of an account's expired holds, or null if that would take more than a page to tell. */
    @Nullable
    Exact expiredAmount(String account) {
        if (!isCurrent()) return null;
        Rows.Page<Long> page = expired(account, AccountHolds.ROWS_PER_PAGE);
        List<Exact> each = page.map(row -> Exact.valueOf(row.value()));
        return page.next().length > 0 ? null : each.stream().reduce(Exact.ZERO, Exact::add);
    }

    private long timeOf(Recorded hold) {
        return ((Cause.Hold) hold.cause()).expires() - jumps.microsUpTo(hold.time());
    }
}
