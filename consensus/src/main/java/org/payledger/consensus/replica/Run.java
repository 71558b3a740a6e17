package org.payledger.consensus.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Leader;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.core.Ready;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.log.Log;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica from the opening of its files to its next halt. Whatever happens in a turn of the loop is given to the
 * protocol at once. At {@link Loop.Stage#APPLY} it applies entries and answers reads, and at
 * {@link Loop.Stage#REPLICATE} it sends its messages and starts one write. It does that first too, if its disk or a peer would
 * otherwise wait for the applying.
 */
final class Run<A> {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    private static final long CACHE_BYTES = 4 << 20;

    final Raft raft;
    final Lineage lineage;
    final Checkpointer checkpointer;
    final SelfCheck selfCheck;
    final Tail tail;
    final Lookout lookout;
    final LogWriter writer;
    final LogReader reader;

    private final Site site;
    private final Loop loop;
    private final Jobs jobs;
    private final ReplicaClock clock;
    private final Consumer<ReplicaStatus> publish;
    private final Damage damage;
    private final Applier<A> applier;
    private final Reads reads;
    private final Loads loads;
    private final CheckpointCopy copy;
    private final SoleVoter soleVoter;
    private final Abstention abstention;
    private final RunStatus status;
    private final long origin;
    private @Nullable Leadership leadership;
    private long now;
    private long alarmAt = Long.MAX_VALUE;
    private boolean announceDeferred;
    private boolean applyDeferred;
    private boolean flushDeferred;
    private boolean caughtUp;

    Run(Site site, Jobs jobs, ReplicaClock clock, Opening.Opened opened, boolean sure, StateMachine<A> machine,
            Damage damage, Consumer<ReplicaStatus> publish) {
        this.site = site;
        this.jobs = jobs;
        this.clock = clock;
        this.publish = publish;
        this.damage = damage;
        loop = site.loop();
        ReplicaFiles files = opened.files();
        Log disk = files.log();
        lineage = disk.state().lineage();
        origin = clock.advance();
        long cacheBytes = Math.min(CACHE_BYTES, site.options().checkpointLogBytes() / 16);
        RaftLog log = files.toRaftLog(() -> Math.min(cacheBytes, machine.logCacheBytes()));
        raft = new Raft(new Raft.Settings(site.self(), site.timing(), site.options().thrifty(),
                site.roster().replicas() > 1, loop.random(),
                site.network()::isDown, site.roster()::clusterVersion, () -> !loop.hasTimeToSpare()), disk.state(),
                log, sure);
        writer = new LogWriter(site, jobs, raft, disk);
        applier = new Applier<>(loop, jobs, log, disk, machine, opened.applied(), this::deferWork);
        reader = new LogReader(loop, jobs, log, disk, applier, lineage, damage);
        tail = new Tail(jobs, log, disk, applier, machine);
        reads = new Reads(loop);
        checkpointer = new Checkpointer(site, jobs, raft, files, applier, machine, damage);
        loads = new Loads(site, jobs, disk, damage, checkpointer::leaveBehind);
        selfCheck = new SelfCheck(site, jobs, log, disk, checkpointer, damage);
        copy = new CheckpointCopy(site, jobs, raft, lineage, checkpointer, applier, machine, damage);
        soleVoter = new SoleVoter(site);
        lookout = new Lookout(site, jobs, log.last().isFounding());
        abstention = new Abstention(site, raft, Lookout.historyOf(lineage), this::handle);
        status = new RunStatus(site.self(), raft, soleVoter, lookout, abstention, lineage.forcedQuorums());
    }

    /** Has it keep its log and its vote if it meets an entry that damage keeps it from applying. */
    void stallAtDamage() {
        applier.stallAtDamage(failure -> {
            LOG.error("Group {} applies no more entries here until it is rebuilt: {}", site.group(),
                    failure.getMessage());
            damage.note(failure);
            caughtUp = false;
            reads.refuseAll();
        });
    }

    /** Whether it holds a forced history that no fence ranks. That gives way only to one which has a leader. */
    boolean holdsUnfencedHistory() {
        return raft.log().last().index() > 0 && Lookout.isUnfenced(site, lineage);
    }

    long applied() {
        return applier.applied();
    }

    boolean isStalled() {
        return applier.isStalled();
    }

    /** Gives the protocol some input, and sees that what follows from it is done in this turn. */
    void handle(Runnable input) {
        jobs.guard(() -> {
            readClock();
            boolean wasSure = raft.trust() == Trust.SURE;
            input.run();
            if (wasSure && raft.trust() != Trust.SURE) site.freshnessMarker().revoke();
            abstention.noteCommit();
            noteRole();
            deferWork();
        });
    }

    /** Takes a message of its own lineage. */
    void receive(int from, Message message) {
        handle(() -> {
            abstention.hear(from, message, now);
            raft.step(from, message);
        });
    }

    void tick() {
        handle(() -> {
            abstention.tend(now);
            raft.tick();
            if (writer.needsSeal(now)) raft.requestWrite();
            Leader leader = raft.leadership();
            if (writer.isSlow(now) && leader != null && leader.handOver()) {
                LOG.warn("Group {} is handing over, since an fsync is slow", site.group());
            }
            soleVoter.tend(this, now);
            lookout.tend(this, now);
            copy.tend(caughtUp);
            checkpointer.tend(leader == null ? List.of() : leader.offeredCheckpoints(), raft.heldByActiveVoters());
        });
    }

    /** Has a leader make its heartbeats now, since the loop's turn will not end in time for them. */
    void beat() {
        Leader leader = raft.leadership();
        if (leader == null) return;
        leader.beat();
        jobs.guard(this::flush);
    }

    /** The leadership, if it has applied all that came before it and is not handing over. */
    @Nullable
    Leadership serving() {
        readClock();
        noteRole();
        boolean serves = !jobs.hasEnded() && !isStalled() && leadership != null && leadership.leader.isServing()
                && applier.applied() >= leadership.leader.firstIndex();
        return serves ? leadership : null;
    }

    boolean append(byte[] entry, A attachment) {
        Leadership serving = serving();
        if (serving == null) return false;
        applier.proposed(serving.leader.propose(entry), attachment);
        deferWork();
        return true;
    }

    void read(Runnable task, Runnable refused) {
        Leadership serving = serving();
        if (serving == null) {
            refused.run();
            return;
        }
        reads.add(serving.leader.requestRound(), serving.leader.readIndex(), task, refused);
        deferWork();
    }

    void readLocal(Runnable task, Runnable refused) {
        if (caughtUp) inspect(task, refused);
        else
            refused.run();
    }

    void inspect(Runnable task, Runnable refused) {
        if (jobs.hasEnded() || applier.isStalled()) {
            refused.run();
            return;
        }
        reads.addLocal(task, refused);
        deferWork();
    }

    /** Answers everyone who waits. The run has ended. */
    void stop() {
        caughtUp = false;
        reads.refuseAll();
        applier.abandonAfter(0);
        checkpointer.stop();
        if (leadership != null) leadership.end(false);
    }

    private void readClock() {
        now = clock.advance() - origin;
        raft.advanceTo(now);
        raft.hasNotReadFor(loop.unreadNanos());
    }

    /** Ends what belonged to a leadership that is over. Entries that it committed are still answered. */
    private void noteRole() {
        Leader leader = raft.leadership();
        Leadership old = leadership;
        if (leader == (old == null ? null : old.leader)) return;
        leadership = leader == null ? null : new Leadership(leader, raft.log(), site.self(), now);
        if (old == null) return;
        applier.abandonAfter(old.leader.commit());
        reads.refuseConfirming();
        old.end(true);
    }

    private void deferWork() {
        if (!applyDeferred && hasWorkToApply()) {
            applyDeferred = true;
            loop.defer(Loop.Stage.APPLY, () -> jobs.guard(this::apply));
        }
        if (!announceDeferred && raft.hasNews() && applier.isLong()) {
            announceDeferred = true;
            loop.defer(Loop.Stage.ANNOUNCE, () -> {
                announceDeferred = false;
                jobs.guard(this::flush);
            });
        }
        if (!flushDeferred) {
            flushDeferred = true;
            loop.defer(Loop.Stage.REPLICATE, () -> {
                flushDeferred = false;
                jobs.guard(this::flush);
            });
        }
    }

    private boolean hasWorkToApply() {
        return applier.hasWork() || reads.hasWork(confirmedRound(), applier.applied());
    }

    private long confirmedRound() {
        return leadership == null ? 0 : leadership.leader.confirmedRound();
    }

    private void apply() {
        // The disk works meanwhile.
        if (raft.hasWriteDue()) flush();
        applyDeferred = false;
        applier.applySome();
        raft.hasApplied(applier.applied());
        reads.serveSome(confirmedRound(), applier.applied());
        deferWork();
    }

    private void flush() {
        readClock();
        noteRole();
        if (leadership != null) leadership.review(applier.applied(), now);
        Ready ready = raft.ready();
        for (Ready.Send send : ready.messages())
            site.send(send.to(), lineage, send.message());
        if (ready.write() != null) writer.write(ready.write(), now, clock.wallMicros(), () -> handle(raft::written));
        ready.loads().forEach(this::load);
        if (leadership == null && !jobs.hasEnded()) applier.lookAhead();
        noteRole();
        setAlarm();
        if (!applyDeferred && hasWorkToApply()) deferWork();
        ReplicaStatus current = status.at(applier.applied(), applier.isStalled(), now);
        caughtUp = current.caughtUp();
        if (!jobs.hasEnded()) publish.accept(current);
    }

    private void load(Ready.Load load) {
        Consumer<List<Entry>> answer = entries -> handle(() -> raft.loaded(load, entries));
        if (load.old()) loads.readOld(load.from(), raft.log().base(), answer);
        else
            loads.read(load, load.from() <= applier.applied(), answer);
    }

    /** Ticks come anyway, so only a deadline before the next one needs a timer. */
    private void setAlarm() {
        long deadline = raft.deadline();
        if (deadline >= alarmAt || deadline - now >= site.timing().heartbeat()) return;
        alarmAt = deadline;
        loop.schedule(Math.max(0, deadline - now), () -> {
            if (alarmAt != deadline) return;
            alarmAt = Long.MAX_VALUE;
            handle(() -> {});
        });
    }
}
