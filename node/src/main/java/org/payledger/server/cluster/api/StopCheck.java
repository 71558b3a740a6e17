package org.payledger.server.cluster.api;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.payledger.server.cluster.api.ClusterStatus.Node;
import org.payledger.server.cluster.api.ClusterStatus.Shard;

/**
 * Whether some nodes can stop together while every shard goes on serving.
 *
 * @param reasons a sentence for each shard that might stop; none if it is safe
 */
public record StopCheck(boolean safe, List<Integer> nodes, List<String> reasons) {
    public static final String PATH = "/v1/cluster/can-stop";

    /** Judges a stop by one status alone. */
    public static StopCheck of(List<Node> all, List<Shard> shards, Collection<Integer> named, String zone) {
        return of(all, shards, named, zone, List.of());
    }

    /**
     * Judges the stop of the nodes that are named, and of those in a zone, which is empty if none is meant.
     *
     * @param reserved the nodes that have been told that they can stop, and so count as down
     * @throws IllegalArgumentException with a message for the operator, if they name no node, or one that is not there
     */
    static StopCheck of(List<Node> all, List<Shard> shards, Collection<Integer> named, String zone,
            List<Integer> reserved) {
        if (named.isEmpty() == zone.isEmpty()) throw new IllegalArgumentException("name either nodes or a zone");
        for (int id : named) {
            if (all.stream().noneMatch(node -> node.id() == id))
                throw new IllegalArgumentException("the cluster has no node " + id);
        }
        List<Node> stopping = all.stream()
                .filter(node -> zone.isEmpty() ? named.contains(node.id()) : node.zone().equals(zone)).toList();
        if (stopping.isEmpty()) throw new IllegalArgumentException("no node is in that zone");
        List<Integer> ids = stopping.stream().map(Node::id).toList();
        // A node that does not answer may only be cut off from the one that asked, so it is judged like any other.
        List<String> reasons = shards.stream().flatMap(shard -> objection(shard, ids, reserved).stream()).toList();
        return new StopCheck(reasons.isEmpty(), ids, reasons);
    }

    /** A node that the shard is moving to may become a voter at any moment, and so raises the majority. */
    private static Optional<String> objection(Shard shard, List<Integer> stopping, List<Integer> reserved) {
        List<Integer> voters = Stream.concat(shard.replicas().stream(), shard.goal().stream()).distinct().sorted()
                .toList();
        if (voters.stream().noneMatch(stopping::contains)) return Optional.empty();
        if (shard.leader() == null) return Optional.of("Shard " + shard.id() + " has no leader.");
        List<Integer> staying = voters.stream().filter(node -> !stopping.contains(node)).toList();
        List<Integer> unfit = staying.stream().filter(node -> !shard.dependable().contains(node)).toList();
        int needed = voters.size() / 2 + 1;
        List<Integer> leaving = staying.stream().filter(node -> reserved.contains(node) && !unfit.contains(node))
                .toList();
        int fit = staying.size() - unfit.size();
        if (fit - leaving.size() >= needed) return Optional.empty();
        String why;
        if (fit >= needed) {
            why = "the nodes " + leaving
                    + " have been told that they can stop. That holds until they have restarted, or for "
                    + StopReservation.LIFE.toMinutes() + " minutes";
        } else if (!shard.replicas().containsAll(shard.goal()) || !shard.goal().containsAll(shard.replicas())) {
            why = "it is being moved";
        } else if (staying.size() < needed) {
            why = "only " + staying.size() + " would be left";
        } else {
            why = "the nodes " + unfit + " are down, cut off from another, behind, deactivated or not yet compared";
        }
        return Optional
                .of("Shard " + shard.id() + " needs " + needed + " of the nodes " + voters + ", and " + why + ".");
    }
}
