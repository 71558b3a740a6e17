package org.payledger.tools.reconcile;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of tasks at once. After a task has failed, its failure is thrown to the submitter. */
final class Workers {
    private final int limit;
    private final Semaphore room;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Workers(int limit) {
        this.limit = limit;
        room = new Semaphore(limit);
    }

    /** Waits for room, then starts a blocking task. */
    void run(Runnable task) {
        start(() -> CompletableFuture.runAsync(task, Thread::startVirtualThread));
    }

    /** Starts a blocking task if there is room, and none has failed. A running task may call this. */
    boolean tryRun(Runnable task) {
        boolean hasRoom = failure.get() == null && room.tryAcquire();
        if (hasRoom) watch(CompletableFuture.runAsync(task, Thread::startVirtualThread));
        return hasRoom;
    }

    /** Waits for room, then starts a task that does not block. */
    void start(Supplier<CompletableFuture<?>> task) {
        room.acquireUninterruptibly();
        rethrow();
        watch(task.get());
    }

    private void watch(CompletableFuture<?> task) {
        task.whenComplete((_, problem) -> {
            if (problem != null) failure.compareAndSet(null, problem);
            room.release();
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
