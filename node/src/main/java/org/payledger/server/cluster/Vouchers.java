package org.payledger.server.cluster;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Whose word a survivor that was leaving may take that a new shard never started. The {@link RollCall} passes it by, and tells every
 * node that stays. But one of those may run on an old copy of its disk, so the shard's own founders must answer too.
 *
 * @param reports of the nodes that answer
 */
record Vouchers(ClusterMap map, int self, List<NodeReport> reports) {
    /** The shards that may have been founded without a node's knowledge. */
    static List<Integer> unsure(ClusterMap map, int node) {
        return RollCall.mayPassBy(map, node)
                ? IntStream.range(0, map.placements().size()).filter(shard -> !map.isFounded(shard)).boxed().toList()
                : List.of();
    }

    /** Whether one of their maps shows it if the shard was founded, unless most of its founders' disks are lost or have gone back. */
    boolean speakFor(int shard) {
        List<Integer> answering = reports.stream().map(NodeReport::node).toList();
        Placement placement = map.placements().get(shard);
        // Even if all of these have lost their disks, nobody is left who could know better.
        if (map.present().stream().filter(node -> node.id() != self && mayHaveFounded(node, placement))
                .allMatch(node -> answering.contains(node.id())))
            return true;
        // Those that held shard 0 may be the very nodes whose loss the force request is for.
        List<Integer> founders = (placement.holders().isEmpty() ? placement.goal() : placement.holders()).stream()
                .filter(founder -> !map.placements().getFirst().members().contains(founder)).toList();
        return founders.stream().filter(answering::contains).count() >= Math.min(founders.size(),
                map.replicas() / 2 + 1)
                && reports.stream()
                        .anyMatch(report -> !RollCall.mayPassBy(map, report.node()) && report.remembersRollCalls());
    }

    /** A node that had yet to start may have done so since. Only one that was being drained is given no new shard. */
    private static boolean mayHaveFounded(Member node, Placement shard) {
        return node.state() != Member.State.DRAINING || shard.holders().contains(node.id());
    }
}
