package org.payledger.server.host;

import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.MergeWatch;
import org.payledger.server.host.log.SoundTime;
import org.payledger.server.host.verification.CrossCheck;
import org.payledger.server.host.verification.Proof;
import org.payledger.server.host.verification.ReplyVerifier;

/** What is known against this node's replica of one shard. Any thread may ask. */
public final class Fitness {
    private final Replica<?> replica;
    private final CrossCheck crossCheck;
    private final ReplyVerifier polls;
    private final MergeWatch merges;
    private final SoundTime soundTime;
    private final int self;
    private final Loop loop;
    private final Proof proof;
    private volatile boolean suspect;
    private volatile boolean isShunned;
    private volatile boolean isStopped;

    Fitness(int self, Replica<?> replica, CrossCheck crossCheck, ReplyVerifier polls, MergeWatch merges,
            SoundTime soundTime,
            Loop loop, Proof proof) {
        this.self = self;
        this.loop = loop;
        this.proof = proof;
        this.replica = replica;
        this.crossCheck = crossCheck;
        this.polls = polls;
        this.merges = merges;
        this.soundTime = soundTime;
    }

    /** Says whether the audit has a finding against this replica. It then leads only while no other is fit to. */
    public void suspect(boolean hasFinding) {
        if (hasFinding && !suspect) loop.execute(proof::doubt);
        suspect = hasFinding;
    }

    /** Says whether it gives no answer at all, since it may have used a wrong row. */
    void noteStopped(boolean mayHaveUsedOne) {
        isStopped = mayHaveUsedOne;
    }

    boolean isSuspect() {
        return suspect;
    }

    /** Says whether no peer can connect to this node anew. One that restarts could then not follow it. */
    public void shun(boolean isUnreachable) {
        isShunned = isUnreachable;
    }

    /** Whether it should lead only while no other replica is fit to. */
    public boolean shouldGiveWay() {
        return isShunned || isAtFault();
    }

    /** See {@link Proof#whenProved}. */
    public void whenProved(Runnable task) {
        loop.execute(() -> proof.whenProved(task));
    }

    /** Whether nothing is known against this replica's state. */
    public boolean isTrusted() {
        return !isAtFault() && !crossCheck.inDispute();
    }

    /** After a forced quorum a copy may lead as the sole source, and would then stop the shard until it had checked its rows. */
    public boolean isReadyToLead() {
        ReplicaStatus status = replica.status();
        return status.caughtUp() && isTrusted() && !isShunned
                && (status.forcedQuorums() == 0 || !replica.origin().isCopy() || proof.prepare());
    }

    /** Whether this replica is known to be wrong or unwell. An open dispute is no reason, since the heir may be the one that is wrong. */
    private boolean isAtFault() {
        return suspect || !proof.wrongRows().isEmpty() || polls.wasOutvoted() || replica.isDamaged()
                || merges.problem() != null;
    }

    /** What is wrong with this replica, as a sentence for an operator. */
    public @Nullable String problem() {
        ReplicaStatus status = replica.status();
        if (status.problem() == null) return problemOfState();
        // A leader's problem is only a notice, and must not hide why it refuses requests.
        String further = status.phase() == Phase.LEADING ? problemOfState() : null;
        return further == null ? status.problem() : further + "; " + status.problem();
    }

    private @Nullable String problemOfState() {
        if (!proof.wrongRows().isEmpty() && crossCheck.inDispute())
            return "it refuses all requests, since some of its rows contradict its journal, and another replica has made something"
                    + " else of the log. Start any replica that is down, and wait while each checks its rows. If that does"
                    + " not end it, force a quorum on one that has no wrong rows";
        if (!proof.wrongRows().isEmpty() && isStopped)
            return "it refuses all requests, since some of its rows contradict its journal, and writes that no other replica"
                    + " confirmed may have used them. Start a replica that is down, and force a quorum on it if it cannot catch up."
                    + " If there is none, restore the cluster";
        if (!proof.wrongRows().isEmpty() && replica.status().leader() == self
                && replica.status().phase() != Phase.LEADING)
            return "it has been elected, but may not be copied, since some of its rows contradict its journal. Start a replica"
                    + " that is down. If the shard still does not serve, force a quorum or restore the cluster";
        if (!proof.wrongRows().isEmpty())
            return "it refuses requests that need some of its rows, since those contradict its journal. Run payledger verify";
        if (proof.isAwaited() && replica.status().phase() == Phase.LEADING)
            return "it refuses requests until it has checked its rows against its journal, since no other replica can"
                    + " confirm its answers. Wait, or start a replica that is down";
        String problem = merges.problem();
        if (problem == null && !crossCheck.inDispute()) problem = polls.problem();
        if (problem == null && replica.status().phase() == Phase.LEADING && !soundTime.isSound()
                && !crossCheck.inDispute()) {
            problem = "it refuses requests until it has been mended after a forced quorum, which needs every other shard";
        }
        return problem == null && crossCheck.inDispute()
                ? "another replica has made something else of the log, and no majority has yet said which is right"
                        + ". Start any replica that is down. To choose one, stop the shard's other nodes and force a quorum"
                : problem;
    }
}
