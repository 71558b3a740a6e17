package org.payledger.consensus.replica;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ConsensusException;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.engine.EngineHost;
import org.payledger.consensus.engine.Proposal;

/**
 * Stands between one run's engine and the state machine. It lets one call in at a time and none after a failure,
 * checks that indexes rise, and gives every attachment back exactly once.
 */
final class Applier<A> implements EngineHost {
    private static final long MAX_BYTES_IN_FLIGHT = 32 << 20;
    private static final int MAX_ENTRIES_IN_FLIGHT = 1024;

    /** A call into the state machine. */
    @FunctionalInterface
    private interface Call {
        void run() throws Exception;
    }

    /** What waits for the outcome of an entry, besides its attachment. */
    @FunctionalInterface
    interface Passengers {
        /** Called once: after the entry is applied and before the next one is, or else when it is given up. */
        void arrive(boolean applied);
    }

    private final class Pending implements Proposal {
        private final byte[] bytes;
        private final A attachment;
        private final Passengers passengers;

        Pending(byte[] bytes, A attachment, Passengers passengers) {
            this.bytes = bytes;
            this.attachment = attachment;
            this.passengers = passengers;
        }

        @Override
        public byte[] bytes() {
            return bytes;
        }

        @Override
        public void abandon() {
            if (take(this) == null) return;
            machine.abandon(attachment);
            passengers.arrive(false);
        }
    }

    private final StateMachine<A> machine;
    private final Runnable wake;
    // Fair, so that a stream of entries does not starve reads.
    private final ReentrantLock lock = new ReentrantLock(true);
    private final Condition advanced = lock.newCondition();
    private final ConcurrentHashMap<Proposal, Pending> inFlight = new ConcurrentHashMap<>();
    private final AtomicLong bytesInFlight = new AtomicLong();
    private final CompletableFuture<Halt> halt = new CompletableFuture<>();
    private final AtomicLong applyingNanos = new AtomicLong();
    private volatile long appliedIndex = -1;

    Applier(StateMachine<A> machine, Runnable wake) {
        this.machine = machine;
        this.wake = wake;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** How long the state machine has spent on entries, which is about what it would take to replay them. */
    long applyingNanos() {
        return applyingNanos.get();
    }

    /** The first failure, if there has been one. */
    @Nullable
    Halt halt() {
        return halt.isDone() ? halt.join() : null;
    }

    /** Registers an entry that is about to be proposed. Returns null if too much is in flight. */
    @Nullable
    Proposal admit(byte[] entry, A attachment, Supplier<Passengers> boarding) {
        if (bytesInFlight.get() >= MAX_BYTES_IN_FLIGHT || inFlight.size() >= MAX_ENTRIES_IN_FLIGHT) return null;
        Pending proposal = new Pending(entry, attachment, boarding.get());
        bytesInFlight.addAndGet(entry.length);
        inFlight.put(proposal, proposal);
        if (halt.isDone()) proposal.abandon();
        return proposal;
    }

    /** Runs a task between entries. Returns false if it did not run. */
    boolean run(Runnable task) {
        return call(task::run);
    }

    /** Waits a moment for an index to be applied, and says whether it has been. */
    boolean awaitApplied(long index) throws InterruptedException {
        if (appliedIndex >= index) return true;
        lock.lock();
        try {
            long nanos = TimeUnit.MILLISECONDS.toNanos(2);
            while (appliedIndex < index && nanos > 0)
                nanos = advanced.awaitNanos(nanos);
            return appliedIndex >= index;
        } finally {
            lock.unlock();
        }
    }

    /** Loads the state that a run starts from. */
    void begin(long index, @Nullable Path files) {
        call(() -> {
            machine.restore(files);
            appliedIndex = index;
        });
    }

    /** Waits for the call in progress. The run must have failed, so that no other follows. */
    void drain() {
        run(() -> {});
    }

    @Override
    public void restore(long index, Path files) {
        if (index != appliedIndex) begin(index, files);
    }

    @Override
    public void apply(long index, ByteBuffer entry, @Nullable Proposal proposal) {
        call(() -> {
            if (index <= appliedIndex) throw new IllegalStateException(index + " was applied after " + appliedIndex);
            Pending pending = proposal == null ? null : take(proposal);
            long start = System.nanoTime();
            try {
                machine.apply(index, entry, pending == null ? null : pending.attachment);
            } catch (Throwable e) {
                fail(Halt.ofStateMachine(e));
                if (pending != null) pending.passengers.arrive(false);
                return;
            }
            applyingNanos.addAndGet(System.nanoTime() - start);
            appliedIndex = index;
            if (pending != null) pending.passengers.arrive(true);
            advanced.signalAll();
        });
    }

    @Override
    public CompletableFuture<?> checkpoint(Path directory) {
        var started = new CompletableFuture<CompletableFuture<?>>();
        call(() -> started.complete(machine.checkpoint(directory)));
        if (!started.isDone()) return CompletableFuture.failedFuture(new ConsensusException("the replica has stopped"));
        return started.join().whenComplete((_, failure) -> {
            if (failure != null) fail(Halt.ofStateMachine(failure));
        });
    }

    @Override
    public void changed() {
        wake.run();
    }

    @Override
    public void fail(Throwable cause) {
        if (!halt.complete(Halt.of(cause))) return;
        Set.copyOf(inFlight.keySet()).forEach(Proposal::abandon);
        wake.run();
    }

    private @Nullable Pending take(Proposal proposal) {
        Pending pending = inFlight.remove(proposal);
        if (pending != null) bytesInFlight.addAndGet(-proposal.bytes().length);
        return pending;
    }

    private boolean call(Call call) {
        lock.lock();
        try {
            if (halt.isDone()) return false;
            call.run();
        } catch (Throwable e) {
            fail(Halt.ofStateMachine(e));
        } finally {
            lock.unlock();
        }
        return true;
    }
}
