package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Decides whether a new shard's founders start it, or are dismissed so that others may. Silence does not show that they never
 * started, and two groups must never share a shard's number. So both sides ask a register on shard 0 first.
 */
record FoundersFate(BackgroundGateway gateway) {
    private static final Codec<Fate> CODEC = Codec.of(Fate.class);

    /** Nothing changes once some founder that was not dismissed has started. */
    private record Fate(List<Integer> dismissed, boolean started) {}

    /**
     * Whether the operator has given up a founder whose place another node can take. Before cluster version 9 it takes
     * all of them. The register must have the word of any that started, which a forced quorum on shard 0 may have lost.
     */
    static boolean mayBeDismissed(ClusterMap map, int shard) {
        if (Era.followsAForcedQuorum(map.version()) || !map.isFounding(shard)) return false;
        long staying = staying(map, map.holdersOf(shard));
        List<Integer> goal = map.placements().get(shard).goal();
        boolean hasSuccessor = staying < goal.size() && staying(map, goal) == goal.size();
        return staying == 0 || (hasSuccessor && map.clusterVersion() >= Gateway.VERSION_9);
    }

    private static long staying(ClusterMap map, List<Integer> nodes) {
        return nodes.stream().filter(node -> node >= map.members().size() || switch (map.member(node).state()) {
            case DRAINING, REMOVED -> false;
            case JOINING, ACTIVE, DEAD -> true;
        }).count();
    }

    /** Completes with whether the founders that a map names may start. */
    CompletableFuture<Boolean> start(ClusterMap map, int shard) {
        List<Integer> founders = map.holdersOf(shard);
        return change(map, shard, fate -> new Fate(fate.dismissed, !fate.dismissed.containsAll(founders)))
                .thenApply(fate -> !fate.dismissed.containsAll(founders));
    }

    /**
     * Completes with whether they have not started together, and never will. Too few of the dismissed may stay in the cluster to be all
     * of some later founders, since those could then never start.
     */
    CompletableFuture<Boolean> dismiss(ClusterMap map, int shard) {
        List<Integer> founders = map.holdersOf(shard);
        return change(map, shard, fate -> {
            List<Integer> dismissed = Stream.concat(fate.dismissed.stream(), founders.stream()).distinct().toList();
            return staying(map, dismissed) < founders.size() ? new Fate(dismissed, false) : fate;
        }).thenApply(fate -> fate.dismissed.containsAll(founders));
    }

    /** Completes with whether it is certain that no founder has started the shard so far. */
    CompletableFuture<Boolean> isUnstarted(ClusterMap map, int shard) {
        return Era.followsAForcedQuorum(map.version())
                ? completedFuture(false)
                : change(map, shard, fate -> fate).thenApply(fate -> !fate.started);
    }

    private CompletableFuture<Fate> change(ClusterMap map, int shard, UnaryOperator<Fate> change) {
        String name = "founders/" + map.cluster() + "/" + shard;
        return gateway.call(ledger -> ledger.register(name)).thenCompose(read -> {
            Fate fate = read.version() == 0 ? new Fate(List.of(), false) : CODEC.decode(read.value());
            Fate next = fate.started ? fate : change.apply(fate);
            return next.equals(fate)
                    ? completedFuture(fate)
                    : gateway.call(ledger -> ledger.compareAndSet(name, read.version(), CODEC.encode(next)))
                            .thenCompose(_ -> change(map, shard, change));
        });
    }
}
