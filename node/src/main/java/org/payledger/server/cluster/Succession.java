package org.payledger.server.cluster;

import static java.util.Comparator.comparing;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.server.cluster.Member.State;

/**
 * How a node that joins with a token takes a silent node's place. The silent one is only marked as dead, since it may be cut off
 * or restarting. If it returns, the cluster has grown by a node. If it does not, it is removed.
 */
final class Succession {
    private Succession() {}

    /**
     * The nodes whose place a newcomer takes if they are silent: those of its kind, in its zone or at its address. One of another zone
     * keeps its place if the rebuilding would give some zone a shard's majority.
     */
    static List<Member> candidates(ClusterMap map, int node) {
        Member heir = map.member(node);
        if (heir.state() != State.JOINING || heir.admission() == null) return List.of();
        return map.members().stream()
                .filter(old -> (old.state() == State.ACTIVE || old.state() == State.DEAD) && !hasHeir(map, old.id()))
                .filter(old -> old.takesReplicas() == heir.takesReplicas())
                .filter(old -> old.zone().equals(heir.zone()) || (old.sharesAddressWith(heir)
                        && (map.regions() != null || ZoneSpread.canSpare(map.with(heir.with(State.ACTIVE)), old))))
                .toList();
    }

    /** Gives shards to a node that has started. One that came with a token takes the place of a silent candidate. */
    static ClusterMap started(ClusterMap map, int node, Collection<Integer> silent) {
        Member heir = map.member(node);
        Optional<Member> old = candidates(map, node).stream().filter(other -> silent.contains(other.id()))
                .min(comparing((Member other) -> !other.sharesAddressWith(heir))
                        .thenComparing(other -> !map.involves(other.id())));
        return old.map(gone -> Planner.plan(map.with(gone.with(State.DEAD))
                .with(heir.with(State.ACTIVE).inCell(gone.cell()).replacing(gone.id()))))
                .orElseGet(() -> map.started(node));
    }

    /** Whether a node that has started has taken this one's place. */
    static boolean hasHeir(ClusterMap map, int node) {
        return heirsOf(map, node).findAny().isPresent();
    }

    /** Takes a dead node back, unless its address has gone to another. Its heir stays, as one more node. */
    static ClusterMap returned(ClusterMap map, Member dead) {
        if (map.isSuperseded(dead)) return map;
        ClusterMap next = map.with(dead.with(State.ACTIVE));
        for (Member heir : heirsOf(map, dead.id()).toList())
            next = next.with(heir.replacing(null));
        return Planner.plan(next);
    }

    /**
     * Whether a node is to be removed if it stays silent. While a shard is new, only an operator removes a node that has held
     * replicas: the {@link RollCall} would pass it by, and the operator's map must show that.
     */
    static boolean isExpendable(ClusterMap map, Member node) {
        if (node.state() == State.JOINING) return node.admission() != null;
        return map.isVacated(node) && hasHeir(map, node.id())
                && IntStream.range(0, map.placements().size()).noneMatch(map::isNew);
    }

    private static Stream<Member> heirsOf(ClusterMap map, int node) {
        return map.members().stream().filter(heir -> heir.admission() != null && heir.state() != State.JOINING
                && Objects.equals(heir.replaces(), node));
    }
}
