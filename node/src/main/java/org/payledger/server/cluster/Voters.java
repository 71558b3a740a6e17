package org.payledger.server.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A shard's voters as its leader sees them, and who may join or leave them. No change gives a zone a majority, or lets a zone's
 * loss stop a shard that would have outlived it, unless the goal itself does.
 *
 * @param answering whether a node answers pings, which the leader is taken to do
 * @param fit whether a node's replica has caught up, which the leader's is taken to have
 * @param uncompared whether a voter is a copy of another, and so confirms none of its answers yet
 */
record Voters(ClusterMap map, List<Integer> nodes, List<Integer> goal, int leader, IntPredicate answering,
        IntPredicate fit, IntPredicate uncompared) {
    Voters {
        answering = answering.or(node -> node == leader);
        fit = fit.or(node -> node == leader);
    }

    /** Whether a node may start to vote. This does not depend on anyone's health, so it holds for the length of a copy. */
    boolean mayPromote(int node) {
        return givesNoMajority(with(node));
    }

    /** Whether a copy may begin. If one more voter makes the shard depend on a zone, another must be free to leave at once. */
    boolean mayAdd(int node) {
        if (!mayPromote(node)) return false;
        Voters more = with(node);
        // Too few voters remain after a forced quorum, and those depend on every zone that they are in.
        return nodes.size() < goal.size() || outlivesNoLess(more)
                || more.surplus().map(more::without).filter(this::outlivesNoLess).isPresent();
    }

    /**
     * The voter that should leave now, if one may. A lost voter goes first, then one that crowds a zone, and then one that is
     * behind. A leader cannot remove itself, so it goes last.
     */
    Optional<Integer> surplus() {
        return surplusBeside(Stream.empty());
    }

    /** The same, while copies are under way that may make voters of these nodes at any moment. */
    Optional<Integer> surplusBeside(Stream<Integer> learners) {
        if (nodes.size() <= goal.size()) return Optional.empty();
        List<Integer> coming = learners.filter(node -> !nodes.contains(node) && mayPromote(node)).toList();
        return nodes.stream().filter(node -> !goal.contains(node) && isDispensable(node))
                .filter(node -> givesNoMajority(without(node)) && coming.stream().allMatch(without(node)::mayPromote))
                .min(Comparator.<Integer, Boolean>comparing(answering::test)
                        .thenComparingLong(node -> -zoneMates(node).count()).thenComparing(fit::test)
                        .thenComparing(node -> node == leader));
    }

    /** The voter of its own zone that a newcomer will replace, if any. */
    Optional<Integer> predecessorOf(int node) {
        List<Integer> leaving = zoneMates(node).filter(mate -> !goal.contains(mate)).toList();
        return with(node).surplus().filter(leaving::contains).or(() -> leaving.stream().findFirst());
    }

    /** The voters once a node has been copied to and promoted. */
    Voters with(int node) {
        return new Voters(map, Stream.concat(nodes.stream(), Stream.of(node)).toList(), goal, leader, answering,
                fit.or(other -> other == node), uncompared.or(other -> other == node));
    }

    /** The other voters in a node's zone. */
    Stream<Integer> zoneMates(int node) {
        return nodes.stream().filter(other -> other != node && shareZone(node, other));
    }

    private Voters without(int node) {
        return new Voters(map, nodes.stream().filter(other -> other != node).toList(), goal, leader, answering, fit,
                uncompared);
    }

    /**
     * A node that answers is not let go while its word is needed. Nor is it while one that stays is behind or down, unless its
     * own zone has a voter to spare.
     */
    private boolean isDispensable(int node) {
        if (!answering.test(node)) return true;
        List<Integer> sources = nodes.stream().filter(other -> map.replicas() > 1 && !uncompared.test(other)
                && (goal.contains(other) ? fit : answering).test(other)).toList();
        if (sources.size() == map.replicas() / 2 + 1 && sources.contains(node)) return false;
        return nodes.stream().filter(goal::contains).allMatch(fit::test) || (zoneMates(node).anyMatch(fit::test)
                && zoneMates(node).count() >= goal.stream().filter(other -> shareZone(node, other)).count()
                && map.replicas() > 1);
    }

    private boolean givesNoMajority(Voters after) {
        Optional<String> zone = ZoneSpread.majorityAmong(map, after.nodes);
        return zone.isEmpty() || zone.equals(ZoneSpread.majorityAmong(map, nodes))
                || zone.equals(ZoneSpread.majorityAmong(map, goal));
    }

    private boolean outlivesNoLess(Voters after) {
        return after.nodes.stream().filter(node -> shareZone(node, node))
                .filter(node -> outlivesZoneOf(node, nodes, fit) && outlivesZoneOf(node, goal, _ -> true))
                .allMatch(node -> outlivesZoneOf(node, after.nodes, after.fit));
    }

    private boolean outlivesZoneOf(int node, List<Integer> voters, IntPredicate works) {
        return voters.stream().filter(other -> works.test(other) && !shareZone(node, other)).count() > voters.size()
                / 2;
    }

    /** A node that the map does not know yet has no zone. */
    private boolean shareZone(int node, int other) {
        return Math.max(node, other) < map.members().size() && map.member(node).sharesZoneWith(map.member(other));
    }
}
