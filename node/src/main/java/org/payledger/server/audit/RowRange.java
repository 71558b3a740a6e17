package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.shard.keys.EarlierUses;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Some consecutive rows of a table, which replicas compare by their hashes.
 *
 * @param before the key at which it ends, or null if it runs to the table's end
 */
record RowRange(Table table, byte[] from, byte @Nullable [] before) {
    static final int MAX_ROWS = 20_000;

    /**
     * @param hash of all the rows
     * @param next where the reading stopped because it had enough rows, or null if it reached the range's end
     * @param rows each row's own hash, if that was asked for
     */
    record Summary(byte[] hash, byte @Nullable [] next, List<Row> rows) {}

    record Row(byte[] key, long hash) {}

    /** Most rows of an old ledger are a few bytes, for which a call to the digest costs more than the hashing. So they wait for company. */
    private static final class RowDigest {
        private final MessageDigest digest = Hashes.sha256();
        private final ByteBuffer waiting = ByteBuffer.allocate(8192);

        void add(byte[] key, byte[] value) {
            if (waiting.remaining() < 2 * Integer.BYTES) flush();
            waiting.putInt(key.length).putInt(value.length);
            add(key);
            add(value);
        }

        byte[] finish() {
            flush();
            return digest.digest();
        }

        private void add(byte[] bytes) {
            if (bytes.length <= waiting.remaining()) {
                waiting.put(bytes);
            } else {
                flush();
                digest.update(bytes);
            }
        }

        private void flush() {
            digest.update(waiting.flip());
            waiting.clear();
        }
    }

    /**
     * Leaves out expired keys and evicted rows, since each replica drops those when it likes.
     *
     * @param countExpired whether they count towards the limit, as for the replica that chooses where a range ends
     */
    Summary summarize(StoreReader view, LedgerRules rules, boolean countExpired, boolean eachRow) {
        long horizon = Header.keyHorizon(view, rules);
        var all = new RowDigest();
        MessageDigest one = Hashes.sha256();
        List<Row> rows = new ArrayList<>();
        byte[][] next = {null};
        int[] count = {0};
        view.scan(table, new Catalogue(view).firstKept(table, from), (key, value) -> {
            if (before != null && Arrays.compareUnsigned(key, before) >= 0) return false;
            boolean expired = hasExpired(key, value, horizon);
            if ((countExpired || !expired) && count[0]++ == MAX_ROWS) {
                next[0] = key;
                return false;
            }
            if (expired) return true;
            all.add(key, value);
            if (eachRow) rows.add(new Row(key, ByteBuffer.wrap(one.digest(value)).getLong()));
            return true;
        });
        return new Summary(all.finish(), next[0], rows);
    }

    private boolean hasExpired(byte[] key, byte[] value, long horizon) {
        if (!table.expires()) return false;
        try {
            long time = switch (table) {
                case CLAIMS -> ReservationRow.CODEC.decode(value).reservation().time();
                case KEY_FINDINGS -> EarlierUses.Finding.CODEC.decode(value).since();
                default -> ByteBuffer.wrap(key).getLong();
            };
            return time < horizon;
        } catch (MalformedException _) {
            return false;
        }
    }
}
