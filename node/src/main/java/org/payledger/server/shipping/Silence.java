package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.Fence;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.Chore;

/** Tells whether anybody still uploads a shard's log, as even an idle leader does. It belongs to the cluster's loop. */
final class Silence {
    private record Seen(List<Extent> log, long sinceNanos) {}

    /** The first look counts as one, and the second may be a dead leader's write that has arrived late. */
    private static final int CHANGES_BORNE = 2;

    private final Loop loop;
    private final long periodNanos;
    private final Map<ShardArchive, Seen> seen = new HashMap<>();
    private final Set<Integer> watching = new HashSet<>();

    Silence(Loop loop, Duration chunkEvery) {
        this.loop = loop;
        periodNanos = Fence.periodFor(chunkEvery).toNanos();
    }

    /** A sentence for the operator, with no full stop. */
    static String refusal(int shard) {
        return "The archive of shard " + shard + " still gets uploads, so nodes that were taken for gone are serving."
                + " Repair the network, or stop those nodes and give the command again";
    }

    /** Looks at a shard that has no leader, so that a force request need not wait for the whole period. */
    void watch(ClusterArchive archive, int shard) {
        if (watching.add(shard)) look(archive, shard).whenComplete((_, _) -> watching.remove(shard));
    }

    /** Completes with true once nothing has been added for a period, or with false. Any loop may call it. */
    CompletableFuture<Boolean> await(ClusterArchive archive, int shard) {
        return Chore.DONE.thenComposeAsync(_ -> await(archive, shard, null, CHANGES_BORNE), loop);
    }

    private CompletableFuture<Boolean> await(ClusterArchive archive, int shard, @Nullable Seen before,
            int changesLeft) {
        long askedNanos = loop.nanoTime();
        return look(archive, shard).thenCompose(now -> {
            long leftNanos = now.sinceNanos + periodNanos - askedNanos;
            int left = before != null && before.sinceNanos == now.sinceNanos ? changesLeft : changesLeft - 1;
            if (leftNanos <= 0 || left < 0) return completedFuture(leftNanos <= 0);
            return loop.after(Math.min(leftNanos, periodNanos / 3)).thenCompose(_ -> await(archive, shard, now, left));
        });
    }

    private CompletableFuture<Seen> look(ClusterArchive archive, int shard) {
        return loop.offload(Loop.Workers.URGENT, () -> archive.shard(shard).survey())
                .thenApply(log -> seen.merge(archive.shard(shard), new Seen(log, loop.nanoTime()),
                        (old, now) -> Extent.haveGrown(old.log, log) ? now : new Seen(log, old.sinceNanos)));
    }
}
