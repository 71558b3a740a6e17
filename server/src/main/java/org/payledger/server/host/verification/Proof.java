package org.payledger.server.host.verification;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.WrongRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a replica's rows against its own journal, which is the only evidence left when no replica of another origin can confirm
 * an answer. Answers wait for that, unless it takes too long. It belongs to the replica's loop.
 */
public final class Proof implements ReplyVerifier.Fallback {
    /** The checks themselves, which are the audit's. */
    @FunctionalInterface
    public interface Checks {
        Check begin(WrongRows found);
    }

    @FunctionalInterface
    public interface Check {
        /** Takes a short step on a worker, and returns whether every row has been checked. */
        boolean advance(StoreReader view);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Proof.class);
    /** A shard that was serving a moment ago must go on before its calls time out. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
    /** One whose quorum was forced has been down for minutes. */
    private static final long SURVIVOR_PATIENCE_NANOS = SECONDS.toNanos(20);
    /** No check is faster, so nothing waits for one that cannot end in time. */
    private static final long LEAST_NANOS_PER_RECORD = 1_000;
    /** A follower that comes and goes must not have the rows checked without end. */
    private static final long FRESH_NANOS = MINUTES.toNanos(10);
    private static final long FIRST_PAUSE_NANOS = PATIENCE_NANOS / 4;

    private final int shard;
    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Checks checks;
    private volatile WrongRows wrongRows = new WrongRows();
    private @Nullable Run latest;
    private boolean alone;
    private CompletableFuture<Boolean> wait = CompletableFuture.completedFuture(true);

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

    /** Whether the replica should take no requests yet. */
    public boolean isAwaited() {
        return !wait.isDone();
    }

    /** Forgets the state that the replica has left. */
    public void restart() {
        wrongRows = new WrongRows();
        alone = false;
        latest = null;
        wait.complete(false);
    }

    /** Says that the audit has found something. A replica that stands alone checks its rows again. */
    public void doubt() {
        if (latest != null && latest.whole.isDone()) latest = null;
        if (alone || replica.status().members().size() == 1) run();
    }

    /** Says that the replica has begun to lead as the only voter, after a forced quorum. */
    public void survived() {
        standAlone(SURVIVOR_PATIENCE_NANOS);
    }

    /** Runs a task once every row has been found right, which may be never. */
    public void whenProved(Runnable task) {
        run().whole.thenAccept(whole -> {
            if (whole && wrongRows.isEmpty()) task.run();
        });
    }

    @Override
    public void confirmedByAnother() {
        alone = false;
    }

    @Override
    public void vouch(Consumer<Boolean> then) {
        standAlone(PATIENCE_NANOS);
        if (isAwaited()) wait.thenAccept(then);
        else
            then.accept(true);
    }

    private void standAlone(long patienceNanos) {
        if (alone && (latest == null || latest.whole.getNow(true))) return;
        alone = true;
        Run run = run();
        if (run.whole.isDone() || isAwaited()) return;
        var over = new CompletableFuture<Boolean>();
        wait = over;
        Runnable end = () -> over.complete(wrongRows.isEmpty());
        loop.schedule(patienceNanos, end);
        run.whole.thenRun(end);
        run.records.thenAccept(records -> {
            if (records > patienceNanos / LEAST_NANOS_PER_RECORD) end.run();
        });
    }

    private Run run() {
        if (latest != null && latest.isOfUse()) return latest;
        Run run = new Run();
        latest = run;
        run.step();
        return run;
    }

    /** One check of all the rows. */
    private final class Run {
        /** Completes with false if it could not read them all. */
        private final CompletableFuture<Boolean> whole = new CompletableFuture<>();
        private final CompletableFuture<Long> records = new CompletableFuture<>();
        private Check check = checks.begin(wrongRows);
        private final long beganNanos = loop.nanoTime();
        private long endedNanos;
        private long pauseNanos = FIRST_PAUSE_NANOS;

        boolean isOfUse() {
            return !whole.isDone() || (whole.getNow(false) && loop.nanoTime() - endedNanos < FRESH_NANOS);
        }

        void step() {
            if (equals(latest)) replica.readLocal(this::read, () -> whole.complete(false));
            else
                whole.complete(false);
        }

        private void read() {
            state.onView(isAwaited() ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND, view -> {
                long count = view.lastPosition() - new Catalogue(view).floor();
                loop.execute(() -> records.complete(count));
                return check.advance(view);
            }).whenComplete((ended, failure) -> {
                if (failure != null) fail(failure);
                else if (ended) end();
                else
                    step();
            });
        }

        /** A replica that stands alone tries again, ever less often. Waiting would not help if a file is damaged. */
        private void fail(Throwable failure) {
            LOG.warn("Could not check the rows of shard {} against its journal: {}", shard, failure.toString());
            if (!alone || !equals(latest)) {
                whole.complete(false);
                return;
            }
            if (replica.reportFault(failure)) wait.complete(wrongRows.isEmpty());
            check = checks.begin(wrongRows);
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
        }
    }
}
