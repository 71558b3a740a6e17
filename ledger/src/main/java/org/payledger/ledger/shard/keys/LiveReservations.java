package org.payledger.ledger.shard.keys;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/**
 * Pages of reservations that are the same on every replica. Each store drops expired rows in its own time, so a page holds and counts only
 * live ones. One that meets too many expired rows is {@linkplain PageEnds cut short}. Its steps are <b>cells</b>, each of which is all the keys
 * with the same first four bytes, so another replica can end its page at the same key.
 */
public final class LiveReservations {
    private static final int RESERVATIONS_PER_PAGE = 1000;
    private static final int MOST_ROWS_PER_RESERVATION = 50;

    private final KeyBook keys;
    private final PageEnds pageEnds;

    public LiveReservations(KeyBook keys, PageEnds pageEnds) {
        this.keys = keys;
        this.pageEnds = pageEnds;
    }

    /** Only for queries. The slots must be one range. */
    public Rows.Page<ReservationRow> page(byte[] from, IntPredicate slots) {
        return page(from, slots, RESERVATIONS_PER_PAGE);
    }

    /** The same, with up to so many. */
    public Rows.Page<ReservationRow> page(byte[] from, IntPredicate slots, int limit) {
        long first = cellOf(from);
        boolean isFixed = pageEnds.fixedSteps() > 0;
        long[] end = {isFixed ? first + pageEnds.fixedSteps() : Long.MAX_VALUE};
        int[] read = {0};
        List<Rows.Row<ReservationRow>> live = new ArrayList<>();
        keys.reservations.store().scan(keys.reservations.table(), from, (key, value) -> {
            if (!slots.test(RowKeys.slotOf(key)) || cellOf(key) >= end[0]) return false;
            if (++read[0] == MOST_ROWS_PER_RESERVATION * limit && !isFixed) {
                end[0] = cellOf(key) + 1;
                pageEnds.noteCut((int) (end[0] - first));
            }
            ReservationRow row = ReservationRow.CODEC.decode(value);
            if (!keys.forgotten(row.reservation().time())) live.add(new Rows.Row<>(key, row));
            return live.size() < limit;
        });
        if (live.size() == limit)
            return new Rows.Page<>(live, Arrays.copyOf(live.getLast().key(), RowKeys.KEY_BYTES + 1));
        long nextSlot = end[0] >>> Character.SIZE;
        return new Rows.Page<>(live, nextSlot <= KeyHash.UNKNOWN_SLOT && slots.test((int) nextSlot)
                ? ByteBuffer.allocate(RowKeys.KEY_BYTES).putInt((int) end[0]).array()
                : RowKeys.FIRST);
    }

    private static long cellOf(byte[] key) {
        return Integer.toUnsignedLong(
                ByteBuffer.wrap(key.length < Integer.BYTES ? Arrays.copyOf(key, Integer.BYTES) : key).getInt());
    }
}
