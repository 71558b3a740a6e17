package org.payledger.server.host.log;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** A replica's rows that contradict its journal. One thread at a time adds, and any may read. */
public final class WrongRows {
    /** Ends a read that has come upon such a row, or upon the place where one is missing. */
    static final class Met extends RuntimeException {
        private Met() {
            super(null, null, false, false);
        }
    }

    /** The keys from one up to, but without, another. */
    public record Range(byte[] from, byte[] before) {}

    /** A table with more ranges is wrong as a whole. */
    static final int MOST_PER_TABLE = 1_000;
    private static final int MOST_KEYS = 100_000;
    /** Sorts after whatever may follow a prefix. */
    private static final byte[] LAST = HexFormat.of().parseHex("ff".repeat(32));

    private final Map<Table, List<Range>> ranges = new ConcurrentHashMap<>();
    private final Set<Long> keys = ConcurrentHashMap.newKeySet();
    private final AtomicInteger findings = new AtomicInteger();

    /** As much of a key's digest as the journal keeps, from the first half of it. */
    public static long keyOf(long digestHigh) {
        return KeyHash.prefix(0, digestHigh);
    }

    public static Range only(byte[] key) {
        return new Range(key, Arrays.copyOf(key, key.length + 1));
    }

    public static Range startingWith(byte[] prefix) {
        return new Range(prefix, RowKeys.concat(prefix, LAST));
    }

    public boolean isEmpty() {
        return ranges.isEmpty() && keys.isEmpty();
    }

    /** A count that rises whenever a further row is known to be wrong. */
    int findings() {
        return findings.get();
    }

    /** Adds the reservation and the result of {@linkplain #keyOf a key}. Scans still pass them, since a mending must end. */
    public void addKey(long key) {
        if (!doubtsEveryKey() && keys.add(key)) findings.incrementAndGet();
    }

    public boolean doubtsEveryKey() {
        return keys.size() >= MOST_KEYS;
    }

    public void add(Table table, Range range) {
        List<Range> known = of(table);
        if (known.stream().anyMatch(old -> !isBefore(range.from, old.from) && !isBefore(old.before, range.before)))
            return;
        ranges.put(table, known.size() < MOST_PER_TABLE
                ? Stream.concat(known.stream(), Stream.of(range)).toList()
                : List.of(startingWith(new byte[0])));
        findings.incrementAndGet();
    }

    /** The same rows, except that reading or scanning past a wrong one throws {@link Met}. */
    StoreReader guard(StoreReader view) {
        return new StoreReader() {
            @Override
            public byte @Nullable [] get(Table table, byte[] key) {
                if (!isBefore(key, nextFrom(table, key)) || isOfWrongKey(table, key)) throw new Met();
                return view.get(table, key);
            }

            @Override
            public void scan(Table table, byte[] from, RowVisitor visitor) {
                byte[] next = nextFrom(table, from);
                boolean[] going = {true};
                view.scan(table, from, (key, value) -> {
                    if (!isBefore(key, next)) return false;
                    going[0] = visitor.visit(key, value);
                    return going[0];
                });
                if (next != null && going[0]) throw new Met();
            }

            @Override
            public long journalWork() {
                return view.journalWork();
            }

            @Override
            public long lastPosition() {
                return view.lastPosition();
            }

            @Override
            public byte[] read(long position) {
                return view.read(position);
            }
        };
    }

    private boolean isOfWrongKey(Table table, byte[] row) {
        if (table != Table.CLAIMS && table != Table.RESULTS) return false;
        long high = RowKeys.digestOf(row).high();
        // The row with no digest is the shard's own note, which every rehearsal reads.
        return high != 0 && (doubtsEveryKey() || keys.contains(keyOf(high)));
    }

    /** The start of the first range that does not end by a key. */
    private byte @Nullable [] nextFrom(Table table, byte[] key) {
        return of(table).stream().filter(range -> isBefore(key, range.before)).map(Range::from)
                .min(Arrays::compareUnsigned).orElse(null);
    }

    private List<Range> of(Table table) {
        return ranges.getOrDefault(table, List.of());
    }

    private static boolean isBefore(byte[] key, byte @Nullable [] bound) {
        return bound == null || Arrays.compareUnsigned(key, bound) < 0;
    }
}
