package org.payledger.ledger.shard.accounts;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Tells a payout that must sweep again and again whether a real debit competes with it, after which it may take less. A grant alone
 * does not show that, since it may go to a late attempt at a debit that was answered long ago. So a home <b>watches</b> such a payout's
 * account, and notes the latest time at which a shard found a debit undecided that it has given rights to.
 */
final class RivalDebits {
    private static final int MOST_WATCHED = 64;
    /** A payout renews its watch with each sweep. */
    private static final long WATCH_MICROS = TimeUnit.SECONDS.toMicros(30);

    private record Watch(String account, long until, long undecidedAt) {}

    private record Stored(List<Watch> watches) {}

    private final Rows<Stored> row;
    private final Header header;
    /** The latest first. */
    private List<Watch> watches;

    RivalDebits(Store store, Header header) {
        row = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        watches = Objects.requireNonNullElse(row.get(RowKeys.RIVAL_DEBITS), new Stored(List.of())).watches;
    }

    void watch(String account) {
        Watch old = watchOf(account);
        put(new Watch(account, header.clock + WATCH_MICROS, old == null ? 0 : old.undecidedAt));
    }

    /** Notes a grant. That to another payout does not count, since it may be an attempt at the same one. */
    void granted(Need need) {
        Watch watch = watchOf(need.account());
        if (watch != null && need.upTo() == null && need.time() != null && need.time() > watch.undecidedAt)
            put(new Watch(watch.account, watch.until, need.time()));
    }

    /** Whether rights have gone to a debit that was undecided after the first sweep of the payout that brings this evidence. */
    boolean hasRival(String account, List<Evidence> evidence) {
        Watch watch = watchOf(account);
        return watch != null && evidence.stream().anyMatch(item -> item instanceof Evidence.Swept swept
                && swept.account().equals(account) && swept.since() != null && swept.since() < watch.undecidedAt);
    }

    private @Nullable Watch watchOf(String account) {
        for (Watch watch : watches) {
            if (watch.until > header.clock && watch.account.equals(account)) return watch;
        }
        return null;
    }

    private void put(Watch watch) {
        watches = Stream.concat(Stream.of(watch),
                watches.stream().filter(other -> other.until > header.clock && !other.account.equals(watch.account)))
                .limit(MOST_WATCHED).toList();
        row.put(RowKeys.RIVAL_DEBITS, new Stored(watches));
    }
}
