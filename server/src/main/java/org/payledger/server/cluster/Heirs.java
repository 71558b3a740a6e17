package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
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
    public boolean missesMoves(int shard, SlotMap own) {
        if (!areChecked()) return false;
        ClusterMap map = node.map();
        SlotMap grown = SlotMove.afterAll(map.slotsAfterMove(), map.placements().size());
        return Stream.concat(own.ranges().stream(), grown.ranges().stream()).map(SlotMap.Range::from)
                .anyMatch(slot -> (own.shardOf(slot) == shard) != (grown.shardOf(slot) == shard));
    }

    @Override
    public CompletableFuture<Integer> countKept(Tail tail) {
        return Chore.DONE.thenComposeAsync(_ -> catchUp(), node.loop())
                .thenCompose(reports -> countKept(tail, reports));
    }

    /** If this node may have missed a founding, takes in the maps of the others, and gives the reports of those. */
    private CompletableFuture<List<NodeReport>> catchUp() {
        ClusterMap map = node.map();
        if (Vouchers.unsure(map, node.self()).isEmpty()) return completedFuture(List.of());
        List<CompletableFuture<Optional<NodeReport>>> reports = map.present().stream().map(Member::id)
                .filter(other -> other != node.self())
                .map(other -> node.gossip().askReport(other)
                        .thenCompose(report -> report.isEmpty()
                                ? completedFuture(report)
                                : node.gossip().catchUpWith(other).thenApply(_ -> report))
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> reports.stream().flatMap(report -> report.join().stream()).toList());
    }

    private CompletableFuture<Integer> countKept(Tail tail, List<NodeReport> reports) {
        ClusterMap map = node.map();
        int shard = tail.shard();
        SlotMap next = map.slotsAfterMove();
        SlotMap grown = SlotMove.afterAll(next, map.placements().size());
        List<Integer> unsure = Vouchers.unsure(map, node.self());
        var vouchers = new Vouchers(map, node.self(), reports);
        List<Integer> later = IntStream.range(shard + 1, map.placements().size())
                .filter(other -> map.isFounded(other) || (unsure.contains(other) && !vouchers.speakFor(other))).boxed()
                .toList();
        return node.register().gateway.call(ledger -> TailCheck.countKept(ledger, tail, slot -> {
            int last = grown.shardOf(slot);
            if (last < shard) return Stream.concat(Stream.of(last), later.stream()).toList();
            return last == shard && next.shardOf(slot) == shard && map.slots().shardOf(slot) == shard
                    ? List.of()
                    : later;
        }));
    }
}
