package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.payledger.ledger.store.StoreReader;

/** Has a worker read what a committed entry still lacks, just before the entry is applied. It belongs to the replica's loop. */
public final class LastFetch {
    /** A store whose layers change during every fetch must still get on. */
    private static final int MAX_FETCHES = 4;

    private final ShardState state;
    private long index;
    private long layerChanges;
    private int fetches;

    public LastFetch(ShardState state) {
        this.state = state;
    }

    /** The state has been replaced. */
    public void forget() {
        index = 0;
    }

    /**
     * Whether an entry may be applied now. If not, {@code wake} runs when it is time to ask again. A fetch is repeated if the
     * store's layers have changed meanwhile, since the loop would then read what the worker did not.
     */
    public boolean isDone(long entryIndex, ByteBuffer entry, Runnable wake) {
        ShardState.Open open = state.get();
        long now = open.store().layerChanges();
        if (entryIndex != index) fetches = 0;
        else if (now == layerChanges || fetches == MAX_FETCHES) return true;
        Batch batch = Batch.decode(entry);
        Consumer<StoreReader> missing = open.shard().prefetcher().prefetch(batch.calls(), batch::beginOn);
        if (missing == null) return true;
        index = entryIndex;
        layerChanges = now;
        fetches++;
        state.fetch(missing, wake);
        return false;
    }
}
