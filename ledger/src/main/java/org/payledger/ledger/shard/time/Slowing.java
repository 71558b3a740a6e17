package org.payledger.ledger.shard.time;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The real time that ledger time has left out. Once the clocks have gone back, it runs slow until they have caught up,
 * so a hold has had its time before ledger time reaches its expiry. It is frozen with {@link OldClockJumps}.
 */
public final class Slowing {
    /** The total now, and as it was when each open hold was placed. */
    private final Rows<Long> totals;
    /** Null until ledger time first runs slow, so that other ledgers keep no row for it. */
    private @Nullable Long totalMicros;
    /** The time of the last log entry that ran slow, or 0. */
    private long lastTime;

    Slowing(Store store) {
        totals = new Rows<>(store, Table.REGISTERS, Long.class);
        totalMicros = totals.get(RowKeys.SLOWING);
        lastTime = Objects.requireNonNullElse(totals.get(RowKeys.LAST_SLOWED), 0L);
    }

    /** Notes a log entry whose time was ahead of its date, and has left out so much. */
    void ran(long time, long micros) {
        add(micros);
        lastTime = time;
        totals.put(RowKeys.LAST_SLOWED, time);
    }

    boolean ranAfter(long time) {
        return lastTime > time;
    }

    /** @param micros negative if another shard's time has made up for some */
    void add(long micros) {
        totalMicros = totalMicros() + micros;
        totals.put(RowKeys.SLOWING, totalMicros);
    }

    long totalMicros() {
        return Objects.requireNonNullElse(totalMicros, 0L);
    }

    public boolean hasBegun() {
        return totalMicros != null;
    }

    public void placed(Recorded hold) {
        if (totalMicros != null) totals.put(key(hold.position()), totalMicros);
    }

    public void ended(Recorded hold) {
        if (totalMicros != null) totals.delete(key(hold.position()));
    }

    public long microsSince(Recorded hold) {
        return totalMicros == null ? 0 : totalMicros - Objects.requireNonNullElse(totals.get(key(hold.position())), 0L);
    }

    private static byte[] key(long holdPosition) {
        return RowKeys.concat(RowKeys.SLOWING, RowKeys.position(holdPosition));
    }
}
