package org.payledger.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of itself and its group at one moment.
 *
 * @param leader the node that is thought to lead, or {@link #NO_LEADER}
 * @param members the voters as of the last entry applied here, in rising order; empty if none is known
 * @param forcedQuorums how often an operator has forced the group's quorum, as far as a running replica knows
 * @param problem why the replica is halted or rejoining, or what else is wrong, as a sentence for an operator
 * @param deactivated the voters that count for no majority, in rising order. One that is out of reach does not know that it is
 *        among them, so the leader's list is the one to go by
 * @param away those of the deactivated in whose place another voter may be unsure, as after a reboot
 * @param joint the two members that share one vote while one takes the other's place, or else empty
 */
public record ReplicaStatus(Phase phase, int leader, List<Integer> members, long appliedIndex, int forcedQuorums,
        @Nullable String problem, List<Integer> deactivated, List<Integer> away, List<Integer> joint) {
    public static final int NO_LEADER = -1;
    /** Part of the problem of a replica that cannot catch up until its disk has more room. */
    public static final String LACKS_ROOM = "its disk lacks room for a copy of a peer's state";

    /** What a replica is doing. */
    public enum Phase {
        /** Its disk may have forgotten something, or it is not yet a voter. It answers nothing. */
        REJOINING,
        /** It is a member, but has no leader, is well behind it or is deactivated. */
        CATCHING_UP,
        FOLLOWING,
        /** It leads, and has applied everything that earlier leaders committed. */
        LEADING,
        /** It has stopped, and tries again by itself after a pause unless it was closed. */
        HALTED
    }

    public ReplicaStatus {
        members = List.copyOf(members);
        deactivated = List.copyOf(deactivated);
        away = List.copyOf(away);
        joint = List.copyOf(joint);
    }

    /** A status in which every voter is active. */
    public ReplicaStatus(Phase phase, int leader, List<Integer> members, long appliedIndex, int forcedQuorums,
            @Nullable String problem) {
        this(phase, leader, members, appliedIndex, forcedQuorums, problem, List.of(), List.of(), List.of());
    }

    /** Whether a node is a voter that is neither deactivated nor away. */
    public boolean isActive(int node) {
        return members.contains(node) && !deactivated.contains(node);
    }

    /** Whether it has yet to read its files. */
    public boolean isOpening() {
        return phase == Phase.CATCHING_UP && members.isEmpty();
    }

    public boolean caughtUp() {
        return phase == Phase.FOLLOWING || phase == Phase.LEADING;
    }
}
