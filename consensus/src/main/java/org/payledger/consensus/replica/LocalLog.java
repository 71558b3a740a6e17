package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Membership;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.RaftLog;
import org.payledger.consensus.replica.Opening.Plan;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;

/** A replica's {@link AppliedLog}, from run to run. */
final class LocalLog implements AppliedLog {
    private record Mending(Plan.Mend plan, CompletableFuture<Boolean> done) {}

    private final Loop loop;
    private final StateMachine<?> machine;
    private final Supplier<@Nullable Run<?>> runs;
    private final Supplier<Lineage> lineage;
    private final Repair repair;
    private final ForcedQuorum forceRequest;
    private final Consumer<Plan> reopen;
    private final Runnable doubtIfHalted;
    private @Nullable CompletableFuture<Boolean> adoption;
    /** It waits for the next opening of the files. */
    private @Nullable Mending mending;

    /** @param reopen ends the present run, if there is one, and opens the files by a plan */
    LocalLog(Loop loop, StateMachine<?> machine, Supplier<@Nullable Run<?>> runs, Supplier<Lineage> lineage,
            Repair repair, ForcedQuorum forceRequest,
            Consumer<Plan> reopen, Runnable doubtIfHalted) {
        this.doubtIfHalted = doubtIfHalted;
        this.loop = loop;
        this.machine = machine;
        this.runs = runs;
        this.lineage = lineage;
        this.repair = repair;
        this.forceRequest = forceRequest;
        this.reopen = reopen;
    }

    @Override
    public LogMark end() {
        return Objects.requireNonNull(runs.get()).reader.end();
    }

