package org.payledger.server.cluster.api;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.NodeReport;

/** Tells a cut link from a dead node, by which of their fellow voters the nodes that report say that they hear. */
final class CutLinks {
    private CutLinks() {}

    /** Sentences for an operator, as seen from the node that has gathered the reports. */
    static List<String> problems(ClusterMap map, int self, Map<Integer, NodeReport> reports) {
        var problems = new TreeSet<String>();
        for (int shard = 0; shard < map.placements().size(); shard++) {
            List<Integer> holders = map.holdersOf(shard);
            for (int node : holders) {
                if (node != self && isHeardByAnother(node, shard, holders, reports))
                    problems.add(describe(self, node));
                for (int other : holders) {
                    if (misses(node, other, shard, reports) && misses(other, node, shard, reports))
                        problems.add(describe(node, other));
                }
            }
        }
        return List.copyOf(problems);
    }

    /** Whether a node has given no report, though one of a shard's holders hears it. */
    static boolean isHeardByAnother(int node, int shard, Collection<Integer> holders,
            Map<Integer, NodeReport> reports) {
        return !reports.containsKey(node) && holders.stream().anyMatch(
                holder -> beside(holder, node, shard, reports).filter(replica -> replica.hears(node)).isPresent());
    }

    private static boolean misses(int node, int other, int shard, Map<Integer, NodeReport> reports) {
        return beside(node, other, shard, reports).filter(replica -> !replica.hears(other)).isPresent();
    }

    /** A node's replica, if it counts another node among its voters. It says nothing of any other. */
    private static Optional<NodeReport.Replica> beside(int node, int voter, int shard,
            Map<Integer, NodeReport> reports) {
        return Optional.ofNullable(reports.get(node)).flatMap(report -> report.replicaOf(shard))
                .filter(replica -> replica.voters() != null && replica.voters().contains(voter));
    }

    private static String describe(int one, int other) {
        return "The link between the nodes " + Math.min(one, other) + " and " + Math.max(one, other)
                + " seems to be cut: both run, but they do not hear each other.";
    }
}
