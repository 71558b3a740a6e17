package org.payledger.server.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Whether a cluster has enough zones that none needs to hold a majority of a shard. */
public final class ZoneSpread {
    private ZoneSpread() {}

    /**
     * Returns the changed map, unless the change gives that up. A node that does not answer can always leave, since its shards
     * need a new replica more than they need a zone.
     *
     * @param leaving the node that is drained, or that the last node of {@code after} replaces
     */
    public static ClusterMap checked(ClusterMap before, ClusterMap after, int leaving, List<NodeReport> reports) {
        // Another node's replacement may start or not.
        List<Member> joiners = after.members().stream().filter(node -> node.state() == Member.State.JOINING).toList();
        ClusterMap done = replaced(after,
                joiners.stream().filter(node -> Objects.equals(node.replaces(), leaving)).toList());
        boolean staysEnough = isEnough(done) && isEnough(replaced(done, joiners))
                && joiners.stream().allMatch(node -> isEnough(replaced(done, List.of(node))));
        if (isEnough(before) && !staysEnough && reports.stream().anyMatch(report -> report.node() == leaving)) {
            throw new IllegalArgumentException("without node " + leaving + ", one zone would hold most of a shard's"
                    + " replicas: start a node in its zone or in a new one first. To accept that instead, stop the node first");
        }
        return after;
    }

    private static ClusterMap replaced(ClusterMap map, List<Member> joiners) {
        ClusterMap done = map;
        for (Member node : joiners) {
            Integer old = node.replaces();
            if (old != null && done.member(old).state() == Member.State.ACTIVE) done = done.started(node.id());
        }
        return done;
    }

    /** Whether a node's replicas can be rebuilt without it, and give no zone a majority that it need not have now. */
    static boolean canSpare(ClusterMap map, Member node) {
        return !isEnough(map) || map.active().stream().allMatch(other -> other.zone().isEmpty())
                || isEnough(map.active().stream().filter(other -> other.id() != node.id()).toList(), map.replicas());
    }

    /** The other nodes of its zone that could take a node's replicas. If none of them answers, the zone is down. */
    static List<Integer> matesOf(ClusterMap map, int node) {
        return map.active().stream().filter(other -> other.id() != node && other.sharesZoneWith(map.member(node)))
                .map(Member::id).toList();
    }

    /** The zone that holds more than half of some nodes. One that the map does not know yet has none. */
    static Optional<String> majorityAmong(ClusterMap map, List<Integer> nodes) {
        List<String> zones = nodes.stream().filter(node -> node < map.members().size())
                .map(node -> map.member(node).zone()).toList();
        return zones.stream().filter(zone -> !zone.isEmpty() && 2 * Collections.frequency(zones, zone) > nodes.size())
                .findFirst();
    }

    /** What a new cluster's operator should know. */
    public static Optional<String> warning(ClusterMap map) {
        return crowding(map).map(text -> "Warning: " + text + " Give the nodes three zones or more, as HOST@ZONE.");
    }

    /** A majority in one zone is a problem if the cluster has had the zones to avoid it. Otherwise it was built so. */
    public static Optional<String> problem(ClusterMap map) {
        List<Member> ever = map.members().stream()
                .filter(node -> node.takesReplicas() && node.state() != Member.State.JOINING).toList();
        return crowding(map).filter(_ -> isEnough(ever, map.replicas())).map(text -> text + (isEnough(map)
                ? " That ends once their replicas have been moved."
                : " Add a node in another zone, or start one that is down."));
    }

    private static Optional<String> crowding(ClusterMap map) {
        List<Integer> shards = IntStream.range(0, map.placements().size()).filter(shard -> {
            List<Integer> members = map.placements().get(shard).members();
            return map.replicas() > 1 && members.size() >= map.replicas() && majorityAmong(map, members).isPresent();
        }).boxed().toList();
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of("One zone holds most replicas of the shards " + shards
                        + ", so losing that zone can lose payments.");
    }

    /** Why the replicas of a node that is silent stay where they are, if that is for the sake of the zones. */
    public static Optional<String> whyNotRebuilt(ClusterMap map, Member silent, Collection<Integer> answering) {
        if (silent.state() != Member.State.ACTIVE || silent.zone().isEmpty() || !map.involves(silent.id())
                || map.active().size() <= map.replicas()) {
            return Optional.empty();
        }
        List<Integer> mates = matesOf(map, silent.id());
        return canSpare(map, silent) && (mates.isEmpty() || mates.stream().anyMatch(answering::contains))
                ? Optional.empty()
                : Optional.of("Start node " + silent.id() + ", or add a node in the zone " + silent.zone()
                        + ". Its replicas are not rebuilt until then, since they should stay in that zone.");
    }

    /** A cluster that has only ever had one zone was meant to be so. */
    public static Optional<String> toDo(ClusterMap map) {
        return isEnough(map) || map.replicas() == 1 || map.active().size() < map.replicas()
                || map.members().stream().map(Member::zone).distinct().count() == 1
                        ? Optional.empty()
                        : Optional.of("Add a node in another zone. One zone holds most of a shard's replicas, so losing"
                                + " that zone can lose payments.");
    }

    private static boolean isEnough(ClusterMap map) {
        return isEnough(map.active(), map.replicas());
    }

    /** A node with no zone shares one with no other. */
    private static boolean isEnough(List<Member> nodes, int replicas) {
        List<String> zones = nodes.stream().map(Member::zone).toList();
        return zones.stream().distinct()
                .mapToInt(zone -> Math.min(Collections.frequency(zones, zone),
                        zone.isEmpty() ? replicas : replicas / 2))
                .sum() >= replicas;
    }
}
