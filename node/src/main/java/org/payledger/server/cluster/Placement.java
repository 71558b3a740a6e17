package org.payledger.server.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard is, and where it should be. The shard's own log is the authority on who votes; this follows it.
 *
 * @param members the nodes that hold a replica; empty until the shard has been founded
 * @param joining the node that the shard is being copied to, or its last founder until all of them have caught up
 * @param goal the nodes that should hold it, with the one that should lead it first
 */
public record Placement(List<Integer> members, @Nullable Integer joining, List<Integer> goal) {
    public Placement {
        members = List.copyOf(members);
        goal = List.copyOf(goal);
    }

    /** The placement with which a new shard starts. */
    static Placement founding(List<Integer> goal) {
        return new Placement(goal.subList(0, goal.size() - 1), goal.getLast(), goal);
    }

    /** The nodes that must run a replica. Any other node may delete its files. */
    public List<Integer> holders() {
        return joining == null ? members : Stream.concat(members.stream(), Stream.of(joining)).toList();
    }

    public boolean isSettled() {
        return joining == null && members.size() == goal.size() && members.containsAll(goal);
    }

    /** The nodes that hold the shard or are going to. */
    Stream<Integer> involved() {
        return Stream.concat(holders().stream(), goal.stream()).distinct();
    }
}
