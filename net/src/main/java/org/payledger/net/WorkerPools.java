package org.payledger.net;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.payledger.runtime.Loop.Workers;
import org.payledger.runtime.LowPriority;

/**
 * The threads beside a node's loops. They are made on demand, since a disk that hangs must hold up only its own work.
 * Callers bound how much they have in flight.
 */
final class WorkerPools implements AutoCloseable {
    private static final long IDLE_SECONDS = 3;

    private final ExecutorService urgent;
    private final ExecutorService background;

    WorkerPools() {
        this(Thread.ofPlatform().name("disk-", 0).daemon().factory(), LowPriority.threads("background-"));
    }

    WorkerPools(ThreadFactory urgentThreads, ThreadFactory backgroundThreads) {
        urgent = onDemand(urgentThreads);
        background = onDemand(backgroundThreads);
    }

    private static ExecutorService onDemand(ThreadFactory threads) {
        return new ThreadPoolExecutor(0, Integer.MAX_VALUE, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(),
                threads);
    }

    void execute(Workers workers, Runnable work) {
        try {
            (workers == Workers.URGENT ? urgent : background).execute(work);
        } catch (RejectedExecutionException _) {
            // The node has stopped.
        }
    }

    @Override
    public void close() {
        urgent.shutdown();
        background.shutdown();
    }
}
