package org.payledger.server.cluster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.payledger.consensus.Examination;
import org.payledger.server.cluster.Inquests.Stance;

/**
 * The replicas that answered one {@linkplain Inquests#survey survey}.
 *
 * @param vouchers by the map with which the survey began
 */
record Panel(Vouchers vouchers, List<Stance> replicas) {
    /**
     * For each other shard its leader, or else its copy that is to be forced. It ends at the first that has neither, since
     * shards are given slots in turn.
     */
    Map<Integer, Stance> speakersBeside(int own) {
        TreeMap<Integer, Stance> all = replicas.stream().filter(replica -> replica.shard() != own)
                .filter(Stance::speaks)
                .collect(Collectors.toMap(Stance::shard, replica -> replica,
                        (one, other) -> other.leads() ? other : one, TreeMap::new));
        int end = 0;
        while (end == own || all.containsKey(end))
            end++;
        return all.headMap(end);
    }

    /** The shards of the map that may hold data, and for which nobody speaks. One that is not yet founded has nothing to say, since it remembers no other shard's milestones. */
    List<Integer> absentBeside(int own) {
        ClusterMap map = vouchers.map();
        List<Integer> unsure = Vouchers.unsure(map, vouchers.self());
        Set<Integer> present = replicas.stream().filter(Stance::speaks).map(Stance::shard).collect(Collectors.toSet());
        return IntStream.range(0, map.placements().size())
                .takeWhile(shard -> map.isFounded(shard) || (unsure.contains(shard) && !vouchers.speakFor(shard)))
                .filter(shard -> shard != own && !present.contains(shard)).boxed().toList();
    }

    /** What becomes of a force request while nobody speaks for these shards. */
    Examination.Ruling without(List<Integer> absent) {
        List<Integer> silent = absent.stream()
                .filter(shard -> replicas.stream().noneMatch(replica -> replica.shard() == shard)).toList();
        if (silent.isEmpty()) {
            return new Examination.Wait("every shard must answer, and the shards " + absent
                    + " have no leader. Start their nodes, or give the force request for them too");
        }
        ClusterMap map = vouchers.map();
        return new Examination.Decline("every shard must answer, and no replica of shard "
                + silent.stream().map(String::valueOf).collect(Collectors.joining(" or ")) + " does. "
                + (silent.stream().noneMatch(shard -> shard < map.placements().size() && map.isNew(shard))
                        ? "Start its nodes and give the force request again, or restore a backup if no copy is left"
                        : "Start every node, the lost ones on empty disks, and give the force request again"),
                false);
    }
}
