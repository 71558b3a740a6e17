package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;

/** Notes which of the {@linkplain Rare#OF_LOSSES rare states} a loss meets. Make it just before the doomed nodes are cut off. */
final class LossCircumstances {
    private final Cluster cluster;
    private final List<Integer> doomed;
    /** The shards that will lose their majority, each with its present leaders. */
    private final Map<Integer, List<Integer>> leaders = new HashMap<>();
    private final Set<Rare> met = EnumSet.noneOf(Rare.class);

    LossCircumstances(Cluster cluster, List<Integer> doomed) {
        this.cluster = cluster;
        this.doomed = doomed;
        ClusterMap map = cluster.map();
        IntStream.range(0, map.placements().size())
                .filter(shard -> 2 * map.holdersOf(shard).stream().filter(doomed::contains).count() > map.replicas())
                .forEach(shard -> leaders.put(shard, cluster.leadersOf(shard)));
    }

    /** The nodes that hold none of the shards that will lose their majority. */
    List<Integer> outsiders() {
        ClusterMap map = cluster.map();
        return cluster.ids().stream()
                .filter(id -> !doomed.contains(id) && cluster.up(id) != null && id < map.members().size()
                        && map.shardsOn(id).stream().noneMatch(leaders::containsKey))
                .toList();
    }

    /** Call it just before the loss. */
    void noteLoss() {
        ClusterMap map = cluster.map();
        if (!map.areSlotsEven()) met.add(Rare.LOSS_DURING_GROWTH);
        else if (map.placements().size() > cluster.plan.shards()) met.add(Rare.LOSS_AFTER_GROWTH);
        if (cluster.lineages.forcings() > 0) {
            met.add(cluster.running().stream().flatMap(node -> node.hosts().stream()).anyMatch(ShardHost::isUnsound)
                    ? Rare.LOSS_DURING_A_MENDING
                    : Rare.LOSS_AFTER_A_MENDING);
        }
        if (cluster.running().stream().anyMatch(node -> !doomed.contains(node.id)
                && node.map().version() < map.version() && node.map().shardsOn(node.id).contains(0))) {
            met.add(Rare.LOSS_WITH_AN_OLD_MAP);
        }
        leaders.keySet().removeIf(shard -> cluster.leadersOf(shard).stream().noneMatch(doomed::contains));
    }

    /** Call it once a force request has been obeyed. A loss that ends in another way counts for nothing. */
    void noteForced(Set<Integer> forcedBefore, List<Integer> forcedNow, WrongClocks clocks) {
        if (clocks.any(Duration::isPositive)) met.add(Rare.LOSS_WITH_CLOCKS_AHEAD);
        if (clocks.any(Duration::isNegative)) met.add(Rare.LOSS_WITH_CLOCKS_BEHIND);
        if (forcedBefore.stream().anyMatch(earlier -> forcedNow.stream().anyMatch(shard -> !shard.equals(earlier))))
            met.add(Rare.ANOTHER_SHARD_FORCED_LATER);
        cluster.diary.reached.addAll(met);
        leaders.forEach((shard, former) -> {
            if (cluster.leadersOf(shard).stream().anyMatch(former::contains))
                cluster.diary.reached.add(Rare.LOSS_ON_A_DEPOSED_LEADER);
        });
    }
}
