package org.payledger.server.host.verification;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Replica;
import org.payledger.ledger.store.Integrity;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ShardState;
import org.payledger.server.host.log.WrongRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One check of all a replica's rows against its journal. If it finds nothing, it proves the store. It belongs to the replica's loop. */
final class FullCheck {
    /** What depends on the replica's situation. */
    interface Owner {
        /** Whether payments wait for the check. */
        boolean isAwaited();

        /** Whether another replica has confirmed the latest answer. */
        boolean isConfirmed();

        /** Runs one of the two tasks: the first between entries, or the second if the check must wait. */
        void read(Runnable task, Runnable refused);
    }

    static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(250);
    private static final long LONGEST_PAUSE_NANOS = MINUTES.toNanos(10);
    /** While nothing waits for it, it rests so many times as long as it works. */
    private static final int RESTS_PER_STEP = 4;
    private static final long LONGEST_REST_NANOS = SECONDS.toNanos(2);
    private static final Logger LOG = LoggerFactory.getLogger(FullCheck.class);

    final WrongRows found;
    /** Completes with false if it could not read them all. */
    final CompletableFuture<Boolean> whole = new CompletableFuture<>();
    /** Completes once waiting can show no more. */
    final CompletableFuture<Boolean> over = new CompletableFuture<>();
    /** Whether something has waited for it. It then takes no rests. */
    boolean isHurried;
    /** Whether the files are right though the memory is not. It then never ends. */
    boolean missedAFault;

    private final int shard;
    private final Loop loop;
    private final ShardState state;
    private final Replica<?> replica;
    private final Proof.Checks checks;
    private final Owner owner;
    private final Integrity integrity;
    private final long beganNanos;
    /** The store's when it began, and any of its own making. */
    private long faults;
    private Proof.@Nullable Check check;
    private long endedNanos;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    FullCheck(int shard, Loop loop, ShardState state, Replica<?> replica, Proof.Checks checks, Owner owner,
            WrongRows found) {
        this.shard = shard;
        this.loop = loop;
        this.state = state;
        this.replica = replica;
        this.checks = checks;
        this.owner = owner;
        this.found = found;
        integrity = state.integrity();
        faults = integrity.faults();
        beganNanos = loop.nanoTime();
    }

    /** Whether the store has had no fault since it began. */
    boolean isCurrent() {
        return integrity.faults() == faults;
    }

    boolean hasFailed() {
        return !whole.getNow(true);
    }

    /** 0 until it has ended. */
    long nanosSinceEnd() {
        return whole.isDone() ? loop.nanoTime() - endedNanos : 0;
    }

    void cancel() {
        endedNanos = loop.nanoTime();
        whole.complete(false);
    }

    void step() {
        if (!whole.isDone()) owner.read(this::read, () -> loop.schedule(FIRST_PAUSE_NANOS, this::step));
    }

    private void read() {
        if (!integrity.equals(state.integrity())) cancel();
        if (whole.isDone()) return;
        if (check == null) check = checks.begin(state.get().shard().slots(), found);
        long stepBegan = loop.nanoTime();
        state.onView(owner.isAwaited() ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND, check::advance)
                .whenComplete((ended, failure) -> {
                    if (whole.isDone()) return;
                    if (!found.isEmpty() && integrity.isProved()) {
                        integrity.doubt();
                        faults++;
                    }
                    if (failure != null) fail(failure);
                    else if (ended) end();
                    else if (isHurried) step();
                    else
                        loop.schedule(Math.min(RESTS_PER_STEP * (loop.nanoTime() - stepBegan), LONGEST_REST_NANOS),
                                this::step);
                });
    }

    /** A replica that stands alone tries again, ever less often. Waiting would not help if a file is damaged. */
    private void fail(Throwable failure) {
        LOG.warn("Could not check the rows of shard {} against its journal: {}", shard, failure.toString());
        if (owner.isConfirmed()) {
            cancel();
            return;
        }
        if (replica.reportFault(failure)) over.complete(true);
        check = null;
        loop.schedule(pauseNanos, this::step);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }

    private void end() {
        missedAFault = found.isEmpty() && integrity.hasWrongMemory();
        if (missedAFault) return;
        endedNanos = loop.nanoTime();
        if (found.isEmpty()) {
            integrity.prove(faults);
            LOG.info("The rows of shard {} match its journal, which took {} ms to check", shard,
                    (endedNanos - beganNanos) / 1_000_000);
        } else {
            LOG.error("Some rows of shard {} contradict its journal. As a sole source it refuses what needs them",
                    shard);
        }
        whole.complete(true);
        over.complete(true);
    }
}
