package org.payledger.server.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A store that notes the account rows that it returns, so that the audit need not fetch them from disk again. It takes
 * notes only after it has been asked for some, and until they fill their space.
 */
public final class ReadLog implements Store {
    private static final int MAX_BYTES = 16 << 20;
    private static final int FIRST_BYTES = 1 << 10;

    private final Store store;
    private @Nullable Encoder notes;

    public ReadLog(Store store) {
        this.store = store;
    }

    /** Hands over the notes since the last call: keys and rows in turn, in the order read. */
    public Encoder take() {
        Encoder taken = notes == null ? new Encoder(FIRST_BYTES) : notes;
        notes = new Encoder(FIRST_BYTES + taken.size() * 5 / 4);
        return taken;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        byte[] row = store.get(table, key);
        if (table == Table.ACCOUNTS && row != null && notes != null && notes.size() < MAX_BYTES) {
            notes.writeBytes(key);
            notes.writeBytes(row);
        }
        return row;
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
    public void put(Table table, byte[] key, byte[] value) {
        store.put(table, key, value);
    }

    @Override
    public void delete(Table table, byte[] key) {
        store.delete(table, key);
    }

    @Override
    public void prefetch(Table table, List<byte[]> keys) {
        store.prefetch(table, keys);
    }

    @Override
    public long append(byte[] record) {
        return store.append(record);
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        store.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }
}
