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
    private static final ScopedValue<Boolean> HERE = ScopedValue.newInstance();

    private final Executor workers;

    /** The library asks for this class of pool, whose own threads are never started. */
    Errands(Executor workers) {
        super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
        this.workers = workers;
    }

    /** Runs an append, and the tasks that it leads to directly. */
    static void doingThemHere(Runnable append) {
        ScopedValue.where(HERE, true).run(append);
    }

    @Override
    public void execute(Runnable task) {
        if (HERE.orElse(false)) {
            ScopedValue.where(HERE, false).run(task);
        } else {
            workers.execute(task);
        }
    }
}
