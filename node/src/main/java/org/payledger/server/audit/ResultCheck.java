package org.payledger.server.audit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.RecordHead;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.keys.ReservationRow;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.log.WrongRows;

/**
 * Shows that each keyed transaction is stored as its key's result, while that key is retained. Results lie in the order of their keys,
 * so looking each one up would cost a read of the disk. Instead, each page of the journal gets a sum of its positions and keys, and one
 * scan of the results subtracts theirs. Only the pages that are left with a sum are compared record by record, in further scans.
 */
final class ResultCheck {
    private static final Codec<KeyResult> RESULTS = Codec.of(KeyResult.class);
    private static final int PAGE_BITS = 10;
    /** Bounds the memory of such a scan. */
    private static final int PAGES_PER_SCAN = 256;
    private static final int ROWS_PER_CLOCK_READING = 1024;

    private final int shard;
    private final LedgerRules rules;
    private final WrongRows found;
    private final long last;
    private final long retainedAfter;
    private final RecordHead head = new RecordHead();
    /** The keyed transactions of the pages that are being compared, by position, for which no result has been seen. */
    private final Map<Long, Keyed> unmatched = new HashMap<>();
    private final Queue<Table> tables = new ArrayDeque<>(RepeatedKeys.TABLES);
    private long first = Long.MAX_VALUE;
    private long[] sums = {};
    private boolean isSumming = true;
    private int nextPage;
    private byte[] cursor = RowKeys.FIRST;
    private long rows;

    /** @param key as {@link WrongRows#addKey} takes it */
    private record Keyed(long key, long time) {}

    /** It covers the records that a view has. */
    ResultCheck(int shard, LedgerRules rules, StoreReader view, WrongRows found) {
        this.shard = shard;
        this.rules = rules;
        this.found = found;
        last = view.lastPosition();
        retainedAfter = retainedAfter(view, rules);
    }

    /** No key has expired whose reservation or transaction is later than this. */
    static long retainedAfter(StoreReader view, LedgerRules rules) {
        return Header.keyHorizon(view, rules) + rules.windowMicros();
    }

    /** Is shown each record once, in order, before the first step. */
    void observe(StoreReader view, long position, long time, Cause cause) {
        if (position > last || time <= retainedAfter || !KeyCheck.needsKey(cause)) return;
        long prefix = head.read(new Decoder(view.read(position))).keyPrefix;
        if (prefix == KeyHash.NO_PREFIX) return;
        if (sums.length == 0) {
            first = position;
            sums = new long[pageOf(last) + 1];
        }
        sums[pageOf(position)] += weigh(position, keyOf(prefix));
    }

    /** Works until about a deadline, by {@link System#nanoTime}. Returns whether it has ended. */
    boolean advance(StoreReader view, long deadlineNanos) {
        while (sums.length > 0) {
            if (!scan(view, deadlineNanos)) return false;
            isSumming = false;
            long stillRetainedAfter = retainedAfter(view, rules);
            unmatched.values().stream().filter(left -> left.time > stillRetainedAfter)
                    .forEach(left -> found.addKey(left.key));
            unmatched.clear();
            if (nextPage == sums.length || found.doubtsEveryKey()) break;
            loadPages(view);
        }
        return true;
    }

    /** It changes nothing until it has read all, since the view may be taken back. */
    private void loadPages(StoreReader view) {
        Map<Long, Keyed> loaded = new HashMap<>();
        long floor = new Catalogue(view).floor();
        int page = nextPage;
        for (int room = PAGES_PER_SCAN; page < sums.length && room > 0; page++) {
            if (sums[page] == 0) continue;
            room--;
            long start = first + ((long) page << PAGE_BITS);
            for (long at = Math.max(start, floor + 1); at <= last && pageOf(at) == page; at++) {
                long prefix = head.read(new Decoder(view.read(at))).keyPrefix;
                Recorded keyed = prefix == KeyHash.NO_PREFIX ? null : JournalReader.recordAt(view, shard, at);
                if (keyed != null && KeyCheck.needsKey(keyed.cause()))
                    loaded.put(at, new Keyed(keyOf(prefix), keyed.time()));
            }
        }
        nextPage = page;
        unmatched.putAll(loaded);
        if (!loaded.isEmpty()) tables.addAll(RepeatedKeys.TABLES);
    }

    private boolean scan(StoreReader view, long deadlineNanos) {
        while (!tables.isEmpty()) {
            Table table = tables.element();
            boolean[] late = {false};
            view.scan(table, cursor, (key, value) -> {
                match(positionIn(table, value), WrongRows.keyOf(RowKeys.digestOf(key).high()));
                cursor = Arrays.copyOf(key, key.length + 1);
                late[0] = ++rows % ROWS_PER_CLOCK_READING == 0 && System.nanoTime() - deadlineNanos >= 0;
                return !late[0];
            });
            if (late[0]) return false;
            cursor = RowKeys.FIRST;
            tables.remove();
        }
        return true;
    }

    private void match(long position, long key) {
        if (position < first || position > last) return;
        if (isSumming) sums[pageOf(position)] -= weigh(position, key);
        else
            unmatched.computeIfPresent(position, (_, keyed) -> keyed.key == key ? null : keyed);
    }

    private static long positionIn(Table table, byte[] row) {
        try {
            return table == Table.CLAIMS ? ReservationRow.CODEC.decode(row).position() : RESULTS.decode(row).position();
        } catch (MalformedException _) {
            return 0;
        }
    }

    private int pageOf(long position) {
        return Math.toIntExact((position - first) >> PAGE_BITS);
    }

    private static long keyOf(long prefix) {
        return WrongRows.keyOf(KeyHash.firstWith(prefix).digest().high());
    }

    private static long weigh(long position, long key) {
        return Hashes.mix(Hashes.mix(position) + key);
    }
}
