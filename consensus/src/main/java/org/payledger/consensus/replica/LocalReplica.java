package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.Origin;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaFigures;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.core.Leader;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.log.DiskFreshnessMarker;
import org.payledger.consensus.replica.Halt.Remedy;
import org.payledger.consensus.replica.Opening.Plan;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one replica from run to run until it is closed, and refuses what is asked of it between them. */
final class LocalReplica<A> implements Replica<A> {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
    static final String NOT_RUNNING = "the replica is not running";
    private static final long CHORE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long VOTERS_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    final Site site;
    final PeerMessages peers;

    private final Loop loop;
    private final StateMachine<A> machine;
    private final ForcedQuorum forceRequest;
    private final Repair repair;
    private final Rescue rescue;
    private final StatusBoard board;
    private final LocalLog appliedLog;
    private final ReplicaClock clock;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    /** Those of the present run or opening, or of the last. */
    private Jobs jobs;
    private @Nullable Run<A> run;
    /** Why the last run or opening ended, until the next opening begins. */
    private @Nullable Halt halt;
    /** Files that still have to be closed. */
    private @Nullable ReplicaFiles files;
    /** An opening sets it even if it fails. */
    private volatile Lineage lineage = Lineage.FIRST;
    private volatile Origin origin;
    private volatile long writeNanos;
    private volatile ReplicaFigures figures = ReplicaFigures.NONE;
    private List<Integer> members = List.of();
    private Plan plan = new Plan.AsTheyAre();
    private volatile boolean closed;
    private boolean choresRunning;
    private long choresAt;
    /** When it last found no force request waiting. */
    private long lookedAtMicros;
    private long pauseNanos;
    private long haltedAt;

    LocalReplica(Site site, StateMachine<A> machine) {
        this.site = site;
        this.machine = machine;
        loop = site.loop();
        origin = Origin.own(site.self());
        clock = new ReplicaClock(loop, site.timing(), this::doubtMachine);
        forceRequest = new ForcedQuorum(site, clock);
        repair = new Repair(site, clock, this::open);
        appliedLog = new LocalLog(loop, machine, this::run, this::lineage, repair, forceRequest, this::reopen,
                this::doubtIfHalted);
        board = new StatusBoard(site.group(), machine, repair.damage, forceRequest);
        rescue = new Rescue(site, machine, repair, appliedLog::mend);
        peers = new PeerMessages(this, forceRequest, repair, rescue);
        jobs = new Jobs(loop, this::halted);
    }

    int group() {
        return site.group();
    }

    void start() {
        loop.execute(() -> {
            open();
            tick();
            Loop.Timer beats = loop.duringLongTurns(() -> {
                if (run != null) run.beat();
            });
            stopped.thenRun(beats::cancel);
        });
    }

    /** The present run, for the loop to look at. */
    @Nullable
    Run<A> run() {
        return run;
    }

    boolean isOpen() {
        return !stopped.isDone();
    }

