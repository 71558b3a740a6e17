package org.payledger.tools.simulation;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;

/** Follows one node's maps. Only an operator, by draining or replacing a node, may give one zone most of a shard. */
final class Zones {
    private final Cluster cluster;
    private @Nullable ClusterMap last;

    Zones(Cluster cluster) {
        this.cluster = cluster;
    }

    void look(ClusterMap map) {
        ClusterMap before = last;
        last = map;
        // A forced quorum can set the map back, and has fewer voters for a while.
        if (before == null || before.version() == map.version() || cluster.wasRecovered || map.replicas() == 1
                || map.members().stream().anyMatch(Zones::isOperatorsDoing)) {
            return;
        }
        for (int shard = 0; shard < Math.min(before.placements().size(), map.placements().size()); shard++) {
            var old = before.placements().get(shard);
            var now = map.placements().get(shard);
            cluster.diary.require(!isSpread(before, old.goal()) || !isSpread(before, old.members())
                    || (isSpread(map, now.goal()) && (now.members().size() < map.replicas()
                            || isSpread(map, now.members()))),
                    "No rebuild gives one zone a majority", () -> old + " became " + now + " on " + map.members());
        }
    }

    private static boolean isOperatorsDoing(Member node) {
        return node.state() == Member.State.DRAINING || node.state() == Member.State.REMOVED;
    }

    private static boolean isSpread(ClusterMap map, List<Integer> nodes) {
        List<String> zones = nodes.stream().map(node -> map.member(node).zone()).toList();
        return !zones.isEmpty() && zones.stream()
                .allMatch(zone -> zone.isEmpty() || 2 * Collections.frequency(zones, zone) <= zones.size());
    }
}
