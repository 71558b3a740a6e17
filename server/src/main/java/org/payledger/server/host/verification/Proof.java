package org.payledger.server.host.verification;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.ChangedRow;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.WrongRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evidence for a replica's rows that is left when no replica of another origin can confirm an answer. It gives no answer without it.
 *
 * <p>A store that is {@linkplain Integrity proved} needs only a check of its memory, whatever its history. Any other needs a
 * {@link FullCheck}, so that is made in the background as soon as the proof is missing. It belongs to the replica's loop.
 */
public final class Proof implements ReplyVerifier.Fallback, FullCheck.Owner {
    /** The checks themselves, which are the audit's. */
    @FunctionalInterface
    public interface Checks {
        Check begin(SlotMap slots, WrongRows found);
    }

    @FunctionalInterface
    public interface Check {
        /** Takes a short step on a worker, and returns whether every row has been checked. */
        boolean advance(StoreReader view);
    }

    /** A check of a store's memory that no answer waits for yet. */
    private record EarlyCheck(Integrity of, long beganNanos, CompletableFuture<Boolean> ended) {}

    /** Who has stood beside the replica for its latest answer. */
    private enum Company {
        CONFIRMS, ANOTHER_RELEASE, NONE
    }

    private static final Logger LOG = LoggerFactory.getLogger(Proof.class);
    /** For this long an answer waits for a check, and after that it is refused at once. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
    /** A follower that comes and goes must not have the rows checked without end. */
    private static final long FRESH_NANOS = MINUTES.toNanos(10);
    private static final long MEMORY_FRESH_NANOS = SECONDS.toNanos(10);

    private final int shard;
    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Checks checks;
    private final BooleanSupplier isContested;
    private volatile WrongRows wrongRows = new WrongRows();
    private volatile @Nullable Wait latest;
    private volatile Company company = Company.CONFIRMS;
    private @Nullable FullCheck fullCheck;
    /** The store's after the last entry, and whether it was proved then. */
    private @Nullable Integrity seen;
    private boolean wasProved;
    private boolean wasEverConfirmed;
    private boolean isHurried;
    private @Nullable EarlyCheck early;

    /** @param isContested whether the audit has a finding, or another replica has lately had other digests or answers */
    public Proof(int shard, Loop loop, ShardState state, Replica<?> replica, Checks checks,
            BooleanSupplier isContested) {
        this.shard = shard;
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.checks = checks;
        this.isContested = isContested;
    }

    /** What has been found. Any thread may ask. */
    public WrongRows wrongRows() {
        return wrongRows;
    }

    /** Whether the replica is the sole source, and has yet to check its rows. Any thread may ask. */
    @Override
    public boolean isAwaited() {
        Wait wait = latest;
        return company == Company.NONE && (wait == null || !wait.over.isDone());
    }

    @Override
    public boolean isConfirmed() {
        return company == Company.CONFIRMS;
    }

    /** Whether it has given an answer from this state, and a replica of another origin stood beside it for the latest. */
    public boolean hasSecondSource() {
        return wasEverConfirmed && company != Company.NONE;
    }

    /** Whether an answer that may be given now also shows that no earlier entry has used a wrong row. */
    public boolean vouchesForAll() {
        return isConfirmed() || (!isAwaited() && wrongRows.isEmpty());
    }

    /** Whether a checkpoint that is taken now may carry the store's proof. */
    public Integrity.Handover handover() {
        if (isContested.getAsBoolean()) return Integrity.Handover.NEVER;
        return isConfirmed() && replica.status().members().size() > 1
                ? Integrity.Handover.AT_ONCE
                : Integrity.Handover.AFTER_CHECK;
    }

    /** Forgets the state that the replica has left. */
    public void restart() {
        wrongRows = new WrongRows();
        enter(Company.CONFIRMS);
        wasEverConfirmed = false;
        isHurried = false;
        latest = null;
        if (fullCheck != null) fullCheck.cancel();
        fullCheck = null;
    }

    /** Call it before each entry. The exception halts the replica, which then loads its rows from its files or its peers. */
    public void requireSoundMemory() {
        if ((fullCheck != null && fullCheck.missedAFault) || mustLoadRowsAgain()) throw new ChangedRow();
    }

    /** A replica with findings goes on refusing what needs its wrong rows. A mending must be able to read them all. */
    private boolean mustLoadRowsAgain() {
        return state.integrity().hasReadWrongRow() && (wrongRows.isEmpty() || !state.get().shard().isSound());
    }

