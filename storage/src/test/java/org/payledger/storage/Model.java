package org.payledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** What a store should hold, in sorted maps and a list. */
public final class Model {
    private static final List<Table> TABLES = List.of(Table.CLAIMS, Table.RESULTS, Table.ACCOUNTS, Table.MARKS,
            Table.STATES, Table.DEBTS, Table.KEY_USES);

    private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
    private final List<byte[]> journal = new ArrayList<>();

    public Model copy() {
        Model copy = new Model();
        tables.forEach((table, rows) -> copy.rows(table).putAll(rows));
        copy.journal.addAll(journal);
        return copy;
    }

    private NavigableMap<byte[], byte[]> rows(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    /** Applies random writes to both the store and this model, and compares random reads between them. */
    public void exercise(Store store, Random random, int steps) {
        // This is nearly always another row's, or one that has moved or been flushed.
        long earlierPlace = Slice.NOWHERE;
        for (int step = 0; step < steps; step++) {
            Table table = TABLES.get(random.nextInt(TABLES.size()));
            byte[] key = key(random);
            if (step % 16 == 0) store.advance(1, 0, Long.MAX_VALUE);
            if (step % 7 < 2) {
                Keys keys = new Keys();
                List.of(key, new byte[0], key).forEach(one -> keys.add(one, 0, one.length));
                store.prefetch(table, keys);
            }
            if (step % 5 == 0) store.prefetchRecord(1 + random.nextInt(journal.size() + 1));
            switch (random.nextInt(10)) {
                case 0, 1, 2, 3 -> {
                    byte[] value = value(random);
                    write(store, table, key, value, step % 3 == 0 ? placeOf(store, table, key) : earlierPlace);
                    if (step % 4 == 0) earlierPlace = placeOf(store, table, key);
                    rows(table).put(key, value);
                }
                case 4 -> {
                    if (table.expires()) continue;
                    write(store, table, key, null);
                    rows(table).remove(key);
                }
                case 5, 6 -> {
                    journal.add(value(random));
                    assertThat(store.append(journal.getLast())).isEqualTo(journal.size());
                    int position = 1 + random.nextInt(journal.size());
                    assertThat(store.read(position)).isEqualTo(journal.get(position - 1));
                }
                case 7 -> assertScan(store, table, key, 1 + random.nextInt(5));
                default -> assertThat(store.get(table, key)).isEqualTo(rows(table).get(key));
            }
        }
    }

    private static long placeOf(Store store, Table table, byte[] key) {
        Slice found = new Slice();
        store.find(table, key, key.length, found);
        return found.place;
    }

    /** Writes as a shard does, with the row's hash. A null value deletes it. */
    public static void write(Store store, Table table, byte[] key, byte @Nullable [] value) {
        write(store, table, key, value, Slice.NOWHERE);
    }

    private static void write(Store store, Table table, byte[] key, byte @Nullable [] value, long place) {
        byte[] bytes = value == null ? key : value;
        int length = value == null ? RowHash.DELETED : value.length;
        store.write(table, key, key.length, bytes, 0, length, RowHash.of(key, 0, key.length, bytes, 0, length), place);
    }

    /** Compares every row and every journal record. */
    public void assertHeldBy(StoreReader store) {
        for (Table table : Table.values()) {
            assertScan(store, table, new byte[0], Integer.MAX_VALUE);
            rows(table).forEach((key, value) -> assertThat(store.get(table, key)).isEqualTo(value));
        }
        assertThat(store.lastPosition()).isEqualTo(journal.size());
        for (int i = 0; i < journal.size(); i++)
            assertThat(store.read(i + 1L)).isEqualTo(journal.get(i));
    }

    private void assertScan(StoreReader store, Table table, byte[] from, int limit) {
        List<String> found = new ArrayList<>();
        store.scan(table, from, (key, value) -> found.add(row(key, value)) && found.size() < limit);
        assertThat(found).isEqualTo(rows(table).tailMap(from, true).entrySet().stream().limit(limit)
                .map(row -> row(row.getKey(), row.getValue())).toList());
    }

    private static String row(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
    }

    /** Keys that repeat, share long prefixes, are prefixes of each other and hold the extreme bytes. */
    private static byte[] key(Random random) {
        int shared = new int[]{0, 0, 7, 16, 140}[random.nextInt(5)];
        byte[] key = new byte[shared + random.nextInt(6)];
        for (int i = shared; i < key.length; i++)
            key[i] = new byte[]{0, 1, 127, -128, -1}[random.nextInt(5)];
        return key;
    }

    private static byte[] value(Random random) {
        byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 20_000 : 60)];
        if (random.nextBoolean()) random.nextBytes(value);
        return value;
    }
}
