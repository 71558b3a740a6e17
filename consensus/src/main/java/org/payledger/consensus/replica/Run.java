package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.engine.Engine;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.jraft.JRaftEngine;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.consensus.log.Position;
import org.payledger.consensus.replica.Halt.Remedy;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica whose engine is running. Only the supervisor calls {@link #tend} and {@link #close}. */
final class Run<A> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long ASK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A follower is caught up while it has applied what was committed this long ago. */
    private static final long LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

    final Holdings holdings;
    final Applier<A> applier;
    final Engine engine;
    final Admissions admissions;
    final Reads reads;
    final Reads localReads;
    private final Setting setting;
    private final EngineParts parts;
    private final Upkeep upkeep;
    private final Watchdog watchdog;
    private CompletableFuture<?> upkeeping = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long upkeptAtNanos = System.nanoTime();
    private long askedAtNanos = System.nanoTime() - ASK_NANOS;
    private long reportedAtNanos = System.nanoTime();
    private long caughtUpAtNanos = System.nanoTime() - LAG_NANOS;
    private long targetIndex;
    private boolean vouched;
    private volatile boolean tidied;

    Run(Setting setting, Holdings holdings, Applier<A> applier, Position floor) {
        this.setting = setting;
        this.holdings = holdings;
        this.applier = applier;
        parts = new EngineParts(setting.group(), holdings.log(), holdings.checkpoints(),
                new Download(holdings.checkpoints(), setting.home().leftovers()), setting.neighbours()::checkpointAt,
                floor, setting.options().electionTimeout(), setting.options().thrifty(), setting.network(),
                setting.workers(), applier);
        engine = new JRaftEngine(parts);
        admissions = new Admissions(setting.group(), engine, holdings, setting.neighbours());
        reads = new Reads(engine, applier, setting.workers(), true);
        localReads = new Reads(engine, applier, setting.workers(), false);
        upkeep = new Upkeep(holdings, engine, applier, setting.options().checkpointLogBytes());
        watchdog = new Watchdog(setting.options().electionTimeout());
    }

    /** Does what is due, and returns the replica's status. */
    ReplicaStatus tend() throws Halt, IOException {
        Halt halt = applier.halt();
        if (halt != null) throw halt;
        Log log = holdings.log();
        if (!vouched && !parts.isBelowFloor()) {
            log.vouch(setting.witness());
            vouched = true;
        }
        watchDisk(log);
        ReplicaStatus status = status();
        admissions.review();
        talkToPeers(status);
        if (upkeeping.isDone() && System.nanoTime() - upkeptAtNanos > UPKEEP_NANOS) {
            upkeptAtNanos = System.nanoTime();
            upkeeping = CompletableFuture.runAsync(() -> keepUp(status), setting.workers());
        }
        return status;
    }

    /** Hands leadership to a node, and completes when this replica has stepped down. */
    CompletableFuture<Void> transferLeadership(int node) {
        return CompletableFuture.runAsync(() -> {
            if (!engine.leads()) throw new ConsensusException("this replica does not lead");
            if (node == holdings.log().self().node()) return;
            long term = holdings.log().vote().term();
            if (others().stream().noneMatch(other -> other.node() == node && engine.transferLeadership(other))) {
                throw new ConsensusException("node " + node + " is not a member, or the members are changing");
            }
            long deadline = System.nanoTime() + 3 * setting.options().electionTimeout().toNanos();
            while (holdings.log().vote().term() == term) {
                if (engine.leads() || System.nanoTime() - deadline > 0) {
                    throw new ConsensusException("node " + node + " did not take over in time");
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
            }
        }, setting.workers());
    }

    @Override
    public void close() {
        applier.fail(new Halt(Remedy.NONE, "the replica has stopped"));
        admissions.close();
        engine.close();
        upkeeping.join();
        applier.drain();
    }

    private ReplicaStatus status() {
        long now = System.nanoTime();
        long applied = engine.appliedIndex();
        Configuration members = holdings.checkpoints().configurationWith(holdings.log(), applied);
        boolean leads = engine.leads();
        if (targetIndex == 0) targetIndex = engine.leaderCommitIndex();
        if (leads || (targetIndex > 0 && applied >= targetIndex)) {
            caughtUpAtNanos = now;
            targetIndex = Math.max(applied, engine.leaderCommitIndex());
        }
        int leader = engine.leader();
        Member self = holdings.log().self();
        Phase phase;
        if (leads) {
            phase = Phase.LEADING;
        } else if (!vouched || !holdings.configuration().contains(self)) {
            phase = Phase.REJOINING;
        } else if (leader == ReplicaStatus.NO_LEADER || !members.contains(self) || now - caughtUpAtNanos >= LAG_NANOS) {
            phase = Phase.CATCHING_UP;
        } else {
            phase = Phase.FOLLOWING;
        }
        String problem = phase != Phase.REJOINING
                ? null
                : vouched ? "it is not yet a member" : "it is behind a peer, and may have forgotten entries";
        return new ReplicaStatus(phase, leader, members.nodes(), applied,
                (int) (holdings.log().vote().term() / Supervisor.FORCED_TERM_LEAP), problem);
    }

    private void watchDisk(Log log) throws Halt {
        switch (watchdog.look(log.waitingSerial())) {
            case WELL -> {
            }
            case SLOW -> {
                List<Member> others = others();
                if (engine.leads() && !others.isEmpty()) {
                    Member next = others.get(ThreadLocalRandom.current().nextInt(others.size()));
                    LOG.warn("Group {} is handing over to node {}, since an fsync is slow", setting.group(),
                            next.node());
                    transferLeadership(next.node());
                }
            }
            case HUNG -> throw new Halt(Remedy.REOPEN, "an fsync of its log has hung");
        }
    }

    /** A replica that no leader talks to may have been removed, and peers keep copies of every replica's serial. */
    private void talkToPeers(ReplicaStatus status) {
        long now = System.nanoTime();
        if (!asking.isDone() || now - askedAtNanos < ASK_NANOS) return;
        askedAtNanos = now;
        Neighbours neighbours = setting.neighbours();
        Log log = holdings.log();
        neighbours.learn(holdings.configuration());
        if (status.leader() == ReplicaStatus.NO_LEADER || status.phase() == Phase.REJOINING) {
            asking = neighbours.join(log.self(), holdings.isFresh()).thenAccept(rebuild -> {
                if (rebuild) applier.fail(new Halt(Remedy.RENEW, "the group wants it back as a new member"));
            });
        } else if (now - reportedAtNanos > REPORT_NANOS) {
            reportedAtNanos = now;
            if (status.caughtUp()) neighbours.settle(holdings.configuration());
            asking = neighbours.compare(log).thenAccept(standings -> {
                try {
                    checkSightings(standings, log);
                } catch (Halt old) {
                    applier.fail(old);
                }
            });
        }
    }

    /** Halts if a peer has seen a log further on than it is. */
    static void checkSightings(Map<Integer, Standing> standings, Log log) throws Halt {
        for (var peer : standings.entrySet()) {
            if (peer.getValue().sighting() > log.serial()) {
                throw new Halt(Remedy.REBUILD, "its disk has gone back in time: node " + peer.getKey()
                        + " saw its log at write " + peer.getValue().sighting() + ", and it ends at " + log.serial());
            }
        }
    }

    private void keepUp(ReplicaStatus status) {
        try {
            upkeep.run();
            if (status.caughtUp() && !tidied) {
                Disk.deleteTree(setting.home().leftovers());
                tidied = true;
            }
        } catch (IOException | RuntimeException e) {
            applier.fail(e);
        }
    }

    private List<Member> others() {
        Member self = holdings.log().self();
        return holdings.configuration().members().stream().filter(member -> !member.equals(self)).toList();
    }
}
