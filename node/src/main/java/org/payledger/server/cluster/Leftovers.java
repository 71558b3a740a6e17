package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.payledger.server.cluster.Chore.DONE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;

/**
 * Deletes the replicas that have moved away from this node. The map only suggests which those are, since a forced quorum
 * can set it back. The shard's own leader must say that the replica no longer votes. It belongs to the cluster's loop, but any
 * thread may ask for its problems.
 */
final class Leftovers {
    /** The shard may have moved for want of room, so an archive that stays down must not keep the files here for ever. */
    static final long LONGEST_OFFER_NANOS = TimeUnit.HOURS.toNanos(1);

    private final ClusterContext node;
    private final Hosts hosts;
    private final IntFunction<CompletableFuture<Void>> delete;
    /** The shards that have files here, whether or not they are open. */
    private final NavigableSet<Integer> held = new TreeSet<>();
    /** The shards for which no leader released this node when it last asked. */
    private final BitSet unreleased = new BitSet();
    private final BitSet deleting = new BitSet();
    /** When each shard's leader first released this node. */
    private final Map<Integer, Long> releasedNanos = new HashMap<>();
    private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();

    /** @param delete completes on the cluster's loop */
    Leftovers(ClusterContext node, Hosts hosts, IntFunction<CompletableFuture<Void>> delete) {
        this.node = node;
        this.hosts = hosts;
        this.delete = delete;
    }

    void hold(int shard) {
        held.add(shard);
        failures.remove(shard);
    }

    /** The shards that have files here, and that a map has elsewhere. */
    List<Integer> by(ClusterMap map) {
        return held.headSet(map.placements().size()).stream()
                .filter(shard -> !map.holdersOf(shard).contains(node.self())).toList();
    }

    /** Whether a shard may need this node's replica after all, even if that was closed for a deletion which then failed. */
    boolean mayBeNeeded(int shard) {
        return unreleased.get(shard);
    }

    List<String> problems() {
        return List.copyOf(failures.values());
    }

    CompletableFuture<?> sweep() {
        releasedNanos.keySet().retainAll(by(node.map()));
        return CompletableFuture.allOf(by(node.map()).stream().map(this::sweep).toArray(CompletableFuture<?>[]::new));
    }

    /** The map is read last, since a replica can be added again only once the map lists it. */
    private CompletableFuture<Void> sweep(int shard) {
        if (deleting.get(shard)) return DONE;
        List<Integer> holders = node.map().holdersOf(shard);
        return node.gossip().askLeader(shard).thenComposeAsync(report -> {
            // The files of a shard that the map has nowhere are only set aside.
            boolean released = holders.isEmpty() || report.flatMap(leader -> leader.replicaOf(shard))
                    .filter(leader -> releases(leader, node.self(), statusOf(shard))).isPresent();
            unreleased.set(shard, !released);
            if (!released) return DONE;
            return report.map(leader -> isLogWanted(shard, leader.node())).orElse(completedFuture(false))
                    .thenCompose(wanted -> wanted
                            ? DONE
                            : node.register().latest().thenCompose(
                                    latest -> latest.holdersOf(shard).equals(holders) ? delete(shard) : DONE));
        }, node.loop());
    }

    /** The new replicas began with a checkpoint, so this one may alone have log that the archive lacks. */
    private CompletableFuture<Boolean> isLogWanted(int shard, int leader) {
        ShardHost host = hosts.get(shard);
        long now = node.loop().nanoTime();
        return host == null || node.map().member(node.self()).state() == Member.State.JOINING
                || now - releasedNanos.computeIfAbsent(shard, _ -> now) > LONGEST_OFFER_NANOS
                        ? completedFuture(false)
                        : hosts.logOffers().isWanted(host, leader);
    }

    /** Whether a leader has committed members without a node, and has all that the node's replica has applied. */
    static boolean releases(NodeReport.Replica leader, int self, @Nullable ReplicaStatus own) {
        List<Integer> voters = leader.voters();
        if (voters != null && voters.contains(self)) return false;
        if (own == null) return true;
        if (own.isOpening() || own.caughtUp()) return false;
        Integer forced = leader.forcedQuorums();
        return (forced == null || forced == own.forcedQuorums())
                ? leader.appliedIndex() >= own.appliedIndex()
                : forced > own.forcedQuorums();
    }

    /** Null if it has nothing to lose, whatever forced quorums it has heard of. */
    private @Nullable ReplicaStatus statusOf(int shard) {
        ShardHost host = hosts.get(shard);
        return host == null || host.replica().holdsNothing() ? null : host.replica().status();
    }

    /** Nothing waits for the disk, since one that hangs would keep the node's other replicas here, and its drain from ending. */
    private CompletableFuture<Void> delete(int shard) {
        deleting.set(shard);
        delete.apply(shard).whenComplete((_, failure) -> {
            deleting.clear(shard);
            if (failure == null) {
                held.remove(shard);
                failures.remove(shard);
            } else {
                Throwable cause = failure.getCause() == null ? failure : failure.getCause();
                failures.put(shard, "It cannot dispose of its files of shard " + shard + ": " + cause.getMessage());
            }
        });
        return DONE;
    }
}
