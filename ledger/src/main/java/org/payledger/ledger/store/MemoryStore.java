package org.payledger.ledger.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store that keeps everything on the heap, for tests and simulation. It drops expired rows as early as allowed. */
public final class MemoryStore implements Store {
    private record Row(byte[] value, long putMicros) {}

    private final Map<Table, NavigableMap<byte[], Row>> tables = new EnumMap<>(Table.class);
    private final List<byte[]> journal = new ArrayList<>();
    private long floor;
    private long nowMicros;
    private long expiredBeforeMicros;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        Row row = rows(table).get(key);
        return row != null && live(table, row) ? row.value : null;
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        for (Map.Entry<byte[], Row> row : rows(table).tailMap(from, true).entrySet()) {
            if (live(table, row.getValue()) && !visitor.visit(row.getKey(), row.getValue().value)) return;
        }
    }

    @Override
    public void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        scan(table, from, (key, value) -> Objects.requireNonNull(rows(table).get(key)).putMicros <= micros
                || visitor.visit(key, value));
    }

    @Override
    public long lastPosition() {
        return journal.size();
    }

    @Override
    public byte[] read(long position) {
        if (position <= floor) throw new IllegalStateException("position " + position + " has been evicted");
        return journal.get(Math.toIntExact(position - 1));
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        rows(table).put(key, new Row(value, nowMicros));
    }

    @Override
    public void delete(Table table, byte[] key) {
        rows(table).remove(key);
    }

    @Override
    public long append(byte[] record) {
        journal.add(record);
        return journal.size();
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        this.nowMicros = nowMicros;
        this.expiredBeforeMicros = expiredBeforeMicros;
    }

    @Override
    public void evict(long position) {
        floor = position;
        byte[] first = Arrays.copyOfRange(ByteBuffer.allocate(Long.BYTES).putLong(floor + 1).array(), 2, Long.BYTES);
        tables.forEach((table, rows) -> {
            if (table.isByPosition()) rows.headMap(first).clear();
        });
    }

    @Override
    public void evict(Table table, byte[] firstKept) {
        rows(table).headMap(firstKept).clear();
    }

    /** The position of the last record that has been evicted, or 0. */
    public long floor() {
        return floor;
    }

    private boolean live(Table table, Row row) {
        return !table.expires() || row.putMicros >= expiredBeforeMicros;
    }

    private NavigableMap<byte[], Row> rows(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