    /** Whether it stands alone, and its store has had a fault that only the next entry will act on. */
    public boolean hasNewFault() {
        return company == Company.NONE && ((wasProved && !state.isProved()) || mustLoadRowsAgain());
    }

    /** Sees to it that the store has a proof, and that its last checkpoint says so only if it has. Call it after each entry. */
    public void tend() {
        Integrity integrity = state.integrity();
        if (!integrity.equals(seen)) wasProved = integrity.faults() > 0 || integrity.isProved();
        seen = integrity;
        if (integrity.isProved() != wasProved) {
            wasProved = !wasProved;
            loop.execute(replica::checkpoint);
            if (!wasProved) {
                LOG.warn("The rows of shard {} are in doubt, so all will be checked against its journal", shard);
                beginAgain(integrity);
            }
        }
        if (wasProved || !wrongRows.isEmpty()) return;
        FullCheck last = fullCheck;
        if (last == null || (last.whole.isDone()
                && (last.hasFailed() ? last.nanosSinceEnd() > FRESH_NANOS : !last.isCurrent())))
            begin(new WrongRows());
    }

    /** Says that there is evidence against the rows, such as a finding. A replica that nobody confirms checks them again. */
    public void doubt() {
        Integrity integrity = state.integrityIfOpen();
        if (integrity == null) return;
        integrity.doubt();
        beginAgain(integrity);
    }

    private void beginAgain(Integrity integrity) {
        Wait wait = latest;
        if (wait != null && wait.isOverBefore(integrity.faults())) latest = null;
        if (!isConfirmed() || replica.status().members().size() == 1) await();
    }

    /** Checks the memory while a request to force the quorum is weighed, so that the first answer need not wait for that. */
    public void checkMemoryEarly() {
        if (freshEarlyCheck() != null) return;
        Integrity integrity = state.integrity();
        early = new EarlyCheck(integrity, loop.nanoTime(),
                state.checkMemory(Loop.Workers.URGENT).whenComplete((_, failure) -> {
                    if (failure != null) integrity.doubt();
                }));
    }

    private @Nullable CompletableFuture<Boolean> freshEarlyCheck() {
        EarlyCheck last = early;
        return last != null && last.of.equals(state.integrity())
                && loop.nanoTime() - last.beganNanos < MEMORY_FRESH_NANOS ? last.ended : null;
    }

    /** Says that the replica has begun to lead as the only voter, after a forced quorum. */
    public void survived() {
        keep(Company.NONE);
    }

    /** Begins a check unless there has been one, and says whether it has ended. Any thread may call it. */
    public boolean prepare() {
        Wait wait = latest;
        if (wait == null) loop.execute(this::await);
        return wait != null && (wait.over.isDone() || wait.hasFailed);
    }

    /** Has the rows checked with no rests, even while the replica is not caught up, and says whether that has ended. */
    public boolean hurry() {
        isHurried = true;
        boolean hasEnded = prepare();
        if (fullCheck != null && !hasEnded) fullCheck.isHurried = true;
        return hasEnded;
    }

    /** Runs a task once every row has been found to match the journal, which may be never. */
    public void whenProved(Runnable task) {
        await().checked.thenAccept(isChecked -> {
            if (!isChecked) return;
            FullCheck check = wanted();
            check.isHurried = true;
            check.whole.thenAccept(whole -> {
                if (whole && wrongRows.isEmpty()) task.run();
            });
        });
    }

    @Override
    public void read(Runnable task, Runnable refused) {
        if (isHurried) replica.inspect(task, refused);
        else
            replica.readLocal(task, refused);
    }

    @Override
    public void confirmedByAnother() {
        wasEverConfirmed = true;
        enter(Company.CONFIRMS);
    }

    @Override
    public void besideAnotherRelease() {
        wasEverConfirmed = true;
        keep(Company.ANOTHER_RELEASE);
    }

    @Override
    public boolean standsAlone() {
        return company == Company.NONE && !isAwaited();
    }

    @Override
    public void vouch(Consumer<Boolean> then) {
        keep(Company.NONE);
        if (!isAwaited()) {
            then.accept(true);
            return;
        }
        Wait wait = await();
        wait.patience.thenRun(() -> then.accept(wait.equals(latest) && wait.over.isDone() && wrongRows.isEmpty()));
    }

