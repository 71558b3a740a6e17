package org.payledger.ledger.shard;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Next to no store, for measuring a shard alone. It keeps accounts and the latest records, and allocates nothing. */
public final class ThinStore implements Store {
    /** A cell holds a key's length, a value's length, and then both. */
    private static final int CELL_BYTES = 128;
    private static final int RECORDS = 1 << 12;

    private final byte[] accounts;
    private final byte[] journal = new byte[RECORDS * CELL_BYTES];
    private long lastPosition;
    long touched;

    public ThinStore(int mostAccounts) {
        accounts = new byte[Integer.highestOneBit(3 * mostAccounts) * CELL_BYTES];
    }

    @Override
    public boolean find(Table table, byte[] key, int keyLength, Slice value) {
        if (table != Table.ACCOUNTS) return false;
        int cell = cellOf(key, keyLength);
        value.set(accounts, cell + 2 + keyLength, accounts[cell + 1]);
        return accounts[cell] != 0;
    }

    @Override
    public void put(Table table, byte[] key, int keyLength, byte[] value, int offset, int length) {
        if (table != Table.ACCOUNTS) return;
        int cell = cellOf(key, keyLength);
        accounts[cell] = (byte) keyLength;
        accounts[cell + 1] = (byte) length;
        System.arraycopy(key, 0, accounts, cell + 2, keyLength);
        System.arraycopy(value, offset, accounts, cell + 2 + keyLength, length);
    }

    /** Touches each row's memory, in a loop whose turns do not wait for one another. */
    @Override
    public boolean prefetch(Table table, Keys keys) {
        for (int i = 0; table == Table.ACCOUNTS && i < keys.count(); i++) {
            int cell = firstCellOf(keys.bytes(), keys.offset(i), keys.length(i));
            touched += accounts[cell] + accounts[cell + CELL_BYTES / 2];
        }
        return true;
    }

    @Override
    public long append(byte[] record, int offset, int length) {
        int cell = (int) (++lastPosition % RECORDS) * CELL_BYTES;
        journal[cell] = (byte) length;
        System.arraycopy(record, offset, journal, cell + 1, length);
        return lastPosition;
    }

    @Override
    public byte[] read(long position) {
        int cell = (int) (position % RECORDS) * CELL_BYTES;
        return Arrays.copyOfRange(journal, cell + 1, cell + 1 + journal[cell]);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        if (table != Table.ACCOUNTS) return null;
        int cell = cellOf(key, key.length);
        int from = cell + 2 + key.length;
        return accounts[cell] == 0 ? null : Arrays.copyOfRange(accounts, from, from + accounts[cell + 1]);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        put(table, key, key.length, value, 0, value.length);
    }

    @Override
    public long append(byte[] record) {
        return append(record, 0, record.length);
    }

    @Override
    public long lastPosition() {
        return lastPosition;
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {}

    @Override
    public void delete(Table table, byte[] key) {}

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {}

    private int firstCellOf(byte[] key, int from, int length) {
        return (int) Hashes.quick(key, from, length) * CELL_BYTES & (accounts.length - 1);
    }

    private int cellOf(byte[] key, int length) {
        int cell = firstCellOf(key, 0, length);
        while (accounts[cell] != 0 && !Arrays.equals(accounts, cell + 2, cell + 2 + accounts[cell], key, 0, length)) {
            cell = (cell + CELL_BYTES) & (accounts.length - 1);
        }
        return cell;
    }
}
