package org.payledger.consensus.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next change of {@link Standing}. A voter that nobody hears is sent away, and is brought back once it has
 * caught up. None of this is needed for safety, which holds whoever is deactivated and whenever.
 */
final class Attendance {
    private final Raft raft;
    private final Leader leader;
    /** When an active follower last said that it hears each voter. */
    private final Map<Integer, Long> noticedAt = new HashMap<>();

    Attendance(Raft raft, Leader leader) {
        this.raft = raft;
        this.leader = leader;
    }

    /** A voter that only the leader cannot reach would be needed if the leader died. */
    void overheard(int by, @Nullable List<Integer> voters) {
        if (voters != null && raft.log.members().isActive(by)) voters.forEach(node -> noticedAt.put(node, raft.now));
    }

    /** The members after the next step, or null if none is due. */
    @Nullable
    Membership next() {
        Membership members = raft.log.members();
        if (!leader.mayChangeMembers() || raft.settings.clusterVersion().getAsInt() < Membership.VERSION_OF_STANDING)
            return null;
        for (int node : members.deactivated()) {
            if (leader.isCaughtUp(node)) return members.moving(node, Standing.ACTIVE);
        }
        for (int node : members.voters()) {
            if (node == raft.self || !isMissing(node, members)) continue;
            Membership next = members.moving(node, Standing.AWAY);
            // A change that cannot commit would take away the quorum that the missing voter could yet complete.
            if (!next.equals(members) && leader.hasQuorumWithout(next, node)) return next;
        }
        return null;
    }

    /** One that is deactivated already loses nothing by being away, and that is when the others gain. */
    private boolean isMissing(int node, Membership members) {
        if (!members.isActive(node)) return true;
        long absence = raft.timing.absence();
        // A new leader first gives the voter time to answer it.
        return raft.silences.nanosOf(node, raft.now) >= absence
                && leader.isSilent(node, Math.min(absence, raft.timing.solitude()))
                && !raft.hasHeardWithin(node, absence)
                && raft.now - noticedAt.getOrDefault(node, -absence) >= absence;
    }
}
