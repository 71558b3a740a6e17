package org.payledger.ledger.shard.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;

/**
 * Pages of the claims that a move takes along. Each store drops expired rows in its own time, so a page is measured in live
 * ones alone, and is the same on every replica.
 */
public final class LiveClaims {
    private static final int CLAIMS_PER_PAGE = 1000;
    private static final int MOST_ROWS_PER_PAGE = 50 * CLAIMS_PER_PAGE;

    private LiveClaims() {}

    public static Rows.Page<ClaimRow> page(KeyBook keys, byte[] from, IntPredicate slots) {
        List<Rows.Row<ClaimRow>> live = new ArrayList<>();
        byte[] next = from;
        for (int read = 0; next.length > 0 && read < MOST_ROWS_PER_PAGE; read += CLAIMS_PER_PAGE) {
            Rows.Page<ClaimRow> page = keys.claims.page(next, key -> slots.test(RowKeys.slotOf(key)), CLAIMS_PER_PAGE);
            for (Rows.Row<ClaimRow> row : page.rows()) {
                if (!keys.forgotten(row.value().claim().time())) live.add(row);
                if (live.size() == CLAIMS_PER_PAGE)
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
