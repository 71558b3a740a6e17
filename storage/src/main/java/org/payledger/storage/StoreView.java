package org.payledger.storage;

import org.payledger.ledger.store.StoreReader;

/** An unchanging state of a store. One thread at a time reads it, which need not be the shard's. */
public interface StoreView extends StoreReader, AutoCloseable {
    @Override
    void close();
}
