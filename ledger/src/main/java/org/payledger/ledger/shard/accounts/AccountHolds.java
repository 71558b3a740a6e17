package org.payledger.ledger.shard.accounts;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A row for each open hold, in the order of its customer's account and then of a time. Each key ends with the hold's position. */
final class AccountHolds<V> {
    /** The most that one debit or read looks at. */
    static final int ROWS_PER_PAGE = 1000;

    private final Rows<V> rows;
    private final byte[] kind;

    /** @param kind what all its keys start with */
    AccountHolds(Store store, byte[] kind, Class<V> type) {
        rows = new Rows<>(store, Table.DEADLINES, type);
        this.kind = kind;
    }

    void put(Recorded hold, long time, V value) {
        rows.put(key(hold, time), value);
    }

    @Nullable
    V get(Recorded hold, long time) {
        return rows.get(key(hold, time));
    }

    void delete(Recorded hold, long time) {
        rows.delete(key(hold, time));
    }

    /** The first of an account's rows whose time is not later than this one. */
    Rows.Page<V> upTo(String account, long time, int limit) {
        byte[] prefix = prefix(kind, account);
        return rows.page(prefix, key -> RowKeys.startsWith(key, prefix) && timeOf(key) <= time, limit);
    }

    /** A page of an account's rows whose time is later than this one. */
    Rows.Page<V> after(String account, long time) {
        byte[] prefix = prefix(kind, account);
        return rows.page(RowKeys.timed(prefix, time + 1, 0), key -> RowKeys.startsWith(key, prefix), ROWS_PER_PAGE);
    }

    static long timeOf(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - RowKeys.POSITION_BYTES - Long.BYTES);
    }

    static byte[] key(byte[] kind, String account, long time, long position) {
        return RowKeys.timed(prefix(kind, account), time, position);
    }

    private byte[] key(Recorded hold, long time) {
        return key(kind, ((Cause.Hold) hold.cause()).payer(), time, hold.position());
    }

    private static byte[] prefix(byte[] kind, String account) {
        return RowKeys.concat(kind, RowKeys.marks(account));
    }
}
