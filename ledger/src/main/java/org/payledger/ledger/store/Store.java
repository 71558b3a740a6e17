package org.payledger.ledger.store;

import java.util.Arrays;

/** One replica's state. Reads see every earlier write. The store may keep the arrays that it is given. */
public interface Store extends StoreReader {
    void put(Table table, byte[] key, byte[] value);

    /** Copies the key and the value, so their buffers may be reused. */
    default void put(Table table, byte[] key, int keyLength, byte[] value, int offset, int length) {
        put(table, Arrays.copyOf(key, keyLength), Arrays.copyOfRange(value, offset, offset + length));
    }

    /**
     * The same for a value that follows its key in one array, and replaces one that was found at a {@linkplain Slice#place place}.
     * If the row still lies there, it is not looked for again.
     */
    default void replace(Table table, byte[] row, int keyLength, int valueLength, long place) {
        put(table, row, keyLength, row, keyLength, valueLength);
    }

    void delete(Table table, byte[] key);

    /**
     * Puts a copy of a row, or deletes it if the length is {@link RowHash#DELETED}. A store can prove that it still holds what it
     * was given only if every write came this way, with its {@link RowHash}.
     *
     * @param place see {@link #replace}
     */
    default void write(Table table, byte[] key, int keyLength, byte[] value, int offset, int length, long hash,
            long place) {
        if (length == RowHash.DELETED) delete(table, Arrays.copyOf(key, keyLength));
        else
            put(table, key, keyLength, value, offset, length);
    }

    /** Appends a journal record, kept for ever, and returns its position. */
    long append(byte[] record);

    /** Copies the record, so its buffer may be reused. */
    default long append(byte[] record, int offset, int length) {
        return append(Arrays.copyOfRange(record, offset, offset + length));
    }

    /**
     * Tells the store the ledger's time, before the writes of each log entry. A row of an {@linkplain Table#expires
     * expiring} table that was put when the time was below {@code expiredBeforeMicros} may vanish whenever the store
     * likes; the shard already ignores it, so replicas need not agree on when. The present never goes back, and the
     * other time only while it is before every such row.
     *
     * @param lifeMicros how long such rows usually stay
     */
    void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros);

    /**
     * Says that the journal's records up to a position, and their {@linkplain Table#isByPosition rows}, are never read or
     * written again. They may vanish whenever the store likes. It need not remember this once it is closed.
     */
    default void evict(long floor) {}

    /** The same for a table's rows below a key. */
    default void evict(Table table, byte[] firstKept) {}
}
