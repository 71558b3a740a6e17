package org.payledger.server.cluster;

import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;

/**
 * Finds out, on the leader of shard 0, which map every node has on its disk. Any node that has held shard 0 may one day be
 * forced to go on alone, and would answer for the slots of a shard that it had never heard of. So a new shard is founded, and
 * later given its first slots, only once all know of it. It belongs to the cluster's loop, but any thread may query it.
 */
public final class RollCall {
    /** Nodes that are well take less than this, and are not worth an operator's attention. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** @param index an entry of shard 0's log by which the map had been written */
    private record Call(ClusterMap map, long index, long startNanos) {}

    private final ClusterContext node;
    private final Supplier<@Nullable ReplicaStatus> firstShard;
    private @Nullable Call call;
    private volatile @Nullable ClusterMap known;
    private volatile List<Integer> awaited = List.of();

    /** @param firstShard the status of this node's replica of shard 0, if it has one */
    public RollCall(ClusterContext node, Supplier<@Nullable ReplicaStatus> firstShard) {
        this.node = node;
        this.firstShard = firstShard;
    }

    /** The version of a map that every node has, or 0 if this node knows of none. */
    public long knownVersion() {
        ClusterMap map = known;
        return map == null ? 0 : map.version();
    }

    /** Whether every node knows that a shard runs where this map has it. */
    public boolean isKnown(ClusterMap map, int shard) {
        ClusterMap everyones = known;
        return everyones != null && shard < everyones.placements().size()
                && everyones.placements().get(shard).members().equals(map.placements().get(shard).members());
    }

    /** Sentences for an operator. */
    public List<String> problems() {
        List<Integer> nodes = awaited;
        return nodes.isEmpty()
                ? List.of()
                : List.of("The new shards wait until the nodes " + nodes
                        + " have recorded them. Start, replace or drain those nodes, or run `payledger cluster wait`,"
                        + " which removes them once their replicas have been rebuilt.");
    }

    /** Asks the nodes once, if some shard waits for that. */
    public CompletableFuture<?> run(Census census) {
        if (leadersIndex() < 0 || node.maps().isRegisterOverruled()) {
            known = null;
            return end();
        }
        if (!isDue(node.map())) return end();
        Call open = call;
        if (open != null) return ask(open, census);
        return node.register().latest().thenCompose(map -> {
            long index = leadersIndex();
            if (index < 0) return DONE;
            var begun = new Call(map, index, node.loop().nanoTime());
            call = begun;
            return ask(begun, census);
        });
    }

    private CompletableFuture<Void> ask(Call open, Census census) {
        List<Integer> needed = needed(node.map());
        return census.survey(needed).thenAcceptAsync(reports -> {
            Set<Integer> have = reports.stream().filter(report -> has(report, open)).map(NodeReport::node)
                    .collect(Collectors.toSet());
            List<Integer> missing = needed.stream().filter(other -> !have.contains(other)).toList();
            if (missing.isEmpty()) {
                known = open.map();
                end();
            } else if (node.loop().nanoTime() - open.startNanos() > PATIENCE_NANOS) {
                awaited = missing;
            }
        }, node.loop());
    }

    private CompletableFuture<Void> end() {
        call = null;
        awaited = List.of();
        return DONE;
    }

    /** The last entry of shard 0 that this node has applied, or -1 unless it leads. */
    private long leadersIndex() {
        ReplicaStatus status = firstShard.get();
        return status != null && status.phase() == ReplicaStatus.Phase.LEADING ? status.appliedIndex() : -1;
    }

    private boolean isDue(ClusterMap map) {
        return IntStream.range(map.slotsAfterMove().shards(), map.placements().size())
                .anyMatch(shard -> map.isFounding(shard)
                        ? knownVersion() < map.version()
                        : map.isFounded(shard) && !isKnown(map, shard));
    }

    /** A node that has yet to start, or only takes callers, holds nothing. One that is being drained is given up once shard 0 has left it. */
    private static List<Integer> needed(ClusterMap map) {
        return map.present().stream().filter(member -> member.state() != Member.State.JOINING && member.takesReplicas())
                .filter(member -> member.state() != Member.State.DRAINING || map.holdersOf(0).contains(member.id()))
                .map(Member::id).toList();
    }

    /** Whether a roll that is called after this map may leave a node out, with no further word from an operator. */
    public static boolean mayPassBy(ClusterMap map, int node) {
        Member.State state = map.member(node).state();
        return (state != Member.State.ACTIVE && state != Member.State.DEAD) || !map.member(node).takesReplicas() || map
                .members().stream()
                .anyMatch(other -> other.state() == Member.State.JOINING && Objects.equals(other.replaces(), node));
    }

    /** The saved map may be damaged later, and an entry that has been applied may not be synced yet, so both are needed. */
    private static boolean has(NodeReport report, Call open) {
        Long saved = report.savedMapVersion();
        return (saved == null || saved >= open.map().version())
                && report.replicaOf(0).filter(replica -> replica.appliedIndex() < open.index()).isEmpty();
    }
}
