package org.payledger.storage.rocks;

import org.payledger.storage.StoreContract;

class RocksStoreTest extends StoreContract {
    RocksStoreTest() {
        super(new RocksStorage(1 << 20));
    }
}
