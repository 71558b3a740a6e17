package org.payledger.ledger.protocol;

import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.SlotMap;

/** A transaction that one log entry made with no earlier step, so that nothing tied a retry of it to the same shard. */
public sealed interface Deed {
    /** The slot that keeps the request from being done again. */
    int slot();

    /** When the key was claimed, or the account opened. */
    long time();

    /** An order that came with its claim. */
    record Keyed(KeyHash key, long time, Order order) implements Deed {
        @Override
        public int slot() {
            return key.slot();
        }
    }

    /** An account's opening balance. */
    record Opening(String account, long time) implements Deed {
        @Override
        public int slot() {
            return SlotMap.slotOf(account);
        }
    }
}
