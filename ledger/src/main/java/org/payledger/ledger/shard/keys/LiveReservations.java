package org.payledger.ledger.shard.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/**
 * Pages of the reservations that a move takes along. Each store drops expired rows in its own time, so a page is measured in live
 * ones alone, and is the same on every replica.
 */
public final class LiveReservations {
    private static final int RESERVATIONS_PER_PAGE = 1000;
    private static final int MOST_ROWS_PER_PAGE = 50 * RESERVATIONS_PER_PAGE;

    private LiveReservations() {}

    public static Rows.Page<ReservationRow> page(KeyBook keys, byte[] from, IntPredicate slots) {
        List<Rows.Row<ReservationRow>> live = new ArrayList<>();
        byte[] next = from;
        for (int read = 0; next.length > 0 && read < MOST_ROWS_PER_PAGE; read += RESERVATIONS_PER_PAGE) {
            Rows.Page<ReservationRow> page = keys.reservations.page(next, key -> slots.test(RowKeys.slotOf(key)),
                    RESERVATIONS_PER_PAGE);
            for (Rows.Row<ReservationRow> row : page.rows()) {
                if (!keys.forgotten(row.value().reservation().time())) live.add(row);
                if (live.size() == RESERVATIONS_PER_PAGE)
                    return new Rows.Page<>(live, Arrays.copyOf(row.key(), RowKeys.KEY_BYTES + 1));
            }
            next = page.next();
        }
        return new Rows.Page<>(live, next);
    }

    /** Whether a page ended at this cursor because it had met too many expired rows, which another replica may not have. */
    public static boolean wasCutShort(byte[] cursor) {
        return cursor.length == RowKeys.KEY_BYTES;
    }
}
