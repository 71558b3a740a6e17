package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.payledger.consensus.ConsensusException;
import org.payledger.runtime.Loop;

/**
 * The work of one run, on the loop and off it. The first failure ends the run: nothing that waits goes on afterwards,
 * and the files can be closed once the workers have let go of them.
 */
final class Jobs {
    /** Blocking work with no result. */
    @FunctionalInterface
    interface Chore {
        void run() throws IOException;
    }

    private final Loop loop;
    private final Consumer<Halt> onHalt;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private int running;
    private boolean ended;

    Jobs(Loop loop, Consumer<Halt> onHalt) {
        this.loop = loop;
        this.onHalt = onHalt;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Completes when the run has ended and no worker is busy for it. */
    CompletableFuture<Void> drained() {
        return drained;
    }

    /** Runs a task now, unless the run has ended. */
    void guard(Runnable task) {
        if (ended) return;
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            halt(Halt.of(e));
        }
    }

    <T> void offload(Loop.Workers workers, Callable<T> work, Consumer<T> then) {
        if (ended) return;
        running++;
        loop.offload(workers, work).whenComplete((result, failure) -> {
            if (failure != null) halt(Halt.of(failure));
            guard(() -> then.accept(result));
            if (--running == 0 && ended) drained.complete(null);
        });
    }

    void perform(Loop.Workers workers, Chore chore, Runnable then) {
        offload(workers, callable(chore), _ -> then.run());
    }

    void halt(Halt halt) {
        if (ended) return;
        ended = true;
        onHalt.accept(halt);
        if (running == 0) drained.complete(null);
    }

    /** The answer to a request that a replica will not carry out. */
    static <T> CompletableFuture<T> refusal(String why) {
        return CompletableFuture.failedFuture(new ConsensusException(why));
    }

    static Callable<Boolean> callable(Chore chore) {
        return () -> {
            chore.run();
            return true;
        };
    }
}
