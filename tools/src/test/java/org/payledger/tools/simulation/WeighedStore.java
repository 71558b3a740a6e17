package org.payledger.tools.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader.RowVisitor;
import org.payledger.ledger.store.Table;

/** A store in memory that counts the work which is done on it. */
final class WeighedStore implements Store {
    /** The bytes of rows and records that were read and written. */
    long bytes;
    /** How many rows were made or deleted, and records appended. Each can happen only once, unlike a read or a rewrite. */
    long changes;

    private final Store rows = new MemoryStore();

    /** Every row and record, in order. */
    List<ByteBuffer> contents() {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Table table : Table.values()) {
            rows.scan(table, new byte[0],
                    (key, value) -> contents.add(ByteBuffer.wrap(key)) && contents.add(ByteBuffer.wrap(value)));
        }
        for (long position = 1; position <= rows.lastPosition(); position++)
            contents.add(ByteBuffer.wrap(rows.read(position)));
        return contents;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        byte[] value = rows.get(table, weigh(key));
        return value == null ? null : weigh(value);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        rows.scan(table, from, (key, value) -> visitor.visit(weigh(key), weigh(value)));
    }

    @Override
    public long lastPosition() {
        return rows.lastPosition();
    }

    @Override
    public byte[] read(long position) {
        return weigh(rows.read(position));
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        if (rows.get(table, key) == null) changes++;
        rows.put(table, weigh(key), weigh(value));
    }

    @Override
    public void delete(Table table, byte[] key) {
        if (rows.get(table, key) != null) changes++;
        rows.delete(table, weigh(key));
    }

    @Override
    public long append(byte[] record) {
        changes++;
        return rows.append(weigh(record));
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        rows.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }

    private byte[] weigh(byte[] some) {
        bytes += some.length;
        return some;
    }
}
