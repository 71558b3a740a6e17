package org.payledger.server.host.log;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.payledger.ledger.store.StoreReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a follower whose keys are on disk look them up as soon as it receives an entry, while that is being synced and committed.
 * The store remembers what it found. It belongs to the replica's loop.
 */
public final class EarlyReads {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyReads.class);

    private final ShardState state;
    /** For the index of each entry that a worker is reading for, what to run afterwards. */
    private final Map<Long, Runnable> underWay = new HashMap<>();

    public EarlyReads(ShardState state) {
        this.state = state;
    }

    /** The entry may never be committed, so whatever fails here is left for applying it to meet. */
    public void start(long index, ByteBuffer entry) {
        ShardState.Open open = state.ifOpen();
        if (open == null || underWay.containsKey(index) || !open.store().isShortOfMemory()) return;
        try {
            Batch batch = Batch.decode(entry);
            Consumer<StoreReader> missing = open.shard().prefetcher().prefetch(batch.calls(), batch::beginOn);
            if (missing == null) return;
            underWay.put(index, () -> {});
            state.fetch(missing, () -> underWay.remove(index).run());
        } catch (RuntimeException e) {
            underWay.remove(index);
            LOG.debug("Could not read ahead for an entry", e);
        }
    }

    /** Whether a worker is still reading for an entry. If so, {@code wake} runs once it has finished. */
    public boolean awaits(long index, Runnable wake) {
        return underWay.replace(index, wake) != null;
    }
}
