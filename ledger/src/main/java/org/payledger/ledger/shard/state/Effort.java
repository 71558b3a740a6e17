package org.payledger.ledger.shard.state;

import org.payledger.ledger.store.StoreReader;

/** A limit on how much of the journal one read goes through, so that it ends well before its caller's deadline. */
public final class Effort {
    private static final long PAGE_BYTES = 64 << 20;
    /** Well above what a full frame of small queries takes among records of a usual size. */
    private static final long FRAME_BYTES = 512 << 20;

    private final StoreReader store;
    private final long end;

    private Effort(StoreReader store, long bytes) {
        this.store = store;
        end = store.journalWork() + bytes;
    }

    public static Effort forPage(StoreReader store) {
        return new Effort(store, PAGE_BYTES);
    }

    public static Effort forFrame(StoreReader store) {
        return new Effort(store, FRAME_BYTES);
    }

    public boolean isSpent() {
        return store.journalWork() >= end;
    }
}
