package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;

/** Runs tasks on an executor of one thread, and drops them once the node is stopping and nobody waits any more. */
record Loop(ScheduledExecutorService thread) implements Executor {
    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping.
        }
    }

    void after(long delayMillis, Runnable task) {
        try {
            thread.schedule(task, delayMillis, MILLISECONDS);
        } catch (RejectedExecutionException _) {
            // As above.
        }
    }
}
