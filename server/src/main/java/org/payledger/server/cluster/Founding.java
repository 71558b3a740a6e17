package org.payledger.server.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.host.Hosts;

/**
 * This node's part in starting the shards that are added to a running cluster. The map names all the founders at once
 * and each writes the same first record, so a shard can do without any one of them from the start. The last founder is
 * listed as joining until the shard's leader has seen all of them catch up, and only then is the shard given slots.
 * One thread at a time calls it.
 */
final class Founding {
    /** Every node of a starting cluster asks shard 0, which must not be swamped while it elects. */
    private static final long RETRY_NANOS_PER_SHARD = Duration.ofMillis(30).toNanos();

    private final Steward.Context node;
    private final Hosts hosts;
    private final BitSet opened = new BitSet();
    /** The latest map at some time in this process's life. No earlier process opened a shard that it had not founded. */
    private @Nullable CompletableFuture<ClusterMap> early;
    private volatile long retryNanos;

    Founding(Steward.Context node, Hosts hosts) {
        this.node = node;
        this.hosts = hosts;
    }

    /** Finds out, without waiting, which shards are older than this process. */
    void prepare() {
        if (early == null || (early.isCompletedExceptionally() && System.nanoTime() - retryNanos > 0)) {
            early = node.register().latest().whenComplete((_, _) -> retryNanos = System.nanoTime()
                    + RETRY_NANOS_PER_SHARD * node.maps().current().placements().size());
        }
    }

    void opened(int shard) {
        opened.set(shard);
    }

    /** Does what the map asks of this node. Returns false if something has to wait for a peer. */
    boolean advance(ClusterMap map, IntConsumer open) throws IOException {
        if (!withFounders(map).equals(map)) node.register().change(this::withFounders).join();
        if (!toFound(map).isEmpty()) {
            // An emptied disk brings back an old map, in which a shard that now holds money may be new.
            ClusterMap latest = node.register().latest().join();
            for (int shard : toFound(latest)) {
                hosts.found(shard, latest.holdersOf(shard), isFirstTime(shard)).join();
                open.accept(shard);
            }
        }
        return unfounded(map).isEmpty();
    }

    /** Founders cannot change until their shard has a leader, so none is named while one of them is silent. */
    private ClusterMap withFounders(ClusterMap map) {
        ClusterMap next = map;
        for (int shard : unfounded(map)) {
            List<Integer> goal = map.placements().get(shard).goal();
            if (goal.stream().allMatch(other -> other == node.self() || node.gossip().isAnswering(other))) {
                next = next.with(shard, Placement.founding(goal));
            }
        }
        return next;
    }

    private List<Integer> unfounded(ClusterMap map) {
        return IntStream.range(0, map.placements().size()).filter(
                shard -> map.holdersOf(shard).isEmpty() && map.placements().get(shard).goal().contains(node.self()))
                .boxed().toList();
    }

    private List<Integer> toFound(ClusterMap map) {
        return map.shardsOn(node.self()).stream().filter(shard -> hosts.get(shard) == null && map.isFounding(shard))
                .toList();
    }

    private boolean isFirstTime(int shard) {
        return !opened.get(shard) && early != null
                && early.handle((map, _) -> map != null && map.holdersOf(shard).isEmpty()).getNow(false);
    }
}
