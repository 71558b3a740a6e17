package org.payledger.consensus.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.engine.Engine;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's side of changing members. The replica that wants in drives it, by asking again and again. A member that
 * has lost its log is first removed, then told to start afresh, then added. That order never needs more of the others
 * than were needed already, and discards nothing until they have committed without it.
 */
final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Invitation {
        final CompletableFuture<Void> accepted = new CompletableFuture<>();
        long heardAtNanos = System.nanoTime();
    }

    private final int group;
    private final Member self;
    private final Engine engine;
    private final Holdings holdings;
    private final Neighbours neighbours;
    private final Map<Integer, Invitation> invitations = new HashMap<>();
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    Admissions(int group, Engine engine, Holdings holdings, Neighbours neighbours) {
        this.group = group;
        this.engine = engine;
        this.holdings = holdings;
        this.neighbours = neighbours;
        self = holdings.log().self();
    }

    synchronized CompletableFuture<Void> invite(int node) {
        if (!engine.leads()) return failure("this replica does not lead");
        if (isSettled() && memberOn(node).isPresent()) return CompletableFuture.completedFuture(null);
        return invitations.computeIfAbsent(node, _ -> new Invitation()).accepted.copy();
    }

    synchronized CompletableFuture<Void> remove(int node) {
        if (node == self.node()) return failure("a leader must hand over before it is removed");
        withdraw(node, "node " + node + " was removed");
        if (!engine.leads()) return failure("this replica does not lead");
        if (!isSettled()) return failure("another change of members is under way");
        return memberOn(node).map(this::dismiss).orElse(CompletableFuture.completedFuture(null));
    }

    synchronized CompletableFuture<Verdict> judge(int node, Request.Join join) {
        Member asker = join.member();
        Invitation invitation = invitations.get(node);
        if (invitation != null) invitation.heardAtNanos = System.nanoTime();
        boolean impostor = node == self.node() || (asker != null && asker.node() != node);
        if (impostor || !engine.leads() || !isSettled()) return CompletableFuture.completedFuture(Verdict.WAIT);
        Optional<Member> present = memberOn(node);
        if (present.isPresent()) {
            if (present.get().equals(asker)) return CompletableFuture.completedFuture(Verdict.WAIT);
            LOG.warn("Group {} is taking node {} back as a new member, since it has lost its log", group, node);
            invitations.computeIfAbsent(node, _ -> new Invitation());
            return dismiss(present.get()).thenApply(_ -> join.fresh() ? Verdict.WAIT : Verdict.REBUILD);
        }
        // The hint covers an invitation that went with an earlier leader. A member that was removed needs a new one.
        boolean wanted = invitation != null || ((asker == null || join.fresh()) && neighbours.isHinted(node));
        if (!wanted) return CompletableFuture.completedFuture(Verdict.WAIT);
        if (asker == null || !join.fresh()) return engine.confirmLeadership().thenApply(_ -> Verdict.REBUILD);
        begin(() -> engine.add(asker));
        return CompletableFuture.completedFuture(Verdict.WAIT);
    }

    /** Completes the invitations that have been taken up, and fails those that no longer can be. */
    synchronized void review() {
        for (var invited : Map.copyOf(invitations).entrySet()) {
            int node = invited.getKey();
            if (!engine.leads()) {
                withdraw(node, "this replica no longer leads");
            } else if (isSettled() && memberOn(node).isPresent()) {
                invitations.remove(node);
                invited.getValue().accepted.complete(null);
            } else if (System.nanoTime() - invited.getValue().heardAtNanos > SILENCE_NANOS) {
                withdraw(node, "node " + node + " has no replica of group " + group + " that asks to join");
            }
        }
    }

    synchronized void close() {
        Map.copyOf(invitations).keySet().forEach(node -> withdraw(node, "the replica has stopped"));
    }

    /** Removes a member, once a majority is seen to be there: a change that cannot commit would block the group. */
    private CompletableFuture<Void> dismiss(Member member) {
        return begin(() -> engine.confirmLeadership().thenCompose(_ -> engine.remove(member)));
    }

    private CompletableFuture<Void> begin(Supplier<CompletableFuture<Void>> step) {
        CompletableFuture<Void> begun = step.get();
        change = begun;
        return begun.copy();
    }

    /** Whether the latest configuration is committed, and no other is on its way. */
    private boolean isSettled() {
        Configuration latest = holdings.configuration();
        return change.isDone() && latest.former().isEmpty()
                && latest.equals(holdings.checkpoints().configurationWith(holdings.log(), engine.appliedIndex()));
    }

    private Optional<Member> memberOn(int node) {
        return holdings.configuration().members().stream().filter(member -> member.node() == node).findFirst();
    }

    private void withdraw(int node, String why) {
        Invitation invitation = invitations.remove(node);
        if (invitation != null) invitation.accepted.completeExceptionally(new ConsensusException(why));
    }

    private static CompletableFuture<Void> failure(String why) {
        return CompletableFuture.failedFuture(new ConsensusException(why));
    }
}
