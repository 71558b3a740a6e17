package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.TailCheck;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Tail;
import org.payledger.server.host.Tails;

/**
 * Names the shards that a {@link TailCheck} must ask. A growth moves slots to shards that were added later, apart from
 * one that rounding may give to an earlier shard. So shards that are forced together do not wait for each other in a circle.
 */
record Heirs(ClusterContext node) implements Tails {
    @Override
    public boolean areChecked() {
        ClusterMap map = node.map();
        return map.placements().size() > map.genesis().shards();
    }

    @Override
    public CompletableFuture<Integer> countKept(Tail tail) {
        return Chore.DONE.thenComposeAsync(_ -> knowsEveryFounding(), node.loop())
                .thenCompose(knows -> countKept(tail, knows));
    }

    /** A node that is leaving is not told when a shard is founded. Every node that stays is, before any slot moves there. */
    private CompletableFuture<Boolean> knowsEveryFounding() {
        ClusterMap map = node.map();
        if (!RollCall.mayPassBy(map, node.self())
                || IntStream.range(0, map.placements().size()).allMatch(map::isFounded))
            return completedFuture(true);
        var knows = new CompletableFuture<Boolean>();
        CompletableFuture.allOf(map.members().stream().map(Member::id).filter(other -> !RollCall.mayPassBy(map, other))
                .map(other -> node.gossip().askReport(other)
                        .thenCompose(report -> report.filter(NodeReport::remembersRollCalls).isEmpty()
                                ? Chore.DONE
                                : node.gossip().catchUpWith(other).thenRun(() -> {
                                    if (!RollCall.mayPassBy(node.map(), other)) knows.complete(true);
                                })))
                .toArray(CompletableFuture<?>[]::new)).whenComplete((_, _) -> knows.complete(false));
        return knows;
    }

    private CompletableFuture<Integer> countKept(Tail tail, boolean knowsEveryFounding) {
        ClusterMap map = node.map();
        int shard = tail.shard();
        SlotMap next = map.slotsAfterMove();
        SlotMap grown = SlotMove.afterAll(next, map.placements().size());
        List<Integer> later = IntStream.range(shard + 1, map.placements().size())
                .filter(other -> map.isFounded(other) || !knowsEveryFounding).boxed().toList();
        return node.register().gateway.call(ledger -> TailCheck.countKept(ledger, tail, slot -> {
            int last = grown.shardOf(slot);
            if (last < shard) return Stream.concat(Stream.of(last), later.stream()).toList();
            return last == shard && next.shardOf(slot) == shard && map.slots().shardOf(slot) == shard
                    ? List.of()
                    : later;
        }));
    }
}
