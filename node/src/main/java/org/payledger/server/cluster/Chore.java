package org.payledger.server.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ConsensusException;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that repeats on a loop. A round begins one period after the last has ended, or a second after a failure. */
public final class Chore implements AutoCloseable {
    /** What a round returns when it has nothing to wait for. */
    public static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private static final Logger LOG = LoggerFactory.getLogger(Chore.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final Loop loop;
    private final String purpose;
    private final Duration period;
    private final Supplier<CompletableFuture<?>> round;
    private volatile boolean closed;

    /** Starts the first round after one period. The purpose is a phrase that can follow "Could not". */
    public Chore(Loop loop, String purpose, Duration period, Supplier<CompletableFuture<?>> round) {
        this.loop = loop;
        this.purpose = purpose;
        this.period = period;
        this.round = round;
        loop.scheduleRound(period.toNanos(), this::run);
    }

    /** A chore whose rounds wait for nothing. */
    public static Chore of(Loop loop, String purpose, Duration period, Runnable round) {
        return new Chore(loop, purpose, period, () -> {
            round.run();
            return DONE;
        });
    }

    /** Starts no more rounds. One that is running is not waited for. Any thread may call it. */
    @Override
    public void close() {
        closed = true;
    }

    private void run() {
        if (!closed)
            DONE.thenCompose(_ -> round.get().thenApply(_ -> true)).whenComplete((_, failure) -> ended(failure));
    }

    private void ended(@Nullable Throwable failure) {
        loop.scheduleRound((failure == null ? period : PAUSE_AFTER_FAILURE).toNanos(), this::run);
        if (failure == null || closed) return;
        Throwable cause = failure.getCause() == null ? failure : failure.getCause();
        if (cause instanceof IOException || cause instanceof CompletionException
                || cause instanceof ConsensusException) {
            LOG.warn("Could not {}: {}", purpose, cause.getMessage());
        } else {
            LOG.error("Could not {}", purpose, cause);
        }
    }
}
