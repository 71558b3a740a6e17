package org.payledger.server.cluster;

import static org.payledger.server.cluster.Chore.DONE;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the map on the survivor of a forced quorum of shard 0. Its own copy may lack nodes, moves of replicas and moves of
 * slots that the other shards have acted on. So it takes any later map that it hears of, and changes nothing, until it has
 * heard from the leader of every other shard. The {@link RollCall} makes sure that it knows which shards there are. It belongs to
 * the cluster's loop, but any thread may ask for its problems.
 */
public final class MapRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(MapRecovery.class);

    private final ClusterContext node;
    private final MapRegister own;
    private final BooleanSupplier leads;
    private final Supplier<CompletableFuture<?>> beforeServing;
    private volatile List<Integer> awaited = List.of();

    /**
     * @param own the register in this node's replica, which it reaches while nobody else may
     * @param beforeServing must succeed before even this node's callers reach shard 0. It is repeated
     */
    public MapRecovery(ClusterContext node, MapRegister own, BooleanSupplier leads,
            Supplier<CompletableFuture<?>> beforeServing) {
        this.beforeServing = beforeServing;
        this.node = node;
        this.own = own;
        this.leads = leads;
    }

    /** Sentences for an operator. */
    public List<String> problems() {
        List<Integer> shards = awaited;
        return shards.isEmpty()
                ? List.of()
                : List.of("After its forced quorum, shard 0 waits to hear from the leaders of the shards " + shards
                        + ". Start their nodes, or force their quorums too. If one of them never started, start every node, the lost ones on empty disks.");
    }

    /** Asks the nodes once, if the map is being recovered. */
    public CompletableFuture<?> run(Census census) {
        Maps maps = node.maps();
        if (!maps.isRecovering() || !leads.getAsBoolean()) {
            awaited = List.of();
            return DONE;
        }
        // The saved map may be older than the register, or may have been damaged.
        return beforeServing.get().thenCompose(_ -> own.read())
                .thenCompose(map -> maps.isRecovering() ? ask(map, census) : DONE);
    }

    private CompletableFuture<Void> ask(ClusterMap map, Census census) {
        List<Integer> others = IntStream.range(1, map.placements().size()).filter(map::isFounded).boxed().toList();
        List<Integer> unheard = Vouchers.unsure(map, node.self());
        List<Integer> nodes = others.isEmpty() && unheard.isEmpty()
                ? List.of()
                : map.members().stream().map(Member::id).toList();
        return census.survey(nodes).thenCompose(reports -> {
            List<NodeReport> leaders = reports.stream()
                    .filter(report -> report.replicas().stream().anyMatch(NodeReport.Replica::leads)).toList();
            Set<Integer> led = leaders.stream().flatMap(report -> report.replicas().stream())
                    .filter(NodeReport.Replica::leads).map(NodeReport.Replica::shard).collect(Collectors.toSet());
            var vouchers = new Vouchers(map, node.self(), reports);
            awaited = Stream.concat(others.stream().filter(shard -> !led.contains(shard)),
                    unheard.stream().filter(shard -> !vouchers.speakFor(shard))).toList();
            if (!awaited.isEmpty()) return DONE;
            return CompletableFuture.allOf((unheard.isEmpty() ? leaders : reports).stream().map(NodeReport::node)
                    .map(node.gossip()::catchUpWith)
                    .toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
                        // A later map may have more shards, so the next round starts from that.
                        if (node.maps().recovered(map)) LOG.info("The cluster map has been recovered");
                    });
        });
    }
}
