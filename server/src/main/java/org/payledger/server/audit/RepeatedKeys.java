package org.payledger.server.audit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.shard.ClaimRow;
import org.payledger.ledger.shard.KeyResult;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Finds a shard's transactions that share a key. A mending may give a key claims in several slots, since not every result
 * tells its key's tag, and each of two payments can then have a claim that leads to it.
 *
 * @param views runs a step on a view of the shard, and again if the view is taken back
 */
record RepeatedKeys(Consumer<Consumer<StoreReader>> views) {
    private static final Codec<KeyResult> RESULT = Codec.of(KeyResult.class);
    private static final int ROWS_PER_VIEW = 100_000;
    private static final int KEYS_AT_ONCE = 200_000;

    interface Pairs {
        void accept(long suspect, long other);
    }

    private interface Results {
        void accept(Digest key, long position);
    }

    /** Gives each other transaction that the key of a suspect has made. */
    void find(LongPredicate isSuspect, Pairs found) {
        Map<Digest, Long> suspects = new HashMap<>();
        Results collect = (key, position) -> {
            if (isSuspect.test(position)) suspects.put(key, position);
        };
        Results compare = (key, position) -> {
            Long suspect = suspects.get(key);
            if (suspect != null && suspect != position) found.accept(suspect, position);
        };
        byte[] cursor = {};
        do {
            cursor = step(Table.RESULTS, cursor, collect);
            if (suspects.size() < KEYS_AT_ONCE && cursor.length > 0) continue;
            scan(Table.RESULTS, compare);
            scan(Table.CLAIMS, compare);
            suspects.clear();
        } while (cursor.length > 0);
    }

    private void scan(Table table, Results visitor) {
        byte[] cursor = {};
        do {
            cursor = step(table, cursor, visitor);
        } while (cursor.length > 0);
    }

    /** Returns the next cursor, which is empty at the end. */
    private byte[] step(Table table, byte[] from, Results visitor) {
        byte[][] next = {{}};
        views.accept(view -> {
            int[] read = {0};
            view.scan(table, from, (key, value) -> {
                if (read[0]++ == ROWS_PER_VIEW) {
                    next[0] = Arrays.copyOf(key, key.length);
                    return false;
                }
                long position = table == Table.RESULTS
                        ? RESULT.decode(value).position()
                        : ClaimRow.CODEC.decode(value).position();
                if (position != 0) visitor.accept(RowKeys.digestOf(key), position);
                return true;
            });
        });
        return next[0];
    }
}
