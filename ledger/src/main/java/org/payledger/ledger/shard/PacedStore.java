package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The store of a shard that lives through years in minutes. A store does upkeep for each second and minute of ledger time, so this one
 * is told the time only now and then, and ahead. That can only make rows stay longer.
 */
final class PacedStore implements Store {
    private final Store store;
    private long foreseenMicros;

    PacedStore(Store store) {
        this.store = store;
    }

    /** Stands for every {@link #advance} up to a time. */
    void foresee(long micros, long expiredBeforeMicros, long lifeMicros) {
        foreseenMicros = Math.max(foreseenMicros, micros);
        store.advance(foreseenMicros, expiredBeforeMicros, lifeMicros);
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        Checks.invariant(nowMicros <= foreseenMicros, "the store's time is not behind that of its rows", nowMicros);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return store.get(table, key);
    }

    @Override
    public boolean find(Table table, byte[] key, int keyLength, Slice value) {
        return store.find(table, key, keyLength, value);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        store.scan(table, from, visitor);
    }

    @Override
    public long lastPosition() {
        return store.lastPosition();
    }

    @Override
    public byte[] read(long position) {
        return store.read(position);
    }

    @Override
    public void read(long position, Slice record) {
        store.read(position, record);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        store.put(table, key, value);
    }

    @Override
    public void put(Table table, byte[] key, int keyLength, byte[] value, int offset, int length) {
        store.put(table, key, keyLength, value, offset, length);
    }

    @Override
    public void delete(Table table, byte[] key) {
        store.delete(table, key);
    }

    @Override
    public long append(byte[] record) {
        return store.append(record);
    }

    @Override
    public long append(byte[] record, int offset, int length) {
        return store.append(record, offset, length);
    }
}