    @Override
    public <T> CompletableFuture<Optional<T>> atEnd(Function<LogMark, T> task) {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(runs.get()).filter(run -> !run.isStalled())
                .map(run -> task.apply(run.reader.end())), loop);
    }

    @Override
    public CompletableFuture<Optional<List<LogEntry>>> read(long afterIndex, long afterHash, LogMark upTo, int bytes) {
        return onLoop(() -> {
            Run<?> run = runs.get();
            return run == null
                    ? Jobs.refusal("the replica is not running")
                    : run.reader.read(afterIndex, afterHash, upTo, bytes);
        });
    }

    @Override
    public CompletableFuture<List<ByteBuffer>> uncommitted() {
        Run<?> run = runs.get();
        return run == null ? CompletableFuture.completedFuture(List.of()) : run.reader.uncommitted();
    }

    @Override
    public CompletableFuture<Relation> relationTo(LogMark mark) {
        return onLoop(() -> {
            Run<?> run = runs.get();
            if (run != null) return CompletableFuture.completedFuture(relationOf(run, mark));
            return repair.hasNoFiles()
                    ? CompletableFuture.completedFuture(Relation.LACKS)
                    : Jobs.refusal("the replica is halted, or has yet to open its files");
        });
    }

    @Override
    public History history() {
        return Lookout.historyOf(lineage.get());
    }

    @Override
    public CompletableFuture<Boolean> lacks(History history, long index, long hash) {
        return CompletableFuture.supplyAsync(() -> {
            Run<?> run = runs.get();
            return run != null && history.equals(history()) && !holds(run.raft.log(), index, hash);
        }, loop);
    }

    @Override
    public CompletableFuture<Boolean> hasDropped(History history, long index) {
        return CompletableFuture.supplyAsync(() -> {
            Run<?> run = runs.get();
            return run != null && history.equals(history()) && index < run.raft.log().base().index();
        }, loop);
    }

    @Override
    public CompletableFuture<Optional<LogMark>> termStartOfDropped(History history, long index) {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(runs.get())
                .filter(run -> history.equals(history()) && index < run.raft.log().base().index())
                .flatMap(run -> run.checkpointer.latest().termStartOf(index)
                        .map(start -> LogReader.markOf(run.lineage, start, Membership.NONE))),
                loop);
    }

    @Override
    public CompletableFuture<Optional<LogMark>> termStartOf(History history, long index) {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(runs.get())
                .filter(run -> history.equals(history()) && index <= run.raft.log().last().index())
                .flatMap(run -> termStartIn(run, index)
                        .map(start -> LogReader.markOf(run.lineage, start, Membership.NONE))),
                loop);
    }

    /** A checkpoint's list of terms may have begun in the middle of its first, and so may the log. */
    private static Optional<Position> termStartIn(Run<?> run, long index) {
        var log = run.raft.log();
        Manifest checkpoint = run.checkpointer.latest();
        long base = log.base().index();
        Optional<Position> listed = checkpoint.termStartOf(index)
                .filter(start -> start.index() == 1 || !start.equals(checkpoint.termStarts().getFirst()));
        if (index <= base) return listed;
        long term = log.at(index).term();
        long first = index;
        for (long before = base; before + 1 < first;) {
            long middle = (before + first) >>> 1;
            if (log.at(middle).term() == term) first = middle;
            else
                before = middle;
        }
        return first == 1 || first > base + 1
                ? Optional.of(log.at(first))
                : listed.filter(start -> start.term() == term);
    }

    @Override
    public void suspend(History history) {
        loop.execute(() -> {
            Run<?> run = runs.get();
            if (!history.equals(history())) return;
            if (run == null) doubtIfHalted.run();
            else
                run.handle(run.raft::suspend);
        });
    }

    @Override
    public CompletableFuture<Optional<LogMark>> lastCommitted() {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(runs.get())
                .map(run -> LogReader.markOf(run.lineage, run.raft.log().at(run.raft.log().commit()), Membership.NONE)),
                loop);
    }

    @Override
    public CompletableFuture<Optional<LogMark>> endIfForced() {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(runs.get())
                .filter(run -> run.lineage.forcedQuorums() > 0 && !forceRequest.lacksOwnForcing(run))
                .map(run -> run.reader.end()), loop);
    }

    @Override
    public CompletableFuture<Boolean> adopt(LogMark mark, Path checkpoint) {
        return onLoop(() -> {
            if (!(makingWayFor(mark) instanceof Plan.AsTheyAre)) return begin(mark, checkpoint);
            // Its files are replaced and not set aside, so the state must hold all that it has applied.
            StateMachine.Ending ending = machine.ending();
            return loop.offload(Loop.Workers.URGENT, () -> mayBeIn(ending, checkpoint))
                    .thenCompose(continues -> continues
                            ? begin(mark, checkpoint)
                            : Jobs.refusal("the copy has another history than this replica"));
        });
    }

    @Override
    public CompletableFuture<Boolean> goBackTo(LogMark mark, Path checkpoint) {
        return onLoop(() -> {
            Run<?> run = runs.get();
            boolean isFree = run != null && run.raft.leader() == Raft.NOBODY && mark.history().equals(history())
                    && adoption == null && !forceRequest.isDecided();
            return begin(isFree ? new Plan.SetAside(LogReader.lineageOf(mark), true) : null, mark, checkpoint);
        });
    }

    @Override
    public CompletableFuture<Boolean> needsMending() {
        return CompletableFuture.supplyAsync(() -> repair.needsMending(runs.get()), loop);
    }

    @Override
    public CompletableFuture<Boolean> mend(LogMark mark, Path checkpoint) {
        return mend(new Plan.Mend(mark, checkpoint, OptionalInt.empty()));
    }

    CompletableFuture<Boolean> mend(Plan.Mend plan) {
        return onLoop(() -> {
            if (!repair.mayBeMended() || mending != null) return CompletableFuture.completedFuture(false);
            var begun = new Mending(plan, new CompletableFuture<>());
            mending = begun;
            return begun.done;
        });
    }

    /** Has the files opened for a mending that waits. A replica that neither runs nor awaits a rebuild is about to open them. */
    void tend() {
        if (mending != null && !forceRequest.isDecided() && (runs.get() != null || repair.awaitsRebuild()))
            reopen.accept(new Plan.AsTheyAre());
    }

    /** The plan for an opening that is due. A mending takes the place only of one that would leave the files as they are. */
    Plan planFor(Plan due) {
        Mending waiting = mending;
        mending = null;
        if (waiting == null) return due;
        if (repair.mayBeMended() && (due instanceof Plan.AsTheyAre || due instanceof Plan.Retry)) {
            adoption = waiting.done;
            return waiting.plan;
        }
        waiting.done.complete(false);
        return due;
    }

    /** An operator has asked for the copy, which may be a damaged survivor's only way back. */
    private static boolean mayBeIn(StateMachine.Ending ending, Path checkpoint) throws IOException {
        try {
            return ending.isIn(checkpoint);
        } catch (DamagedStore _) {
            return true;
        }
    }

    /** Hears how an opening of the files has ended. */
    void opened(@Nullable String failure) {
        CompletableFuture<Boolean> waiting = adoption;
        adoption = null;
        if (waiting == null) return;
        if (failure == null) waiting.complete(true);
        else
            waiting.completeExceptionally(new ConsensusException(failure));
    }

    private CompletableFuture<Boolean> begin(LogMark mark, Path checkpoint) {
        return begin(makingWayFor(mark), mark, checkpoint);
    }

    private CompletableFuture<Boolean> begin(@Nullable Plan first, LogMark mark, Path checkpoint) {
        if (first == null) return CompletableFuture.completedFuture(false);
        var adopted = new CompletableFuture<Boolean>();
        adoption = adopted;
        reopen.accept(new Plan.Adopt(first, mark, checkpoint));
        return adopted;
    }

    private Relation relationOf(Run<?> run, LogMark mark) {
        Lineage theirs = LogReader.lineageOf(mark);
        RaftLog log = run.raft.log();
        if (run.raft.leader() != Raft.NOBODY) return Relation.LED;
        if (theirs.disputes(run.lineage) || run.lineage.disputes(theirs)) return Relation.DIFFERS;
        if (run.lineage.overrules(theirs)) return Relation.OVERRULES;
        if (theirs.overrules(run.lineage) && forceRequest.isPledged()) return Relation.PLEDGED;
        if (theirs.overrules(run.lineage) || mark.index() > log.last().index()) return Relation.LACKS;
        if (holds(log, mark.index(), mark.hash())) return Relation.HOLDS;
        return mark.index() > log.commit() ? Relation.LACKS : Relation.DIFFERS;
    }

    private static boolean holds(RaftLog log, long index, long hash) {
        return index < log.base().index() || (index <= log.last().index() && log.at(index).hash() == hash);
    }

    /** What must first happen to the replica's files, or null if it should not take the state. */
    private @Nullable Plan makingWayFor(LogMark mark) {
        Lineage theirs = LogReader.lineageOf(mark);
        Run<?> run = runs.get();
        if (adoption != null || forceRequest.isDecided()) return null;
        if (run == null) return repair.hasNoFiles() ? new Plan.Join(theirs) : null;
        if (run.raft.leader() != Raft.NOBODY || run.lineage.overrules(theirs) || theirs.disputes(run.lineage))
            return null;
        RaftLog log = run.raft.log();
        if (theirs.overrules(run.lineage)) return Plan.overruled(run.lineage, log, theirs);
        return mark.index() > log.commit() && log.last().isBehind(LogReader.positionOf(mark))
                ? new Plan.AsTheyAre()
                : null;
    }

    private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(action, loop).thenCompose(begun -> begun);
    }
}
