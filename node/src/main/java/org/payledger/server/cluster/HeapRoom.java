package org.payledger.server.cluster;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How many replicas a node's heap can hold. A shard cannot be removed, so no node is given more. */
public final class HeapRoom {
    private static final int MB_PER_REPLICA = 4;

    private HeapRoom() {}

    public static int ofThisNode() {
        return (int) (Runtime.getRuntime().maxMemory() >> 20) / MB_PER_REPLICA;
    }

    /** How many replicas a new node will have, once it and the others that are joining have started. */
    public static int dueTo(int node, ClusterMap map) {
        ClusterMap started = map;
        for (Member member : map.members()) {
            if (member.state() == Member.State.JOINING) started = started.started(member.id());
        }
        return Math.max(map.shardsOn(node).size(), planned(started, node));
    }

    /** What is wrong if a node with room for so many replicas has more, as a phrase for the operator. */
    public static Optional<String> shortfall(int replicas, @Nullable Integer room) {
        return room == null || replicas <= room
                ? Optional.empty()
                : Optional.of(replicas + " replicas need at least " + replicas * MB_PER_REPLICA
                        + " MB of heap, and it has " + room * MB_PER_REPLICA);
    }

    /**
     * Returns the next map, unless it gives some node more replicas than before and than it has room for. A node that did
     * not say is taken to be as small as the smallest that did.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    public static ClusterMap checked(ClusterMap map, ClusterMap next, List<NodeReport> reports) {
        Integer least = reports.stream().map(NodeReport::replicaRoom).filter(Objects::nonNull).min(Integer::compare)
                .orElse(null);
        for (Member member : next.active()) {
            int replicas = planned(next, member.id());
            Integer room = reports.stream().filter(report -> report.node() == member.id()).findAny()
                    .map(NodeReport::replicaRoom).orElse(least);
            Optional<String> shortfall = shortfall(replicas, room);
            if (shortfall.isPresent() && replicas > planned(map, member.id())) {
                throw new IllegalArgumentException("node " + member.id() + " would run out of memory, since "
                        + shortfall.get() + ": add nodes or heap first");
            }
        }
        return next;
    }

    /** The nodes that the next map gives more replicas. */
    static List<Integer> burdened(ClusterMap map, ClusterMap next) {
        return next.active().stream().map(Member::id).filter(node -> planned(next, node) > planned(map, node)).toList();
    }

    private static int planned(ClusterMap map, int node) {
        return (int) map.placements().stream().filter(shard -> shard.goal().contains(node)).count();
    }
}