    @Override
    public boolean append(byte[] entry, A attachment) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is over " + MAX_ENTRY_BYTES);
        }
        if (!loop.isCurrent()) throw new IllegalStateException("entries are proposed on the replica's loop");
        return run != null && run.append(entry, attachment);
    }

    @Override
    public void read(Runnable task, Runnable refused) {
        loop.enter(() -> {
            if (run == null) refused.run();
            else
                run.read(task, refused);
        });
    }

    @Override
    public void readLocal(Runnable task, Runnable refused) {
        loop.enter(() -> {
            if (run == null) refused.run();
            else
                run.readLocal(task, refused);
        });
    }

    @Override
    public void inspect(Runnable task, Runnable refused) {
        loop.enter(() -> {
            if (run == null) refused.run();
            else
                run.inspect(task, refused);
        });
    }

    @Override
    public long lastIndex() {
        return run == null ? 0 : run.raft.log().last().index();
    }

    @Override
    public long roundTripNanos() {
        Leader leader = run == null ? null : run.raft.leadership();
        return leader == null ? 0 : leader.roundTripNanos();
    }

    @Override
    public long scarcePacketNanos() {
        return site.network().scarcePacketNanos();
    }

    @Override
    public List<Integer> promptFollowers() {
        Leader leader = run == null ? null : run.raft.leadership();
        return leader == null ? List.of() : leader.promptFollowers();
    }

    @Override
    public void hasten(int node) {
        Leader leader = run == null ? null : run.raft.leadership();
        if (run != null && leader != null) run.handle(() -> leader.hasten(node));
    }

    @Override
    public CompletableFuture<?> whenEveryVoterHasAll(Duration longestWait) {
        return whenEveryVoterHas(run == null ? 0 : run.raft.log().commit(), loop.nanoTime() + longestWait.toNanos());
    }

    @Override
    public AppliedLog appliedLog() {
        return appliedLog;
    }

    @Override
    public Origin origin() {
        return origin;
    }

    @Override
    public long forcedAtMicros() {
        return lineage.dateMicros();
    }

    @Override
    public void compared(Origin copy) {
        loop.execute(() -> {
            if (run == null || !origin.equals(copy)) return;
            LOG.info("The new copy of group {} has been compared, and now confirms answers", site.group());
            origin = Origin.own(site.self());
            jobs.perform(Loop.Workers.URGENT, () -> site.directory().origin().forget(site.self(), copy), () -> {});
        });
    }

    @Override
    public long writeNanos() {
        return writeNanos;
    }

    @Override
    public ReplicaFigures figures() {
        return figures;
    }

    @Override
    public ReplicaStatus status() {
        return board.status();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int node) {
        return asLeader(leadership -> leadership.handOver(node));
    }

    @Override
    public CompletableFuture<Void> addMember(int node) {
        return asLeader(leadership -> leadership.add(node, Raft.NOBODY));
    }

    @Override
    public CompletableFuture<Void> addSuccessor(int node, int predecessor) {
        return asLeader(leadership -> leadership.add(node, predecessor));
    }

    @Override
    public CompletableFuture<Void> removeMember(int node) {
        return asLeader(leadership -> leadership.remove(node));
    }

    @Override
    public CompletableFuture<Void> checkpoint() {
        return whileRunning(running -> running.checkpointer.request());
    }

    @Override
    public CompletableFuture<Optional<String>> checkFiles() {
        return whileRunning(running -> running.selfCheck.ofLog());
    }

    @Override
    public void reportDamage(String what) {
        loop.execute(() -> {
            if (run != null) repair.damage.ofState = what;
        });
    }

    @Override
    public boolean reportFault(Throwable failure) {
        if (!Damage.explains(failure)) return false;
        loop.execute(() -> {
            if (run != null) repair.damage.note(failure);
        });
        return true;
    }

    @Override
    public boolean holdsNothing() {
        return board.holdsNothing;
    }

    @Override
    public boolean isDamaged() {
        return board.isDamaged();
    }

    @Override
    public void rebuild(String reason) {
        loop.execute(() -> {
            if (run == null) return;
            jobs.perform(Loop.Workers.URGENT, () -> site.directory().condemn(reason), () -> {});
            jobs.halt(new Halt(Remedy.REBUILD, reason));
        });
    }

    @Override
    public void giveUpState(String reason) {
        loop.execute(() -> {
            if (run != null) jobs.halt(new Halt(Remedy.REBUILD, reason));
        });
    }

    @Override
    public CompletableFuture<Void> close() {
        loop.execute(() -> {
            if (closed) return;
            closed = true;
            repair.endWaiting(plan);
            jobs.halt(new Halt(Remedy.RESTART, "it was closed"));
            board.show(Phase.HALTED, "it was closed");
            CompletableFuture.allOf(jobs.drained(), rescue.stop()).thenCompose(_ -> closeFiles())
                    .handle((_, _) -> clock.advance())
                    .thenCompose(_ -> loop.offload(Loop.Workers.URGENT, Jobs.callable(lastStamp(clock.wallMicros()))))
                    .whenComplete((_, _) -> stopped.complete(null));
        });
        return stopped.copy();
    }

    Lineage lineage() {
        return lineage;
    }

    @Nullable
    Halt halt() {
        return halt;
    }

    /** Ends the present run, so that the next begins by the plan. */
    void restart(Plan next, String reason) {
        plan = next;
        jobs.halt(new Halt(Remedy.RESTART, reason));
    }

    private CompletableFuture<?> whenEveryVoterHas(long index, long deadline) {
        Leader leader = run == null ? null : run.raft.leadership();
        List<Integer> behind = leader == null ? List.of() : leader.votersWithout(index);
        if (behind.isEmpty() || loop.nanoTime() - deadline >= 0) return CompletableFuture.completedFuture(true);
        behind.forEach(this::hasten);
        return loop.after(VOTERS_POLL_NANOS).thenCompose(_ -> whenEveryVoterHas(index, deadline));
    }

    private void reopen(Plan next) {
        plan = next;
        if (run == null) open();
        else
            jobs.halt(new Halt(Remedy.RESTART, "it is loading a checkpoint"));
    }

    private void open(Plan next) {
        plan = next;
        open();
    }

    private void open() {
        if (closed) return;
        halt = null;
        plan = appliedLog.planFor(plan);
        repair.endWaiting(plan);
        Jobs started = new Jobs(loop, this::halted);
        jobs = started;
        Plan chosen = plan;
        plan = new Plan.AsTheyAre();
        Opening opening = Opening.now(site, clock);
        ReplicaFiles old = files;
        started.offload(Loop.Workers.URGENT, () -> {
            if (old != null) old.close();
            try {
                Opening.Opened opened = opening.open(chosen, machine);
                // The run may have ended meanwhile, and whoever comes next closes the files.
                files = opened.files();
                return opened;
            } catch (IOException | RuntimeException e) {
                lineage = site.directory().lineage();
                throw e;
            }
        }, opened -> {
            if (chosen instanceof Plan.Mend) repair.forgetDamage();
            long now = clock.advance();
            boolean sure = opened.sure() && opening.generation() == site.freshnessMarker().generation();
            Run<A> begun = new Run<>(site, started, clock, opened, sure, machine, repair.damage, board::show);
            if (chosen instanceof Plan.Retry) begun.stallAtDamage();
            run = begun;
            lineage = begun.lineage;
            origin = opened.origin();
            lookedAtMicros = clock.wallMicros();
            forceRequest.reopened(opened.hadForceRequests());
            begun.lookout.recall(opened, begun);
            if (chosen instanceof Plan.Begin(ForceRequest given))
                forceRequest.requestForce(given, begun.raft.log().last(), clock.wallMicros() - opening.nowMicros(),
                        now);
            tendRun(begun, now);
            appliedLog.opened(null);
        });
    }

    private void halted(Halt halt) {
        Run<A> ended = run;
        run = null;
        this.halt = halt;
        if (ended == null) appliedLog.opened(halt.reason());
        if (!forceRequest.isDecided() || halt.remedy != Remedy.RESTART) forceRequest.decline(halt.reason());
        if (halt.remedy == Remedy.RESTART) {
            board.show(Phase.CATCHING_UP, null);
        } else if (ended != null || (halt.remedy != Remedy.REBUILD && halt.remedy != Remedy.FILL)) {
            LOG.error("The replica of group {} has halted: {}", site.group(), halt.reason(), halt.getCause());
            board.show(Phase.HALTED, halt.reason());
        }
        if (ended != null) {
            members = ended.raft.log().members().all();
            ended.stop();
        }
        jobs.drained().thenRunAsync(() -> {
            if (!closed) remedy(halt);
        }, loop);
    }

    private void remedy(Halt halt) {
        repair.damage.note(halt.getCause());
        switch (halt.remedy) {
            case RESTART -> open();
            case REOPEN -> loop.schedule(nextPause(), () -> {
                if (repair.damage.failedRead.lasts()) repair.resolveDoubt(members, lineage);
                else
                    open();
            });
            case DOUBT -> loop.schedule(nextPause(), () -> repair.resolveDoubt(members, lineage));
            case REBUILD, FILL -> {
                repair.awaitPeers(halt.remedy);
                board.show(Phase.REJOINING, halt.reason() + "; it waits for a majority of the others to take it back");
            }
            case STOP -> {
            }
        }
    }

    /** Pauses longer for each halt that follows closely on another. */
    private long nextPause() {
        boolean again = loop.nanoTime() - haltedAt < 3 * MAX_PAUSE_NANOS;
        pauseNanos = again ? Math.clamp(2 * pauseNanos, FIRST_PAUSE_NANOS, MAX_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
        haltedAt = loop.nanoTime();
        return pauseNanos;
    }

    /** The replicas of a node tick together, so that their heartbeats share packets. */
    private void tick() {
        if (closed) return;
        long period = site.timing().heartbeat();
        long delay = period - Math.floorMod(loop.nanoTime(), period);
        loop.schedule(delay < period / 8 ? delay + period : delay, this::tick);
        long now = clock.advance();
        repair.damage.failedRead.tend(now);
        writeNanos = run == null ? 0 : run.writer.quickestNanos();
        figures = measure();
        board.holdsNothing = run != null && run.raft.log().last().index() == 0;
        if (run != null) tendRun(run, now);
        appliedLog.tend();
        if (!choresRunning && now >= choresAt) doChores(now);
    }

    /** Between two runs, the figures of the log are those of the last. */
    private ReplicaFigures measure() {
        WriteTotals written = site.written();
        return run == null
                ? new ReplicaFigures(figures.term(), /* sure= */ false, figures.lastIndex(), figures.commitIndex(),
                        written.writes, written.nanos, written.bytes)
                : new ReplicaFigures(run.raft.term(), run.raft.trust() == Trust.SURE, lastIndex(),
                        run.raft.log().commit(), written.writes, written.nanos, written.bytes);
    }

    private void tendRun(Run<A> running, long now) {
        Plan.Force forcing = forceRequest.tend(running, now);
        if (forcing != null) {
            boolean resumes = !running.isStalled() && !repair.damage.isSuspected() && machine.mayResume();
            restart(resumes ? forcing.resumingAt(running.applied()) : forcing, "an operator has given a force request");
        } else {
            repair.tend(running, jobs, now);
            running.tick();
        }
    }

    /** Keeps the freshness marker young, and looks for what an operator may have left or taken away. */
    private void doChores(long now) {
        record Found(Optional<ForceRequest> forceRequest, Optional<Path> setAside) {}
        choresRunning = true;
        choresAt = now + CHORE_NANOS;
        long wallMicros = clock.wallMicros();
        Run<A> running = run;
        boolean listens = running != null || repair.hasNoFiles();
        String news = forceRequest.takeNews();
        loop.offload(Loop.Workers.URGENT, () -> {
            if (!closed) site.freshnessMarker().refresh(wallMicros);
            ReplicaDirectory directory = site.directory();
            Optional<ForceRequest> given = listens ? directory.forceRequests().take() : Optional.empty();
            if (news != null && given.isEmpty()) directory.forceRequests().answer(news);
            return new Found(given, directory.setAsideWithLoss());
        }).whenComplete((found, _) -> {
            choresRunning = false;
            if (found == null) return;
            board.noteSetAside(found.setAside.orElse(null));
            long then = clock.advance();
            found.forceRequest.ifPresent(given -> take(given, running, then));
            lookedAtMicros = wallMicros;
        });
    }

    /** A replica with no files first needs an empty log, from which to put its proposal to its peers. */
    private void take(ForceRequest given, @Nullable Run<A> finder, long now) {
        long ageMicros = clock.wallMicros() - lookedAtMicros;
        if (run != null && run == finder) {
            forceRequest.requestForce(given, run.raft.log().last(), ageMicros, now);
            if (!run.isStalled()) jobs.guard(machine::expectForceRequest);
        } else if (finder == null && repair.hasNoFiles() && given.unused()
                && ageMicros <= DiskFreshnessMarker.MAX_AGE_MICROS) {
            open(new Plan.Begin(given));
        } else {
            forceRequest.miss();
        }
    }

    /** A halted replica cannot be suspended, and its disk may take no mark. Unsure, it has its arbiter asked all the same. */
    private void doubtIfHalted() {
        if (halt != null && halt.remedy != Remedy.RESTART) site.freshnessMarker().revoke();
    }

    private void doubtMachine() {
        LOG.warn("The clock has leapt ahead, so group {} takes this machine to have been paused or restored",
                site.group());
        site.freshnessMarker().revoke();
        if (!forceRequest.isDecided()) forceRequest.decline("its machine has been paused or restored");
        if (run != null) run.raft.doubt();
    }

    private CompletableFuture<Boolean> closeFiles() {
        ReplicaFiles open = files;
        return loop.offload(Loop.Workers.URGENT, Jobs.callable(() -> {
            if (open != null) open.close();
        }));
    }

    private Jobs.Chore lastStamp(long wallMicros) {
        return () -> {
            site.freshnessMarker().refresh(wallMicros);
            site.freshnessMarker().close();
        };
    }

    private CompletableFuture<Void> asLeader(Function<Leadership, CompletableFuture<Void>> action) {
        return whileRunning(running -> {
            Leadership leadership = running.serving();
            return leadership == null ? Jobs.refusal("this replica does not lead") : action.apply(leadership);
        });
    }

    private <T> CompletableFuture<T> whileRunning(Function<Run<A>, CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(() -> {
            Run<A> running = run;
            if (running == null) return Jobs.<T>refusal(NOT_RUNNING);
            CompletableFuture<T> begun = action.apply(running);
            running.handle(() -> {});
            return begun;
        }, loop).thenCompose(begun -> begun);
    }
}
