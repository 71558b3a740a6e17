package org.payledger.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Runs blocking work for several shards on an executor. */
public final class AllAtOnce {
    /** The work for one shard. */
    @FunctionalInterface
    public interface Task<T> {
        T run(int shard) throws IOException;
    }

    private AllAtOnce() {}

    /** The results in the shards' order, or the first shard's failure that there is. */
    public static <T> List<T> run(List<Integer> shards, Executor executor, Task<T> task) throws IOException {
        return resultsOf(start(shards, executor, task));
    }

    /** The same, but even after a failure it returns only once all the work has ended, so that its caller may begin it again. */
    public static <T> List<T> runToTheEnd(List<Integer> shards, Executor executor, Task<T> task) throws IOException {
        List<CompletableFuture<T>> started = start(shards, executor, task);
        started.forEach(each -> each.handle((_, _) -> true).join());
        return resultsOf(started);
    }

    private static <T> List<CompletableFuture<T>> start(List<Integer> shards, Executor executor, Task<T> task) {
        return shards.stream().map(shard -> CompletableFuture.supplyAsync(() -> {
            try {
                return task.run(shard);
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        }, executor)).toList();
    }

    private static <T> List<T> resultsOf(List<CompletableFuture<T>> started) throws IOException {
        try {
            return started.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            started.forEach(waiting -> waiting.cancel(false));
            if (e.getCause() instanceof IOException failure) throw failure;
            throw e;
        }
    }
}
