package org.payledger.ledger.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The few ways in which the gateway combines futures. */
public final class Futures {
    private Futures() {}

    /** Starts a step for every item at once, and gives the results in order. */
    public static <A, B> CompletableFuture<List<B>> all(List<A> items, Function<A, CompletableFuture<B>> step) {
        if (items.isEmpty()) return completedFuture(List.of());
        List<CompletableFuture<B>> started = new ArrayList<>(items.size());
        for (A item : items) {
            started.add(step.apply(item));
        }
        return CompletableFuture.allOf(started.toArray(new CompletableFuture<?>[0])).thenApply(_ -> {
            List<B> results = new ArrayList<>(started.size());
            for (CompletableFuture<B> future : started) {
                results.add(future.join());
            }
            return results;
        });
    }

    /** Turns a throw from a step's start into a failed future. */
    public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> step) {
        return completedFuture(step).thenCompose(Supplier::get);
    }

    /**
     * Repeats a step for as long as it gives another state, and fails if it does. Unlike recursion through
     * {@code thenCompose}, it keeps no chain of futures, so it may run for long.
     */
    public static <S> CompletableFuture<Boolean> loop(S first, Function<S, CompletableFuture<Optional<S>>> step) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop(first, step, done);
        return done;
    }

    private static <S> void loop(S state, Function<S, CompletableFuture<Optional<S>>> step,
            CompletableFuture<Boolean> done) {
        attempt(() -> step.apply(state)).whenComplete((next, failure) -> {
            if (failure != null) {
                done.completeExceptionally(failure);
            } else if (next.isPresent()) {
                loop(next.get(), step, done);
            } else {
                done.complete(true);
            }
        });
    }
}
