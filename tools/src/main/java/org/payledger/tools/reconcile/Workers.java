package org.payledger.tools.reconcile;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of blocking tasks at once. After a task has failed, its failure is thrown to the submitter. */
final class Workers {
    private final int limit;
    private final Semaphore room;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Workers(int limit) {
        this.limit = limit;
        room = new Semaphore(limit);
    }

    /** Waits for room, then starts the task. */
    void run(Runnable task) {
        room.acquireUninterruptibly();
        rethrow();
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            } finally {
                room.release();
            }
        });
    }

    void awaitAll() {
        room.acquireUninterruptibly(limit);
        room.release(limit);
        rethrow();
    }

    private void rethrow() {
        if (failure.get() instanceof RuntimeException e) throw e;
        if (failure.get() instanceof Error e) throw e;
    }
}
