package org.payledger.server.host;

import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Batches;
import org.payledger.server.host.log.Cadence;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.MergeWatch;
import org.payledger.server.host.log.Rehearsals;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.SoundTime;
import org.payledger.server.host.log.UnvouchedWrites;
import org.payledger.server.host.reads.Reads;
import org.payledger.server.host.reads.ReplyAttester;
import org.payledger.server.host.time.EntryClock;
import org.payledger.server.host.time.Timekeeper;
import org.payledger.server.host.verification.CrossCheck;
import org.payledger.server.host.verification.DigestPeers;
import org.payledger.server.host.verification.Proof;
import org.payledger.server.host.verification.ReplyVerifier;

/** What a {@link ShardHost} is made of, besides its {@link WritePath}. The parts belong to its loop, and any thread may use the volatile fields. */
final class HostParts {
    final int number;
    final Loop loop;
    final ShardState state;
    final Timekeeper timekeeper;
    final Batches batches;
    final Replica<List<Caller>> replica;
    final CrossCheck crossCheck;
    final Proof proof;
    final ReplyVerifier polls;
    final ReplyAttester opinions;
    final Rehearsals rehearsals;
    final Reads reads;
    final MergeWatch merges;
    final Fitness fitness;
    final UnvouchedWrites unvouched = new UnvouchedWrites();
    final SoundTime soundTime;
    volatile long cacheBytes = Long.MAX_VALUE;
    volatile IntConsumer sightingAsker = _ -> {};
    volatile LongSupplier logWantedAfter = () -> 0;
    volatile boolean hasWantedLog;
    volatile long lagMicros;

    HostParts(int number, Loop loop, ShardState state, Replica<List<Caller>> replica, EntryClock clock,
            IntSupplier clusterVersion, DigestPeers peers, Proof.Checks checks) {
        this.number = number;
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        timekeeper = new Timekeeper(number, () -> loop.random().nextLong(),
                () -> clusterVersion.getAsInt() >= RuleVersion.V0_9.number());
        batches = new Batches(number, peers.self(), loop, state, clock, clusterVersion, timekeeper, replica::status);
        soundTime = new SoundTime(replica::status);
        proof = new Proof(number, loop, state, replica, checks, this::isContested);
        crossCheck = new CrossCheck(number, loop, peers, replica, this::hasFinding, state::isProved, proof::whenProved);
        polls = new ReplyVerifier(number, peers.self(), loop, replica, crossCheck, proof);
        opinions = new ReplyAttester(loop, state, replica);
        rehearsals = new Rehearsals(state, replica, proof::wrongRows, unvouched);
        reads = new Reads(number, loop, state, replica, polls, rehearsals, newCadence());
        merges = new MergeWatch(replica);
        fitness = new Fitness(peers.self(), replica, crossCheck, polls, merges, soundTime, loop, proof);
    }

    boolean leads() {
        return replica.status().phase() == Phase.LEADING;
    }

    boolean isContested() {
        return fitness.isSuspect() || crossCheck.inDispute() || polls.problem() != null;
    }

    /**
     * A copy may overwrite the only sound replica, so none is made of writes that may have used a wrong row. A replica with no
     * proof may only have yet to find the row, so it looks first. Unless it leads, such a write may also be waiting in its log.
     */
    boolean mayBeCopied() {
        if (replica.status().members().size() == 1) return true;
        if (rehearsals.comeTooLate() || state.finding.exists() || (crossCheck.inDispute() && hasFinding()))
            return false;
        if (state.isProved() || proof.hasSecondSource()) return true;
        if (leads()) return !unvouched.exist() || proof.hurry();
        // One with a damaged file may be unable to look.
        return replica.isDamaged() || (proof.hurry() && proof.wrongRows().isEmpty());
    }

    private boolean hasFinding() {
        return fitness.isSuspect() || !proof.wrongRows().isEmpty();
    }

    void forgetState(long index) {
        crossCheck.restart();
        polls.restart();
        proof.restart();
        opinions.restart(index);
        reads.restart(index);
    }

    Cadence newCadence() {
        return new Cadence(loop::nanoTime, replica::roundTripNanos, replica::scarcePacketNanos,
                (task, delay) -> loop.schedule(delay, task));
    }
}
