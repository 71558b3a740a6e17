package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A shard's store. While it is guarded, a read that may take long throws {@link WouldWait} instead. */
final class GuardedStore implements Store {
    /** Ends a query that must be answered another way. */
    static final class WouldWait extends RuntimeException {
        /** Whether it reads many rows, which would take long even from memory. */
        final boolean bulky;

        WouldWait(boolean bulky) {
            super(null, null, false, false);
            this.bulky = bulky;
        }
    }

    boolean guarded;
    private final Store store;
    private final Keys single = new Keys();

    GuardedStore(Store store) {
        this.store = store;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        if (guarded) requireWarm(table, key, key.length);
        return store.get(table, key);
    }

    @Override
    public boolean find(Table table, byte[] key, int keyLength, Slice value) {
        if (guarded) requireWarm(table, key, keyLength);
        return store.find(table, key, keyLength, value);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        if (guarded) throw new WouldWait(true);
        store.scan(table, from, visitor);
    }

    @Override
    public byte[] read(long position) {
        if (guarded && !store.prefetchRecord(position)) throw new WouldWait(false);
        return store.read(position);
    }

    @Override
    public long lastPosition() {
        return store.lastPosition();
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

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        store.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }

    private void requireWarm(Table table, byte[] key, int keyLength) {
        single.clear();
        single.add(key, 0, keyLength);
        if (!store.prefetch(table, single)) throw new WouldWait(false);
    }
}
