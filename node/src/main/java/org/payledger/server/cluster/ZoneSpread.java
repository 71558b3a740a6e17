package org.payledger.server.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Whether a cluster has enough zones that none needs to hold a majority of a shard. */
final class ZoneSpread {
    private ZoneSpread() {}

    /**
     * Returns the changed map, unless the change gives that up. A node that does not answer can always leave, since its shards
     * need a new replica more than they need a zone.
     *
     * @param leaving the node that is drained, or that the last node of {@code after} replaces
     */
    static ClusterMap checked(ClusterMap before, ClusterMap after, int leaving, List<NodeReport> reports) {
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

    /** A cluster that has only ever had one zone was meant to be so. */
    static Optional<String> toDo(ClusterMap map) {
        return isEnough(map) || map.replicas() == 1 || map.active().size() < map.replicas()
                || map.members().stream().map(Member::zone).distinct().count() == 1
                        ? Optional.empty()
                        : Optional.of("Add a node in another zone. One zone holds most of a shard's replicas, so losing"
                                + " that zone can lose payments.");
    }

    /** A node with no zone shares one with no other. */
    private static boolean isEnough(ClusterMap map) {
        List<String> zones = map.active().stream().map(Member::zone).toList();
        return zones.stream().distinct()
                .mapToInt(zone -> Math.min(Collections.frequency(zones, zone),
                        zone.isEmpty() ? map.replicas() : map.replicas() / 2))
                .sum() >= map.replicas();
    }
}
