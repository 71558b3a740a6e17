package org.payledger.storage.lsm.work;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * A store's background jobs. Each of its lanes runs one step at a time. Once the store has failed or stopped, every
 * job ends with that reason. Thread-safe.
 */
public final class Upkeep {
    /** Flushes, checkpoints and expiry, in the order that they were asked for. */
    public final Lane ordered = new Lane();
    /** Merges: those that are behind, and of those the shortest first, so that small runs do not pile up behind a long one. */
    public final Lane merges = new Lane();
    /** The loading of resident tables, in the order that it was asked for. */
    public final Lane loads = new Lane();

    /** Counts the changes to any tree's layers, after each is made. */
    public final AtomicLong layerChanges = new AtomicLong();

    private final Workers workers;
    private final Runnable onFailure;
    /** Steps share it. Stopping takes it alone, so that no step touches the directory afterwards. */
    private final ReadWriteLock stepping = new ReentrantReadWriteLock();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    public Upkeep(Workers workers, Runnable onFailure) {
        this.workers = workers;
        this.onFailure = onFailure;
    }

    void fail(RuntimeException cause) {
        if (failure.compareAndSet(null, cause)) onFailure.run();
    }

    public void throwIfFailed() {
        RuntimeException cause = failure.get();
        if (cause != null) throw cause;
    }

    public boolean isIdle() {
        return ordered.isEmpty() && merges.isEmpty() && loads.isEmpty();
    }

    /** Ends every job. It lets a step that is under way finish, but waits for none that has yet to start. */
    public void stop() {
        fail(new CancellationException("the store has been closed or restored"));
        stepping.writeLock().lock();
        try {
            while (!isIdle()) {
                ordered.advance();
                merges.advance();
                loads.advance();
            }
        } finally {
            stepping.writeLock().unlock();
        }
    }

    public static RuntimeException unchecked(Throwable cause) {
        return switch (cause) {
            case RuntimeException e -> e;
            case IOException e -> new UncheckedIOException(e);
            default -> new IllegalStateException(cause);
        };
    }

    public final class Lane {
        private final List<Job> jobs = new ArrayList<>();
        private boolean running;
        private volatile boolean hurried;

        /** Whether its next steps run at the owner's priority. */
        public void setHurried(boolean wanted) {
            if (hurried != wanted) hurried = wanted;
        }

        public void add(Job job) {
            synchronized (this) {
                jobs.add(job);
                if (running) return;
                running = true;
            }
            workers.repeat(this::step, () -> hurried);
        }

        private synchronized boolean isEmpty() {
            return jobs.isEmpty();
        }

        private long step() {
            long rest;
            stepping.readLock().lock();
            try {
                rest = advance();
            } finally {
                stepping.readLock().unlock();
            }
            synchronized (this) {
                running = !jobs.isEmpty();
                if (!running) return Workers.DONE;
                // One job's rest must not hold up the others.
                return jobs.size() == 1 || jobs.stream().allMatch(Job::isAhead) ? rest : 0;
            }
        }

        /** Gives the next job a step, or ends it. Returns how long to rest. */
        private long advance() {
            Job job;
            synchronized (this) {
                if (jobs.isEmpty()) return 0;
                job = Collections.min(jobs, Comparator.comparing(Job::isAhead).thenComparingLong(Job::rank));
            }
            RuntimeException problem = failure.get();
            try {
                long rest = problem == null ? job.step() : Workers.DONE;
                if (rest != Workers.DONE) return rest;
            } catch (IOException | RuntimeException | Error e) {
                problem = unchecked(e);
                if (job.isFatal(problem)) fail(problem);
            }
            job.end(problem);
            synchronized (this) {
                jobs.remove(job);
            }
            return 0;
        }
    }
}
