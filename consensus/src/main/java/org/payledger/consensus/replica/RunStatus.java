package org.payledger.consensus.replica;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.core.Leader;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;

/** Works out what a running replica says of itself. */
final class RunStatus {
    private final int self;
    private final Raft raft;
    private final SoleVoter soleVoter;
    private final Lookout lookout;
    private final Abstention abstention;
    private final int forcedQuorums;
    private final Backlog backlog = new Backlog();
    private @Nullable ReplicaStatus last;

    RunStatus(int self, Raft raft, SoleVoter soleVoter, Lookout lookout, Abstention abstention, int forcedQuorums) {
        this.abstention = abstention;
        this.lookout = lookout;
        this.soleVoter = soleVoter;
        this.self = self;
        this.raft = raft;
        this.forcedQuorums = forcedQuorums;
    }

    ReplicaStatus at(long applied, boolean stalled, long now) {
        backlog.note(applied, raft.leader() == Raft.NOBODY ? -1 : raft.leaderCommit(), now);
        Membership members = raft.log().membersAt(applied);
        Membership latest = raft.log().members();
        Leader leader = raft.leadership();
        ReplicaStatus.Phase phase;
        if (!stalled && leader != null && leader.isServing() && !raft.isMarkedDamaged()
                && applied >= leader.firstIndex()) {
            phase = ReplicaStatus.Phase.LEADING;
        } else if (raft.trust() != Trust.SURE || raft.isMarkedDamaged()
                || !latest.voters().contains(self)) {
            phase = ReplicaStatus.Phase.REJOINING;
        } else if (stalled || raft.leader() == Raft.NOBODY || !members.isActive(self) || !latest.isActive(self)
                || !backlog.isCaughtUp()) {
            phase = ReplicaStatus.Phase.CATCHING_UP;
        } else {
            phase = ReplicaStatus.Phase.FOLLOWING;
        }
        String problem = phase == ReplicaStatus.Phase.REJOINING
                ? whyRejoining()
                : phase == ReplicaStatus.Phase.CATCHING_UP ? problemOfStanding(latest) : null;
        if (raft.leader() == Raft.NOBODY && lookout.objection() != null && lookout.rivals().isEmpty())
            problem = lookout.objection();
        if (abstention.objection() != null && raft.log().last().index() > 0) problem = abstention.objection();
        // A voter is shown as deactivated from the moment that it may be, and until it certainly is not.
        Membership standing = latest.deactivated().size() > members.deactivated().size() ? latest : members;
        if (last != null && last.phase() == phase && last.appliedIndex() == applied && last.leader() == raft.leader()
                && Objects.equals(last.problem(), problem) && last.deactivated().equals(standing.deactivated())) {
            return last;
        }
        Membership.Joint joint = members.joint();
        last = new ReplicaStatus(phase, raft.leader(), members.voters(), applied, forcedQuorums, problem,
                standing.deactivated(), standing.away(),
                joint == null ? List.of() : List.of(joint.leaving(), joint.heir()));
        return last;
    }

    private @Nullable String problemOfStanding(Membership members) {
        if (members.deactivated().isEmpty()) return null;
        if (raft.leader() != Raft.NOBODY)
            return members.isActive(self)
                    ? null
                    : "it is deactivated, and counts for no majority until it has caught up";
        List<Integer> awaited = raft.silent().stream().filter(members::isActive).toList();
        return awaited.isEmpty()
                ? null
                : "it waits to hear from nodes " + awaited + ", since nodes " + members.deactivated()
                        + " were deactivated while they were out of reach, and count for no majority";
    }

    private String whyRejoining() {
        if (raft.trust() == Trust.SURE && !raft.isMarkedDamaged()) return "it is not yet a member";
        if (raft.leader() != Raft.NOBODY) return "it is catching up, and counts for no majority until then";
        if (!lookout.rivals().isEmpty()) {
            return "nodes " + lookout.rivals() + " hold the shard from another forced quorum. Give an empty disk to"
                    + " whichever nodes the latest force request took for gone";
        }
        List<Integer> silent = raft.silent();
        String waits = silent.isEmpty()
                ? "waits for the others to elect a leader"
                : "waits to hear from nodes " + silent;
        if (!soleVoter.awaited().isEmpty()) {
            waits = "waits for nodes " + soleVoter.awaited() + " to say that they hold no more of the shard, which had"
                    + " only one voter. If they are gone for good, force a quorum again";
        }
        if (raft.trust() == Trust.DAMAGED) return "its disk has lost writes, and it " + waits;
        // A copy from the time of founding looks the same.
        return raft.log().last().term() <= 1
                ? "it is new, and " + waits + ", since a shard starts with its founders"
                : "it cannot prove that its disk is current, and " + waits;
    }
}
