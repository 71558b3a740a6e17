package org.payledger.server.cluster;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.server.host.log.ClusterVersions;

/** The last step of an upgrade, which raises the cluster's version once every node can serve it. */
public final class Finalization {
    private static final int NODES_NAMED = 10;
    /** These take only seconds. */
    private static final long FEW_RECORDS = 50_000;

    private Finalization() {}

    /** What is left of an upgrade that has begun, as sentences for an operator. */
    public static List<String> toDo(ClusterMap map, List<NodeReport> reports, List<ShardStatus> shards) {
        long left = shards.stream().map(ShardStatus::recordsToBackfill).filter(Objects::nonNull).reduce(0L, Long::sum);
        if (left > FEW_RECORDS) {
            return List.of("Wait while the shards go through " + left + " more records from before version 5."
                    + " Until then, a notification that names a key gets 503, and no slots move.");
        }
        if (shards.stream().anyMatch(shard -> shard.hasRecordsToIndex() != null)) {
            return List.of("Wait while the shards index the refunds, voids and expiries from before version 7."
                    + " Until then, a search by refund, or by the reference of such a hold, may get 503.");
        }
        int next = map.clusterVersion() + 1;
        long ready = reports.stream().filter(report -> report.supports().includes(next)).count();
        if (ready == 0 || map.clusterVersion() < ClusterVersions.THIS_RELEASE.oldest()) return List.of();
        return List.of((!obstacles(next, map, reports).isEmpty()
                ? "Once every node supports the next version, run"
                : "Every node supports the next version, so run")
                + " `payledger cluster finalize`. Until then the rules of version " + next
                + " are off, and so are the fixes that need them.");
    }

    /**
     * The map at a version. Naming the version keeps a request that comes twice, or late, from ending a later upgrade.
     *
     * @param reports of the nodes that answered a moment ago; a node that was added since has none
     * @throws IllegalArgumentException with a message for the operator, if the cluster is not ready
     */
    public static ClusterMap to(int version, ClusterMap map, List<NodeReport> reports) {
        if (version <= map.clusterVersion()) return map;
        List<String> obstacles = obstacles(version, map, reports);
        if (obstacles.isEmpty()) return map.atClusterVersion(version);
        throw new IllegalArgumentException("every node must run a release that supports version " + version + ", but "
                + someOf(obstacles));
    }

    static String someOf(List<String> obstacles) {
        int unnamed = obstacles.size() - NODES_NAMED;
        return String.join(", ", obstacles.stream().limit(NODES_NAMED).toList())
                + (unnamed > 0 ? ", and " + unnamed + " more" : "");
    }

    /** Takes the map to the version that this node goes by, if a forced quorum has put that ahead of it. */
    public static CompletableFuture<?> catchUp(ClusterContext node) {
        int version = node.maps().clusterVersion();
        return version == node.map().clusterVersion() || node.maps().awaitsVersion() || node.maps().isRecovering()
                ? Chore.DONE
                : node.register().change(map -> map.atClusterVersion(Math.max(version, map.clusterVersion())));
    }

    /**
     * A phrase for each node that is not known to support a version. A vacated node that is silent has no vote. If it returns with
     * an earlier release, it is not heard, and stops.
     */
    private static List<String> obstacles(int version, ClusterMap map, List<NodeReport> reports) {
        Map<Integer, ClusterVersions> supported = reports.stream()
                .collect(toMap(NodeReport::node, NodeReport::supports));
        List<String> obstacles = new ArrayList<>();
        for (Member member : map.present()) {
            ClusterVersions range = supported.get(member.id());
            if (range == null && map.isVacated(member)) continue;
            if (range == null) obstacles.add("node " + member.id() + " does not answer");
            else if (!range.includes(version)) obstacles.add("node " + member.id() + " supports " + range);
        }
        return obstacles;
    }
}
