package org.payledger.ledger.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reading half of a {@link Store}. Damage is thrown, never returned. Callers do not change returned arrays. */
public interface StoreReader {
    /** Receives rows in order. It must not write to the store. */
    @FunctionalInterface
    interface RowVisitor {
        /** Returns whether to go on. */
        boolean visit(byte[] key, byte[] value);
    }

    byte @Nullable [] get(Table table, byte[] key);

    /** Like {@link #get}, but points a slice at the value, which is good until the next call on the store. */
    default boolean find(Table table, byte[] key, int keyLength, Slice value) {
        byte[] found = get(table, Arrays.copyOf(key, keyLength));
        if (found != null) value.set(found, 0, found.length);
        return found != null;
    }

    /**
     * Says that these rows will be read soon, so that the store can wait for memory once and not once for each.
     *
     * @return false if reading some may have to wait for the disk; those are {@linkplain Keys#markCold marked}
     */
    default boolean prefetch(Table table, Keys keys) {
        return true;
    }

    default void prefetch(Table table, List<byte[]> keys) {
        Keys copies = new Keys();
        keys.forEach(key -> copies.add(key, 0, key.length));
        prefetch(table, copies);
    }

    /** Says that these rows are about to be read from disk, so that the store can wait for it once and not once for each. It may block. */
    default void readTogether(Table table, Keys keys) {}

    /** Whether every look-up and scan of a table is answered from memory, on the shard's own thread. */
    default boolean isResident(Table table) {
        return true;
    }

    /** Visits the rows whose key is at least {@code from}, in unsigned byte order, until the visitor stops. */
    void scan(Table table, byte[] from, RowVisitor visitor);

    /** The same, but it may pass over any row that was last put while the ledger's time was not after a given one. */
    default void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        scan(table, from, visitor);
    }

    /** Visits every value of a table, in any order, which may be much quicker than a scan. */
    default void forEachValue(Table table, Consumer<Slice> visitor) {
        Slice slice = new Slice();
        scan(table, new byte[0], (_, value) -> {
            slice.set(value, 0, value.length);
            visitor.accept(slice);
            return true;
        });
    }

    /** Whether {@link #read} would be answered without waiting for the disk, or would throw. */
    default boolean prefetchRecord(long position) {
        return true;
    }

    /**
     * How many bytes this reader has gone through to get at journal records. One record may cost as much as all that are
     * stored with it, so a query that reads many limits its work by this.
     */
    default long journalWork() {
        return 0;
    }

    /** The position of the last journal record. Positions count from 1 without gaps; 0 means empty. */
    long lastPosition();

    /** The journal record at a position from 1 to {@link #lastPosition}. */
    byte[] read(long position);

    /** The same, but points a slice at the record, which is good until the next call on the store. */
    default void read(long position, Slice record) {
        byte[] found = read(position);
        record.set(found, 0, found.length);
    }
}
