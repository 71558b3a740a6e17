package org.payledger.storage.lsm;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's background threads. A store queues at most one flush, and a tree a few merges, so those pools need no bound;
 * with one, a long merge would hold up the short ones.
 */
record Workers(ExecutorService flusher, ExecutorService merger, ExecutorService cleaner) implements AutoCloseable {
    static Workers start() {
        // A view may outlive the engine, and then cleans up after itself.
        ExecutorService cleaner = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(),
                threads("store-clean-"), (task, _) -> task.run());
        return new Workers(Executors.newCachedThreadPool(threads("store-flush-")),
                Executors.newCachedThreadPool(threads("store-merge-")), cleaner);
    }

    private static ThreadFactory threads(String prefix) {
        return Thread.ofPlatform().name(prefix, 0).daemon().factory();
    }

    @Override
    public void close() {
        flusher.close();
        merger.close();
        cleaner.close();
    }
}
