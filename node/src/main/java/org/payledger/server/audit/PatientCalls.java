package org.payledger.server.audit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;

/** The reads that a verification cannot do without. A shard that is full refuses them at once, and may have room soon. */
final class PatientCalls {
    /** Well within the time after which an {@link Inspection} counts as abandoned. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private PatientCalls() {}

    /** Like {@link Site#ask}, but repeats a call that found no room. A silent shard has been waited for already. */
    static <T> CompletableFuture<T> ask(Site site, Function<Gateway, CompletableFuture<T>> call) {
        return askUntil(System.nanoTime() + PATIENCE.toNanos(), site, call);
    }

    private static <T> CompletableFuture<T> askUntil(long deadlineNanos, Site site,
            Function<Gateway, CompletableFuture<T>> call) {
        return site.ask(call).exceptionallyCompose(failure -> failure instanceof Unavailable refusal
                && refusal.overloaded() && System.nanoTime() - deadlineNanos < 0
                        ? CompletableFuture.completedFuture(call)
                                .thenComposeAsync(again -> askUntil(deadlineNanos, site, again), AFTER_A_PAUSE)
                        : CompletableFuture.failedFuture(failure));
    }
}
