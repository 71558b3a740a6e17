package org.payledger.server.host.log;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.storage.DurableStore;

/** Watches a store's merges, whose failures no request would show. It belongs to the replica's loop. */
public final class MergeWatch {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Replica<?> replica;
    private long lookAt = Long.MIN_VALUE;
    private volatile @Nullable String problem;

    public MergeWatch(Replica<?> replica) {
        this.replica = replica;
    }

    public void look(DurableStore store, long nowNanos) {
        if (nowNanos < lookAt) return;
        lookAt = nowNanos + PERIOD_NANOS;
        RuntimeException failure = store.mergeFailure();
        problem = failure != null && !replica.reportFault(failure) && store.congested()
                ? "it takes no new requests as a leader, since it cannot merge its files: " + failure.getMessage()
                : null;
    }

    /** Why the store is too far behind with its merges to take new work, or null. Any thread may ask. */
    public @Nullable String problem() {
        return problem;
    }
}
