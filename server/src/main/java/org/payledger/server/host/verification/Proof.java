package org.payledger.server.host.verification;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.WrongRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a replica's rows against its own journal, which is the only evidence left when no replica of another origin can confirm
 * an answer. It gives no answer until then. It belongs to the replica's loop.
 */
public final class Proof implements ReplyVerifier.Fallback {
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

    /** Who has stood beside the replica for its latest answer. */
    private enum Company {
        CONFIRMS, ANOTHER_RELEASE, NONE
    }

    private static final Logger LOG = LoggerFactory.getLogger(Proof.class);
    /** For this long an answer waits for a check, and after that it is refused at once. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
    /** A follower that comes and goes must not have the rows checked without end. */
    private static final long FRESH_NANOS = MINUTES.toNanos(10);
    private static final long FIRST_PAUSE_NANOS = PATIENCE_NANOS / 4;

    private final int shard;
    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Checks checks;
    private volatile WrongRows wrongRows = new WrongRows();
    private volatile @Nullable Run latest;
    private volatile Company company = Company.CONFIRMS;

    public Proof(int shard, Loop loop, ShardState state, Replica<?> replica, Checks checks) {
        this.shard = shard;
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.checks = checks;
    }

    /** What has been found. Any thread may ask. */
    public WrongRows wrongRows() {
        return wrongRows;
    }

    /** Whether the replica is the sole source, and has yet to check its rows. Any thread may ask. */
    public boolean isAwaited() {
        Run run = latest;
        return company == Company.NONE && (run == null || !run.over.isDone());
    }

    /** Forgets the state that the replica has left. */
    public void restart() {
        wrongRows = new WrongRows();
        company = Company.CONFIRMS;
        latest = null;
    }

    /** Says that the audit has found something. A replica that nobody confirms checks its rows again. */
    public void doubt() {
        Run run = latest;
        if (run != null && run.whole.isDone()) latest = null;
        if (company != Company.CONFIRMS || replica.status().members().size() == 1) run();
    }

    /** Says that the replica has begun to lead as the only voter, after a forced quorum. */
    public void survived() {
        keep(Company.NONE);
    }

    /** Begins a check unless there has been one, and says whether it has ended. Any thread may call it. */
    public boolean prepare() {
        Run run = latest;
        if (run == null) loop.execute(this::run);
        return run != null && run.whole.isDone();
    }

    /** Runs a task once every row has been found right, which may be never. */
    public void whenProved(Runnable task) {
        run().whole.thenAccept(whole -> {
            if (whole && wrongRows.isEmpty()) task.run();
        });
    }

    @Override
    public void confirmedByAnother() {
        company = Company.CONFIRMS;
    }

    @Override
    public void besideAnotherRelease() {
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
        Run run = run();
        run.patience.thenRun(() -> then.accept(run.equals(latest) && run.over.isDone() && wrongRows.isEmpty()));
    }

    private void keep(Company next) {
        Run run = latest;
        if (company == Company.CONFIRMS || run == null || !run.whole.getNow(true)) run();
        company = next;
    }

    private Run run() {
        Run last = latest;
        if (last != null && last.isOfUse()) return last;
        Run run = new Run();
        latest = run;
        run.over.thenRun(() -> run.patience.complete(true));
        loop.schedule(PATIENCE_NANOS, () -> run.patience.complete(true));
        loop.execute(run::step);
        return run;
    }

    /** One check of all the rows. */
    private final class Run {
        /** Completes with false if it could not read them all. */
        private final CompletableFuture<Boolean> whole = new CompletableFuture<>();
        /** Completes once waiting can show no more. */
        private final CompletableFuture<Boolean> over = new CompletableFuture<>();
        private final CompletableFuture<Boolean> patience = new CompletableFuture<>();
        private @Nullable Check check;
        private final long beganNanos = loop.nanoTime();
        private long endedNanos;
        private long pauseNanos = FIRST_PAUSE_NANOS;

        boolean isOfUse() {
            return !whole.isDone() || (whole.getNow(false) && loop.nanoTime() - endedNanos < FRESH_NANOS);
        }

        void step() {
            if (equals(latest)) replica.readLocal(this::read, () -> loop.schedule(FIRST_PAUSE_NANOS, this::step));
            else
                whole.complete(false);
        }

        private void read() {
            if (check == null) check = checks.begin(state.get().shard().slots(), wrongRows);
            state.onView(isAwaited() ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND, check::advance)
                    .whenComplete((ended, failure) -> {
                        if (failure != null) fail(failure);
                        else if (ended) end();
                        else
                            step();
                    });
        }

        /** A replica that stands alone tries again, ever less often. Waiting would not help if a file is damaged. */
        private void fail(Throwable failure) {
            LOG.warn("Could not check the rows of shard {} against its journal: {}", shard, failure.toString());
            if (company == Company.CONFIRMS || !equals(latest)) {
                whole.complete(false);
                return;
            }
            if (replica.reportFault(failure)) over.complete(true);
            check = null;
            loop.schedule(pauseNanos, this::step);
            pauseNanos = Math.min(2 * pauseNanos, FRESH_NANOS);
        }

        private void end() {
            endedNanos = loop.nanoTime();
            if (wrongRows.isEmpty())
                LOG.info("The rows of shard {} match its journal, which took {} ms to check", shard,
                        (endedNanos - beganNanos) / 1_000_000);
            else
                LOG.error("Some rows of shard {} contradict its journal, so it refuses what needs them", shard);
            whole.complete(true);
            over.complete(true);
        }
    }
}
