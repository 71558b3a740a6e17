package org.payledger.storage.lsm.work;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a store's small jobs in order, on one worker at a time. A checkpoint makes several for each table at once, and on
 * a busy machine each would otherwise get a thread of its own. Any thread may add one.
 */
final class Chores implements Executor {
    private final Executor workers;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();

    Chores(Executor workers) {
        this.workers = workers;
    }

    @Override
    public void execute(Runnable chore) {
        waiting.add(chore);
        if (unfinished.getAndIncrement() == 0) workers.execute(this::drain);
    }

    private void drain() {
        do {
            try {
                waiting.remove().run();
            } catch (RuntimeException | Error e) {
                if (unfinished.decrementAndGet() > 0) workers.execute(this::drain);
                throw e;
            }
        } while (unfinished.decrementAndGet() > 0);
    }
}
