package org.payledger.consensus.jraft;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the library's small tasks. The thread that appends a leader's entries would wake one more thread for each
 * follower to send them, so it sends them itself: that takes the replicator's lock inside the node's, as the library
 * does elsewhere, and only for a follower that is at the end of the log. Other tasks may block, and go to the workers.
 */
final class Errands extends ThreadPoolExecutor {
    private static final String APPENDING_THREAD = "JRaft-NodeImpl-Disruptor-";
    private static final ScopedValue<Boolean> NESTED = ScopedValue.newInstance();

    private final Executor workers;

    /** The library asks for this class of pool, whose own threads are never started. */
    Errands(Executor workers) {
        super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
        this.workers = workers;
    }

    @Override
    public void execute(Runnable task) {
        if (Thread.currentThread().getName().startsWith(APPENDING_THREAD) && !NESTED.isBound()) {
            ScopedValue.where(NESTED, true).run(task);
        } else {
            workers.execute(task);
        }
    }
}
