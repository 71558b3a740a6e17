package org.payledger.server.cluster;

import static java.util.Objects.requireNonNullElse;
import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.host.Hosts;

/**
 * This node's part in starting the shards that are added to a running cluster. The map names all the founders at once
 * and each writes the same first record, so a shard can do without any one of them from the start. The last founder is
 * listed as joining until the shard's leader has seen all of them catch up, and only then is the shard given slots.
 * It belongs to the cluster's loop.
 */
final class Founding {
    /** Every node of a starting cluster asks shard 0, which must not be swamped while it elects. */
    private static final long RETRY_NANOS_PER_SHARD = Duration.ofMillis(30).toNanos();

    private final ClusterContext node;
    private final Hosts hosts;
    private final IntConsumer open;
    private final FoundersFate fate;
    private final BitSet opened = new BitSet();
    /** The latest map at some time in this process's life. No earlier process opened a shard that it had not founded. */
    private @Nullable CompletableFuture<ClusterMap> early;
    /** Nor did one open these, which had founders by then, since none of those had started them. */
    private final Set<Integer> unstarted = ConcurrentHashMap.newKeySet();
    private long retryNanos;
    /** For each shard that is to be founded here, the version of the first map in which this process saw that. */
    private final Map<Integer, Long> namedAt = new TreeMap<>();
    private long askedNanos;

    Founding(ClusterContext node, Hosts hosts, IntConsumer open) {
        this.node = node;
        this.hosts = hosts;
        this.open = open;
        fate = new FoundersFate(node.register().gateway);
        askedNanos = node.loop().nanoTime();
    }

    /** Finds out, without waiting, which shards are older than this process. */
    void prepare() {
        if (early == null || (early.isCompletedExceptionally() && node.loop().nanoTime() - retryNanos > 0)) {
            early = node.register().latest().thenCompose(this::noteUnstarted)
                    .whenComplete((_, _) -> retryNanos = node.loop().nanoTime()
                            + RETRY_NANOS_PER_SHARD * node.map().placements().size());
        }
    }

    private CompletableFuture<ClusterMap> noteUnstarted(ClusterMap map) {
        return CompletableFuture.allOf(IntStream.range(0, map.placements().size()).filter(map::isFounding)
                .mapToObj(shard -> fate.isUnstarted(map, shard).thenAccept(isSo -> {
                    if (isSo) unstarted.add(shard);
                })).toArray(CompletableFuture<?>[]::new)).thenApply(_ -> map);
    }

    void opened(int shard) {
        opened.set(shard);
    }

    boolean wasOpened(int shard) {
        return opened.get(shard);
    }

    /** Does what the map asks of this node. Completes with false if something has to wait for a peer. */
    CompletableFuture<Boolean> advance(ClusterMap map) {
        CompletableFuture<?> named = withFounders(map).equals(map) ? DONE : node.register().change(this::withFounders);
        // An emptied disk brings back an old map, in which a shard that now holds money may be new.
        return named.thenCompose(_ -> dismissFounders(map)).thenCompose(_ -> knownToAll(map))
                .thenCompose(shards -> shards.isEmpty()
                        ? DONE
                        : node.register().latest().thenCompose(latest -> found(shards, latest)))
                .thenApply(_ -> unfounded(map).isEmpty() && toFound(map).isEmpty());
    }

    /** Those of the shards to be founded here whose founders every node has heard of, by the {@link RollCall}. */
    private CompletableFuture<List<Integer>> knownToAll(ClusterMap map) {
        List<Integer> shards = toFound(map);
        namedAt.keySet().retainAll(shards);
        shards.forEach(shard -> namedAt.putIfAbsent(shard, map.version()));
        if (shards.isEmpty() || node.loop().nanoTime() - askedNanos < RETRY_NANOS_PER_SHARD * map.placements().size())
            return CompletableFuture.completedFuture(List.of());
        askedNanos = node.loop().nanoTime();
        return node.gossip().askLeader(0).thenComposeAsync(leader -> {
            // A leader of the release before calls no roll.
            long known = leader.map(report -> requireNonNullElse(report.knownMapVersion(), Long.MAX_VALUE)).orElse(0L);
            List<Integer> called = namedAt.entrySet().stream().filter(named -> named.getValue() <= known)
                    .map(Map.Entry::getKey).toList();
            return called.isEmpty() ? begunElsewhere(map, shards) : CompletableFuture.completedFuture(called);
        }, node.loop());
    }

    /** Another founder that runs a shard has heard the end of its roll call, which a new leader of shard 0 does not know of. */
    private CompletableFuture<List<Integer>> begunElsewhere(ClusterMap map, List<Integer> shards) {
        List<CompletableFuture<Optional<NodeReport>>> reports = shards.stream().map(map::holdersOf)
                .flatMap(List::stream)
                .distinct().filter(other -> other != node.self() && node.gossip().isAnswering(other))
                .map(node.gossip()::askReport).toList();
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new)).thenApplyAsync(_ -> shards.stream()
                .filter(shard -> reports.stream().flatMap(report -> report.join().stream())
                        .flatMap(report -> report.replicaOf(shard).stream()).map(NodeReport.Replica::voters)
                        .anyMatch(map.holdersOf(shard).stream().sorted().toList()::equals))
                .toList(), node.loop());
    }

    private CompletableFuture<Void> found(List<Integer> shards, ClusterMap latest) {
        return CompletableFuture.allOf(toFound(latest).stream().filter(shards::contains)
                .map(shard -> dismissFounders(latest, shard).thenCompose(_ -> fate.start(latest, shard))
                        .thenCompose(may -> may && hosts.get(shard) == null
                                ? hosts.found(shard, latest.holdersOf(shard), isFirstTime(shard))
                                        .thenRunAsync(() -> open.accept(shard), node.loop())
                                : DONE))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** A shard that is meant for this node now, and which has lost a founder to a drain before any started it, is named anew. */
    private CompletableFuture<Void> dismissFounders(ClusterMap map) {
        return CompletableFuture.allOf(IntStream.range(0, map.placements().size())
                .filter(shard -> map.placements().get(shard).goal().contains(node.self())
                        && FoundersFate.mayBeDismissed(map, shard))
                .mapToObj(shard -> node.register().latest().thenCompose(latest -> dismissFounders(latest, shard)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> dismissFounders(ClusterMap map, int shard) {
        if (!FoundersFate.mayBeDismissed(map, shard)) return DONE;
        return fate.dismiss(map, shard).thenCompose(dismissed -> dismissed
                ? node.register().change(latest -> latest.holdersOf(shard).equals(map.holdersOf(shard))
                        ? latest.with(shard, new Placement(List.of(), null, latest.placements().get(shard).goal()))
                        : latest).thenCompose(_ -> DONE)
                : DONE);
    }

    /** Founders can hardly change until their shard has a leader, so none is named while one of them is silent. */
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
                && early.handle(
                        (map, _) -> map != null && (map.holdersOf(shard).isEmpty() || unstarted.contains(shard)))
                        .getNow(false);
    }
}
