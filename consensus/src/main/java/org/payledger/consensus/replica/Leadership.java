package org.payledger.consensus.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.core.Leader;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.RaftLog;

/**
 * What has been asked of one leadership: a hand-over, and changes of members. A new member is first a learner, and
 * becomes a voter once it is sure and has applied the log.
 */
final class Leadership {
    /** An invited node that stays silent this long is given up, and so is a learner that nobody has asked for. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** A learner that has had the log for this long is as far on with applying it as it will get. */
    private static final long APPLYING_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Leader leader;

    private final int self;
    private final RaftLog log;
    private final Map<Integer, CompletableFuture<Void>> joining = new TreeMap<>();
    private final Map<Integer, CompletableFuture<Void>> leaving = new TreeMap<>();
    private final Map<Integer, Integer> predecessors = new TreeMap<>();
    /** When each of the joining nodes first had the log. */
    private final Map<Integer, Long> hadLogAt = new TreeMap<>();
    /** The joining nodes that keep another lineage, each with when it first said so. */
    private final Map<Integer, Long> refusedAt = new TreeMap<>();
    private @Nullable CompletableFuture<Void> handOver;
    private long askedAt;

    Leadership(Leader leader, RaftLog log, int self, long now) {
        this.leader = leader;
        this.log = log;
        this.self = self;
        askedAt = now;
    }

    CompletableFuture<Void> handOver(int node) {
        if (node == self) return CompletableFuture.completedFuture(null);
        if (!leader.handOver(node)) return Jobs.refusal("node " + node + " is not a voter that has caught up");
        handOver = new CompletableFuture<>();
        return handOver;
    }

    /** @param predecessor the voter whose place it takes, or {@link Raft#NOBODY} */
    CompletableFuture<Void> add(int node, int predecessor) {
        predecessors.put(node, predecessor);
        return joining.computeIfAbsent(node, _ -> new CompletableFuture<>()).copy();
    }

    /** An even number of voters may need a learner's answer, so a node that will give none must not stay one. */
    void refusedBy(int node) {
        if (joining.containsKey(node)) refusedAt.putIfAbsent(node, askedAt);
    }

    CompletableFuture<Void> remove(int node) {
        if (node == self) return Jobs.refusal("a leader must hand over before it is removed");
        fail(joining.remove(node), "node " + node + " was removed");
        if (!leader.mayChangeMembers()) return Jobs.refusal("another change of members is under way");
        Membership rest = log.members().removing(node);
        if (!rest.equals(log.members())) {
            // A change that cannot commit would block the group.
            if (!leader.hasQuorumWithout(rest, node)) return Jobs.refusal("the other members have no quorum");
            leader.changeMembers(rest);
            if (rest.voters().contains(node)) return Jobs.refusal("the replacement of another voter has to end first");
        }
        return leaving.computeIfAbsent(node, _ -> new CompletableFuture<>()).copy();
    }

    /** Takes the next step, and answers whoever waits for one that has been applied. */
    void review(long applied, long now) {
        if (handOver != null && !leader.isHandingOver()) {
            CompletableFuture<Void> failed = handOver;
            handOver = null;
            fail(failed, "the node did not take over in time");
        }
        if (!leader.mayChangeMembers() || applied < log.membersIndex()) return;
        Membership members = log.members();
        if (!leaving.isEmpty()) {
            int node = leaving.keySet().iterator().next();
            if (members.all().contains(node)) leader.changeMembers(members.removing(node));
            else
                Objects.requireNonNull(leaving.remove(node)).complete(null);
        } else if (!joining.isEmpty()) {
            askedAt = now;
            advance(joining.keySet().iterator().next(), members, now);
        } else if (!members.learners().isEmpty() && now - askedAt > PATIENCE_NANOS) {
            leader.changeMembers(members.removing(members.learners().getFirst()));
        }
    }

    /** Ends it. A hand-over has succeeded if the replica runs on. */
    void end(boolean runsOn) {
        List<CompletableFuture<Void>> waiting = new ArrayList<>(joining.values());
        waiting.addAll(leaving.values());
        if (handOver != null && runsOn) handOver.complete(null);
        fail(handOver, "the replica has stopped");
        waiting.forEach(future -> fail(future, "this replica no longer leads"));
    }

    private void advance(int node, Membership members, long now) {
        if (members.voters().contains(node)) {
            Objects.requireNonNull(joining.remove(node)).complete(null);
        } else if (refusedAt.containsKey(node)) {
            if (members.learners().contains(node)) leader.changeMembers(members.removing(node));
            else if (now - Objects.requireNonNull(refusedAt.get(node)) > PATIENCE_NANOS) {
                refusedAt.remove(node);
                fail(joining.remove(node), "node " + node + " holds the group from another forced quorum");
            }
        } else if (!members.learners().contains(node)) {
            hadLogAt.remove(node);
            leader.changeMembers(members.adding(node));
        } else if (leader.isCaughtUp(node)) {
            Membership next = leader.promoting(node, predecessors.getOrDefault(node, Raft.NOBODY));
            // Beside a dead voter every answer would need its confirmation, and so wait for its backlog.
            boolean ready = now - hadLogAt.computeIfAbsent(node, _ -> now) >= APPLYING_NANOS || leader.keepsPace(node);
            if (ready && leader.hasQuorumWithout(next, Raft.NOBODY)) leader.changeMembers(next);
        } else if (leader.isSilent(node, PATIENCE_NANOS)) {
            leader.changeMembers(members.removing(node));
            fail(joining.remove(node), "node " + node + " has no replica of the group that answers");
        }
    }

    private static void fail(@Nullable CompletableFuture<Void> future, String why) {
        if (future != null) future.completeExceptionally(new ConsensusException(why));
    }
}
