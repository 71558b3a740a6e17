package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a store's steps in order, in the background. Once the store has failed, every later step fails too. */
final class FlushQueue {
    interface Step {
        void run() throws IOException;
    }

    private final Executor executor;
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    FlushQueue(Executor executor) {
        this.executor = executor;
    }

    /** Adds a step whose failure concerns only the caller. */
    CompletableFuture<Void> submit(Step step) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        last = last.thenRunAsync(() -> {
            try {
                throwIfFailed();
                step.run();
                // The caller's callbacks get a thread of their own, so they may wait for this queue.
                executor.execute(() -> done.complete(null));
            } catch (IOException | RuntimeException | Error e) {
                executor.execute(() -> done.completeExceptionally(unchecked(e)));
            }
        }, executor);
        return done;
    }

    /** Adds a step without which the store cannot go on. */
    void require(Step step) {
        last = last.thenRunAsync(() -> {
            try {
                if (failure.get() == null) step.run();
            } catch (IOException | RuntimeException | Error e) {
                fail(e);
            }
        }, executor);
    }

    /** Any thread may call this. */
    void fail(Throwable cause) {
        failure.compareAndSet(null, unchecked(cause));
    }

    void throwIfFailed() {
        RuntimeException cause = failure.get();
        if (cause != null) throw cause;
    }

    void drain() {
        last.join();
    }

    private static RuntimeException unchecked(Throwable cause) {
        return switch (cause) {
            case RuntimeException e -> e;
            case IOException e -> new UncheckedIOException(e);
            default -> new IllegalStateException(cause);
        };
    }
}
