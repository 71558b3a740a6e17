package org.payledger.ledger.store;

import java.util.List;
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

    /** Says that these rows will be read soon, so that the store can wait for memory once and not once for each. */
    default void prefetch(Table table, List<byte[]> keys) {}

    /** Visits the rows whose key is at least {@code from}, in unsigned byte order, until the visitor stops. */
    void scan(Table table, byte[] from, RowVisitor visitor);

    /** The position of the last journal record. Positions count from 1 without gaps; 0 means empty. */
    long lastPosition();

    /** The journal record at a position from 1 to {@link #lastPosition}. */
    byte[] read(long position);
}
