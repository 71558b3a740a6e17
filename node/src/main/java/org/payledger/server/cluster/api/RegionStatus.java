package org.payledger.server.cluster.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.Regions;
import org.payledger.server.cluster.api.ClusterStatus.Shard;

/**
 * A region's part of the status, and what its loss would do at this moment.
 *
 * @param listed false for a zone that is not a region, and still holds replicas
 * @param leading whether callers are sent there, and some node of it is up
 * @param ifLost {@link #SERVES}, {@link #STOPS} or {@link #LOSES_PAYMENTS}
 * @param shardsAtRisk those that might not go on without it
 */
public record RegionStatus(String name, boolean listed, boolean leading, int nodes, int nodesUp, int shardsLed,
        String ifLost, List<Integer> shardsAtRisk) {
    /** Every shard has a majority elsewhere that is fit to go on. */
    public static final String SERVES = "serves";
    /** Some shard might wait, but every acknowledged payment is on a disk elsewhere. */
    public static final String STOPS = "stops";
    /** It holds a majority of some shard, which can acknowledge payments alone, or no other region is known to have them all. */
    public static final String LOSES_PAYMENTS = "loses_payments";

    /** In the regions' order. There are none unless the cluster lists some. */
    static List<RegionStatus> of(ClusterMap map, List<Shard> shards, Map<Integer, NodeReport> reports) {
        Regions regions = map.regions();
        if (regions == null) return List.of();
        Stream<String> holding = shards.stream().flatMap(shard -> shard.replicas().stream())
                .map(node -> map.member(node).zone()).filter(zone -> !zone.isEmpty()).sorted();
        return Stream.concat(regions.order().stream(), holding).distinct()
                .map(zone -> of(zone, regions, map, shards, reports)).toList();
    }

    private static RegionStatus of(String zone, Regions regions, ClusterMap map, List<Shard> shards,
            Map<Integer, NodeReport> reports) {
        List<Integer> nodes = map.present().stream().filter(node -> node.zone().equals(zone)).map(Member::id).toList();
        List<Shard> atRisk = shards.stream().filter(shard -> map.hasSlots(shard.id()))
                .filter(shard -> 2 * outside(zone, map, shard.dependable()) <= voters(map, shard, reports).size())
                .toList();
        boolean losesPayments = atRisk.stream().anyMatch(shard -> !isKeptOutside(zone, map, shard, reports));
        int up = (int) nodes.stream().filter(reports::containsKey).count();
        // The map cannot record another leading region while shard 0 has no leader.
        return new RegionStatus(zone, regions.order().contains(zone), up > 0 && regions.leading().equals(zone),
                nodes.size(), up,
                (int) shards.stream().filter(shard -> nodes.stream().anyMatch(node -> node.equals(shard.leader())))
                        .count(),
                losesPayments ? LOSES_PAYMENTS : atRisk.isEmpty() ? SERVES : STOPS,
                atRisk.stream().map(Shard::id).toList());
    }

    /**
     * Whether every acknowledged payment is on a disk elsewhere. Each was on a majority's, but a replica may have lost its own since.
     * One that is silent is taken to have kept it.
     */
    private static boolean isKeptOutside(String zone, ClusterMap map, Shard shard, Map<Integer, NodeReport> reports) {
        List<Integer> voters = voters(map, shard, reports);
        List<Integer> intact = voters.stream().filter(node -> !reports.containsKey(node) || reports.get(node)
                .replicaOf(shard.id()).filter(replica -> replica.phase() != Phase.REJOINING
                        && replica.phase() != Phase.HALTED)
                .isPresent()).toList();
        boolean hasCurrentCopy = outside(zone, map, shard.caughtUp()) > 0;
        return 2 * outside(zone, map, hasCurrentCopy ? voters : intact) >= voters.size();
    }

    /** By the leader's log, which the map only follows. */
    private static List<Integer> voters(ClusterMap map, Shard shard, Map<Integer, NodeReport> reports) {
        return Optional.ofNullable(shard.leader()).map(reports::get).flatMap(report -> report.replicaOf(shard.id()))
                .map(NodeReport.Replica::voters).orElse(map.placements().get(shard.id()).members());
    }

    /** A node whose zone is not known may be in any. */
    private static long outside(String zone, ClusterMap map, List<Integer> nodes) {
        return nodes.stream().filter(node -> node < map.members().size()).map(node -> map.member(node).zone())
                .filter(other -> !other.isEmpty() && !other.equals(zone)).count();
    }

    /** Steps for an operator. */
    public static Stream<String> toDo(ClusterMap map) {
        Regions regions = map.regions();
        if (regions == null) return Stream.of();
        Stream<String> empty = regions.order().stream().filter(zone -> !map.hasActiveNodeIn(zone))
                .map(zone -> "Add a node in the region " + zone + ", or list another region in its place with"
                        + " `payledger cluster regions`. It has no node that can be given replicas.");
        return Stream.concat(empty, Stream.ofNullable(soleCopy(map.archive())));
    }

    private static @Nullable String soleCopy(@Nullable ArchiveSettings archive) {
        return archive == null || archive.spare() != null
                || (archive.daysOnNodes() == null && archive.hasHistory() == null)
                        ? null
                        : "Run `payledger cluster archive --spare LOCATION`, with a bucket in another region than the archive's."
                                + " Until then, history that leaves the nodes is lost with the archive.";
    }
}
