package org.payledger.server.healing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.server.healing.EventList.Listed;
import org.payledger.server.http.Problem;

/**
 * Applies events, and keeps those that failed for a passing reason, so that reading can go on without them. They are
 * only in memory: the saved position stays before the oldest. An event that names a lost payment is left to
 * {@link Revisits}. Any thread may use it.
 */
final class Stragglers {
    /** With this many, reading waits. So many fail only when a shard or the processor is down. */
    private static final int MAX = 20_000;
    private static final int PER_RETRY = 1_000;
    /** These take about a day. */
    private static final int MAX_ATTEMPTS = 150;

    private record Straggler(Listed event, Wait reason) {}

    private record Failure(String cause, boolean namesLostId) {}

    private final Healer.Host host;
    private final Revisits revisits;
    private final List<Straggler> waiting = new ArrayList<>();

    Stragglers(Healer.Host host, Revisits revisits) {
        this.host = host;
        this.revisits = revisits;
    }

    /** Applies a page of a reading, which is told of the events that name lost payments. */
    void apply(List<Listed> events, Reading reading) throws InterruptedException, ExecutionException {
        List<Optional<Failure>> failures = all(events,
                (event, gateway) -> attempt(event, gateway, true, !reading.isLast));
        for (int i = 0; i < events.size(); i++) {
            Listed event = events.get(i);
            failures.get(i).ifPresent(failure -> {
                Wait reason = Wait.begin(event.name(), reading.window, failure.cause, host.clock());
                if (failure.namesLostId) reading.noteLost(reason);
                else
                    keep(new Straggler(event, reason));
            });
        }
    }

    /** Tries those again whose pause is over. One thread calls it. Returns whether there were any. */
    boolean retry() throws InterruptedException, ExecutionException {
        List<Straggler> due;
        synchronized (this) {
            due = waiting.stream().filter(one -> one.reason.isOver()).limit(PER_RETRY).toList();
        }
        if (due.isEmpty()) return false;
        List<Optional<Failure>> failures = all(due,
                (one, gateway) -> attempt(one.event, gateway, one.reason.attempts() < MAX_ATTEMPTS, true));
        Set<Straggler> tried = Collections.newSetFromMap(new IdentityHashMap<>());
        tried.addAll(due);
        synchronized (this) {
            waiting.removeIf(tried::contains);
            for (int i = 0; i < due.size(); i++) {
                Straggler one = due.get(i);
                failures.get(i).ifPresent(failure -> keepAgain(one, failure));
            }
        }
        return true;
    }

    synchronized boolean isFull() {
        return waiting.size() >= MAX;
    }

    synchronized int count() {
        return waiting.size();
    }

    synchronized Optional<Wait> oldest() {
        return waiting.stream().map(Straggler::reason).min(Comparator.comparingLong(reason -> reason.window().from()));
    }

    synchronized void clear() {
        waiting.clear();
    }

    private synchronized void keep(Straggler one) {
        waiting.add(one);
    }

    private void keepAgain(Straggler one, Failure failure) {
        Wait reason = one.reason;
        if (failure.namesLostId) {
            revisits.add(Wait.begin(reason.event(), reason.window(), failure.cause, host.clock()), 1);
        } else {
            keep(new Straggler(one.event, reason.prolong(reason.event(), failure.cause)));
        }
    }

    /** Starts every attempt in one turn of the gateway's thread, and waits for them. */
    private <T> List<Optional<Failure>> all(List<T> items,
            BiFunction<T, Gateway, CompletableFuture<Optional<Failure>>> attempt)
            throws InterruptedException, ExecutionException {
        if (items.isEmpty()) return List.of();
        List<Optional<Failure>> failures = new ArrayList<>();
        for (CompletableFuture<Optional<Failure>> outcome : host.ledger()
                .call(gateway -> CompletableFuture
                        .completedFuture(items.stream().map(item -> attempt.apply(item, gateway)).toList()))
                .get()) {
            failures.add(outcome.get());
        }
        return failures;
    }

    /** An event that can never be applied, or may wait no longer, becomes an exception: neither lost nor in the way. */
    private static CompletableFuture<Optional<Failure>> attempt(Listed event, Gateway gateway, boolean mayWait,
            boolean mayWaitForLostId) {
        return CompletableFuture.completedFuture(gateway).thenCompose(_ -> event.apply(gateway).thenRun(() -> {}))
                .thenApply(_ -> Optional.<Failure>empty()).exceptionallyCompose(failure -> {
                    Problem problem = Problem.of(failure);
                    boolean lost = namesLostId(failure);
                    return problem.retryable() && (lost ? mayWaitForLostId : mayWait)
                            ? CompletableFuture.completedFuture(failed(problem, lost))
                            : EventList.giveUp(gateway, event.name(), problem).thenApply(_ -> Optional.empty());
                }).exceptionally(unlisted -> failed(Problem.of(unlisted), false));
    }

    private static Optional<Failure> failed(Problem problem, boolean namesLostId) {
        return Optional.of(new Failure(String.valueOf(problem.getMessage()), namesLostId));
    }

    private static boolean namesLostId(Throwable failure) {
        return (failure instanceof Unavailable unavailable && unavailable.namesLostId())
                || (failure.getCause() != null && namesLostId(failure.getCause()));
    }
}
