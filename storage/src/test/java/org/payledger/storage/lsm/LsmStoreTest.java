package org.payledger.storage.lsm;

import org.payledger.storage.StoreContract;

class LsmStoreTest extends StoreContract {
    LsmStoreTest() {
        super(new LsmStorage(1 << 20));
    }
}