    private void keep(Company next) {
        Wait wait = latest;
        // Its check of the memory may be long past, and its full check in no hurry.
        if (next != company && next == Company.NONE && wait != null && !wait.over.isDone()) latest = null;
        if (company == Company.CONFIRMS || latest == null || (wait != null && wait.hasFailed)) await();
        enter(next);
    }

    /** A row may go wrong after any check. So while nobody confirms the answers, each row is checked as it is read. */
    private void enter(Company next) {
        if (company == next && next == Company.CONFIRMS) return;
        company = next;
        Integrity integrity = state.integrityIfOpen();
        if (integrity != null) integrity.checkEachRead(next != Company.CONFIRMS);
    }

    private Wait await() {
        Wait last = latest;
        if (last != null && last.isOfUse()) return last;
        Wait wait = new Wait();
        latest = wait;
        wait.over.thenRun(() -> wait.patience.complete(true));
        loop.schedule(PATIENCE_NANOS, () -> wait.patience.complete(true));
        loop.execute(wait::step);
        return wait;
    }

    /** A check whose findings count. Those of one in the background do not until then, since a majority may have the same rows. */
    private FullCheck wanted() {
        FullCheck last = fullCheck;
        boolean isOfUse = last != null && !last.hasFailed() && (last.found.equals(wrongRows) || wrongRows.isEmpty())
                && last.isCurrent() && last.nanosSinceEnd() < FRESH_NANOS;
        FullCheck check = last != null && isOfUse ? last : begin(wrongRows);
        wrongRows = check.found;
        return check;
    }

    private FullCheck begin(WrongRows found) {
        FullCheck last = fullCheck;
        FullCheck check = new FullCheck(shard, loop, state, replica, checks, this, found);
        fullCheck = check;
        if (last != null) last.cancel();
        loop.execute(check::step);
        return check;
    }

    /** What stands before a sole source's first answer: a check of its memory, and then a full check unless its store is proved. */
    private final class Wait {
        /** Completes once the memory has been checked, or with false if it was given up before that. */
        private final CompletableFuture<Boolean> checked = new CompletableFuture<>();
        private final CompletableFuture<Boolean> over = new CompletableFuture<>();
        private final CompletableFuture<Boolean> patience = new CompletableFuture<>();
        private final long beganNanos = loop.nanoTime();
        private volatile boolean hasFailed;
        private long endedNanos;
        /** The store's when it ended. */
        private long faults;

        boolean isOfUse() {
            return !hasFailed && (!over.isDone() || loop.nanoTime() - endedNanos < MEMORY_FRESH_NANOS);
        }

        boolean isOverBefore(long presentFaults) {
            return over.isDone() && faults < presentFaults;
        }

        void step() {
            if (!equals(latest)) checked.complete(false);
            else
                read(this::checkMemory, () -> loop.schedule(FullCheck.FIRST_PAUSE_NANOS, this::step));
        }

        private void checkMemory() {
            Integrity integrity = state.integrity();
            CompletableFuture<Boolean> begun = freshEarlyCheck();
            early = null;
            (begun != null ? begun : state.checkMemory(isAwaited() ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND))
                    .whenComplete((ended, failure) -> {
                        if (failure != null) integrity.doubt();
                        if (failure != null || ended) read(() -> decide(integrity), this::step);
                        else
                            loop.schedule(FullCheck.FIRST_PAUSE_NANOS, this::step);
                    });
        }

        private void decide(Integrity integrity) {
            if (!equals(latest) || !integrity.equals(state.integrity())) {
                loop.execute(this::step);
                return;
            }
            if (integrity.isProved() && isContested.getAsBoolean()) integrity.doubt();
            FullCheck check = wanted();
            if (integrity.isProved() && wrongRows.isEmpty()) {
                LOG.info("The rows of shard {} are as they were written, which took {} ms to check", shard,
                        (loop.nanoTime() - beganNanos) / 1_000_000);
                end(integrity);
            } else {
                check.isHurried |= isAwaited();
                check.over.thenRun(() -> end(integrity));
                check.whole.thenAccept(whole -> {
                    if (!whole) fail();
                });
            }
            checked.complete(true);
        }

        private void fail() {
            hasFailed = true;
            if (equals(latest) && isAwaited()) await();
        }

        private void end(Integrity integrity) {
            endedNanos = loop.nanoTime();
            faults = integrity.faults();
            over.complete(true);
        }
    }
}
