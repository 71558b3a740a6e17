package org.payledger.consensus.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Leader;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;
import org.payledger.consensus.replica.Opening.Plan;
import org.payledger.consensus.replica.Request.Answer;

/**
 * Decides when a replica gives up files that are or may be damaged. A leader must first have found its own sound, and be
 * able to do without this replica. Until then the replica runs on if it can, and leaves its files alone if it cannot.
 */
final class Repair {
    /** In election timeouts: how long a replica that has stopped in doubt asks to be excused. */
    private static final int DOUBT_TIMEOUTS = 15;
    private static final long FIRST_TENURE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_TENURE_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long PROMISE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long NEVER = Long.MAX_VALUE;

    final Damage damage;

    private final Site site;
    private final ReplicaClock clock;
    private final Consumer<Plan> open;
    /** Why the replica has no files that it can use, while it waits for the others. */
    private Halt.@Nullable Remedy lost;
    private long electingSince = NEVER;
    private boolean asking;
    private long askAt;
    /** Until when a leader that was checking its files is counted on. */
    private long promisedUntil;
    /** When it was last anything but a damaged leader that does not serve. */
    private long hopefulAt;
    private long handOverAt;
    private long stalledHandOverAt;
    private long tenureNanos = FIRST_TENURE_NANOS;
    private int handOvers;

    Repair(Site site, ReplicaClock clock, Consumer<Plan> open) {
        this.site = site;
        this.clock = clock;
        this.open = open;
        damage = new Damage(site.loop());
    }

    /** Has a running replica with damage stop when it may. A leader first makes way for each other voter in turn. */
    void tend(Run<?> run, Jobs jobs, long now) {
        if (run.isStalled() && !damage.isSuspected()) {
            jobs.halt(new Halt(Halt.Remedy.RESTART, "its disk reads again"));
            return;
        }
        if (!damage.isKnown() || run.raft.leader() != site.self() || run.serving() != null) hopefulAt = now;
        boolean mustMakeRoom = damage.stateMustMakeRoom() && run.raft.wantedCheckpoint() != null;
        if (!(damage.isKnown() || mustMakeRoom) || run.raft.leader() == Raft.NOBODY) return;
        if (run.raft.leader() != site.self()) {
            ask(run.raft.leader(), new Request.Excuse(true, run.lineage), () -> {
                // The damaged file may have gone meanwhile.
                String problem = damage.problem();
                if (problem != null) jobs.halt(new Halt(Halt.Remedy.DOUBT, problem));
            });
        } else if (run.isStalled()) {
            // It serves nothing, so it leads only for as long as the others need its log.
            if (now < stalledHandOverAt) return;
            if (handOver(run)) stalledHandOverAt = now + FIRST_TENURE_NANOS;
            else if (now - hopefulAt >= FIRST_TENURE_NANOS) run.handle(run.raft::abdicate);
        } else if (now >= handOverAt && makeWay(run, now)) {
            handOverAt = now + tenureNanos;
            tenureNanos = Math.min(2 * tenureNanos, MAX_TENURE_NANOS);
        }
    }

    private boolean makeWay(Run<?> run, long now) {
        if (heirs(run).isEmpty()) return false;
        if (run.serving() != null) return handOver(run);
        // It may never commit, if a follower that it needs has to copy the damaged file.
        if (now - hopefulAt < tenureNanos) return false;
        run.handle(run.raft::abdicate);
        return true;
    }

    private boolean handOver(Run<?> run) {
        List<Integer> heirs = heirs(run);
        Leader leader = run.raft.leadership();
        return leader != null && !heirs.isEmpty()
                && leader.handOver(heirs.get(Math.floorMod(handOvers++, heirs.size())));
    }

    private List<Integer> heirs(Run<?> run) {
        Membership members = run.raft.log().members();
        return members.voters().stream().filter(node -> node != site.self() && members.isActive(node)).toList();
    }

    /** Has a replica that stopped in doubt rebuilt, or else go on with its files. */
    void resolveDoubt(List<Integer> members, Lineage lineage) {
        askAll(members, lineage, clock.advance() + DOUBT_TIMEOUTS * site.timing().timeout());
    }

    void awaitPeers(Halt.Remedy why) {
        lost = why;
        electingSince = NEVER;
    }

