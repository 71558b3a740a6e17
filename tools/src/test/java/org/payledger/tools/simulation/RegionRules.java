package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Placement;
import org.payledger.server.cluster.Regions;

/** Holds one node's maps to the rules of placement in regions. */
final class RegionRules {
    /** A region that has returned waits a minute for the lead, and a leader whose handovers did not last waits as long again. */
    private static final Duration RETURN = Duration.ofMinutes(3);

    private final Diary diary;
    private @Nullable ClusterMap last;

    RegionRules(Diary diary) {
        this.diary = diary;
    }

    void look(ClusterMap map) {
        Regions regions = map.regions();
        if (regions == null || (last != null && last.version() == map.version())) return;
        last = map;
        for (Placement shard : map.placements()) {
            diary.require(zonesOf(map, shard.goal()).equals(regions.order()),
                    "A goal has one node of each region, in their order", () -> shard + " in " + map);
        }
        diary.require(
                map.gateways().stream().flatMap(own -> zonesOf(map, own).stream()).allMatch(regions.leading()::equals),
                "Gateways are in the leading region", () -> map.gateways() + " in " + map);
        diary.require(map.leadersFirst().stream().allMatch(goal -> map.member(goal.getFirst()).zone()
                .equals(regions.leading())), "Calls go first to the leading region", map::toString);
    }

    /** Once the faults have ended, the first region must come to lead everything, and every node must know it. */
    static void awaitFirstRegion(Cluster cluster) {
        Regions regions = cluster.map().regions();
        if (regions == null) return;
        String first = regions.order().getFirst();
        // A machine that keeps stalling is not fit to lead.
        cluster.nodesIn(first).forEach(id -> cluster.machine(id).setStumbles(false));
        cluster.await(() -> leads(cluster, first), RETURN);
        cluster.demand("the lead in " + first, () -> leads(cluster, first));
        cluster.demand("a cluster that is well", cluster::isWell);
    }

    /** Whether a region leads every shard, and just the running nodes outside it say that they are far. */
    static boolean leads(Cluster cluster, String region) {
        ClusterMap map = cluster.map();
        return IntStream.range(0, map.placements().size())
                .allMatch(shard -> zonesOf(map, cluster.leadersOf(shard)).equals(List.of(region)))
                && map.present().stream().allMatch(member -> {
                    NodeProcess node = cluster.up(member.id());
                    return node == null || node.node().isFar() != member.zone().equals(region);
                });
    }

    private static List<String> zonesOf(ClusterMap map, List<Integer> nodes) {
        return nodes.stream().map(node -> map.member(node).zone()).toList();
    }
}