    /** Whether the replica has stopped for damage, and does nothing until it is given other files. */
    boolean awaitsRebuild() {
        return lost == Halt.Remedy.REBUILD;
    }

    /** Whether a sound state might cure the replica. */
    boolean mayBeMended() {
        return awaitsRebuild() || damage.ofState != null || damage.failedRead.lasts();
    }

    boolean needsMending(@Nullable Run<?> run) {
        boolean follows = run != null && !run.isStalled() && run.raft.leader() != Raft.NOBODY
                && run.raft.leader() != site.self();
        return mayBeMended() && !follows && clock.advance() >= promisedUntil;
    }

    /** Notes that the replica has new files. */
    void forgetDamage() {
        damage.clear();
        tenureNanos = FIRST_TENURE_NANOS;
        handOverAt = 0;
    }

    boolean hasNoFiles() {
        return lost == Halt.Remedy.FILL;
    }

    /** Notes that the files are being opened, or that the replica is closed. */
    void endWaiting(Plan plan) {
        lost = null;
        if (plan instanceof Plan.Adopt adopt) endWaiting(adopt.first());
        if (plan instanceof Plan.Renew || plan instanceof Plan.Join || plan instanceof Plan.SetAside) forgetDamage();
    }

    /**
     * Takes a peer's message while the replica does not run.
     *
     * @param own the lineage of the files as far as it is known
     */
    void receive(int from, Lineage own, Lineage theirs, Message message) {
        boolean fromLeader = message instanceof Message.Append || message instanceof Message.Offer;
        if (lost == null || !(fromLeader || message instanceof Message.VoteRequest)) return;
        // Replicas that were given up must not come to lead again by its vote.
        if (own.overrules(theirs)) return;
        Plan afresh = theirs.overrules(own) ? new Plan.SetAside(theirs, false) : new Plan.Renew(theirs, true);
        if (message instanceof Message.VoteRequest request && !request.binding()) {
            site.send(from, theirs, new Message.Vote(0, request.ballot(), new Voice(Trust.DAMAGED, 0), true, null));
        } else if (lost == Halt.Remedy.FILL) {
            open.accept(theirs.overrules(own) ? new Plan.Join(theirs) : afresh);
        } else if (fromLeader) {
            electingSince = NEVER;
            ask(from, new Request.Excuse(false, own), () -> {
                if (lost != null) open.accept(afresh);
            });
        } else {
            // Elections that keep failing need this replica's vote, as after a power loss, and it needs a log to vote.
            electingSince = Math.min(electingSince, clock.advance());
            if (clock.advance() - electingSince >= site.timing().solitude()) open.accept(afresh);
        }
    }

    private void ask(int leader, Request.Excuse request, Runnable ifExcused) {
        if (asking || clock.advance() < askAt) return;
        asking = true;
        site.askFor(leader, request).whenComplete((answer, _) -> {
            asking = false;
            askAt = clock.advance() + (answer == Answer.NOT_YET ? site.timing().heartbeat() : site.timing().timeout());
            if (answer == Answer.NOT_YET) promisedUntil = clock.advance() + PROMISE_NANOS;
            if (answer == Answer.AGREED) ifExcused.run();
        });
    }

    private void askAll(List<Integer> members, Lineage lineage, long until) {
        List<CompletableFuture<Answer>> asked = site.peersWith(members).stream()
                .map(peer -> site.askFor(peer, new Request.Excuse(false, lineage))
                        .exceptionally(_ -> Answer.NOT_EXCUSED))
                .toList();
        CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            List<Answer> answers = asked.stream().map(CompletableFuture::resultNow).toList();
            if (answers.contains(Answer.NOT_YET)) promisedUntil = clock.advance() + PROMISE_NANOS;
            if (answers.contains(Answer.AGREED)) {
                open.accept(new Plan.Renew(lineage, !damage.stateMustMakeRoom()));
            } else if (answers.isEmpty() || (clock.advance() >= until && !answers.contains(Answer.NOT_YET))) {
                open.accept(new Plan.Retry());
            } else {
                site.loop().schedule(site.timing().heartbeat(), () -> askAll(members, lineage, until));
            }
        });
    }
}
