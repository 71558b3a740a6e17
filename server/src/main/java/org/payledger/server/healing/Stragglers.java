package org.payledger.server.healing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.server.healing.EventList.Listed;
import org.payledger.server.http.Problem;

/**
 * Applies events, and keeps those that failed for a passing reason, so that reading can go on without them. They are
 * only in memory: the saved position stays before the oldest. Any thread may use it.
 */
final class Stragglers {
    /** With this many, reading waits. So many fail only when a shard or the processor is down. */
    private static final int MAX = 20_000;
    private static final int PER_RETRY = 1_000;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);
    /** These take about a day. */
    private static final int MAX_ATTEMPTS = 150;
    /** These take about an hour. */
    private static final int ATTEMPTS_FOR_LOST_ID = 18;

    /** @param second the start of the window that listed it */
    record Straggler(Listed event, long second, int attempts, Moment first, Moment last, String cause) {
        private boolean isDue() {
            return last.isOlderThan(LONGEST_PAUSE)
                    || last.isOlderThan(FIRST_PAUSE.multipliedBy(1L << Math.min(attempts - 1, 20)));
        }
    }

    private final Healer.Host host;
    private final List<Straggler> waiting = new ArrayList<>();

    Stragglers(Healer.Host host) {
        this.host = host;
    }

    void apply(List<Listed> events, long second) throws InterruptedException, ExecutionException {
        Moment now = Moment.now(host.clock());
        List<Straggler> failed = attempt(
                events.stream().map(event -> new Straggler(event, second, 0, now, now, "")).toList());
        synchronized (this) {
            waiting.addAll(failed);
        }
    }

    /** Tries those again whose pause is over. One thread calls it. Returns whether there were any. */
    boolean retry() throws InterruptedException, ExecutionException {
        List<Straggler> due;
        synchronized (this) {
            due = waiting.stream().filter(Straggler::isDue).limit(PER_RETRY).toList();
        }
        if (due.isEmpty()) return false;
        List<Straggler> failed = attempt(due);
        Set<Straggler> tried = Collections.newSetFromMap(new IdentityHashMap<>());
        tried.addAll(due);
        synchronized (this) {
            waiting.removeIf(tried::contains);
            waiting.addAll(failed);
        }
        return true;
    }

    synchronized boolean isFull() {
        return waiting.size() >= MAX;
    }

    synchronized int count() {
        return waiting.size();
    }

    synchronized Optional<Straggler> oldest() {
        return waiting.stream().min(Comparator.comparingLong(Straggler::second));
    }

    synchronized void clear() {
        waiting.clear();
    }

    /** Returns those that failed again. */
    private List<Straggler> attempt(List<Straggler> events) throws InterruptedException, ExecutionException {
        if (events.isEmpty()) return List.of();
        List<CompletableFuture<Optional<Straggler>>> outcomes = host.ledger()
                .call(gateway -> CompletableFuture
                        .completedFuture(events.stream().map(event -> attempt(event, gateway)).toList()))
                .get();
        List<Straggler> failed = new ArrayList<>();
        for (CompletableFuture<Optional<Straggler>> outcome : outcomes) {
            outcome.get().ifPresent(failed::add);
        }
        return failed;
    }

    /** A payment that a restore lost comes back only if its caller sends it again, so it must never stop the reading. */
    private int patience(Throwable failure) {
        if (failure instanceof Unavailable unavailable && unavailable.namesLostId()) {
            return count() < MAX / 2 ? ATTEMPTS_FOR_LOST_ID : 0;
        }
        return failure.getCause() == null ? MAX_ATTEMPTS : patience(failure.getCause());
    }

    /** An event that can never be applied becomes an exception, so that it is neither lost nor in the way. */
    private CompletableFuture<Optional<Straggler>> attempt(Straggler one, Gateway gateway) {
        return CompletableFuture.completedFuture(gateway).thenCompose(_ -> one.event.apply(gateway).thenRun(() -> {}))
                .exceptionallyCompose(failure -> {
                    Problem problem = Problem.of(failure);
                    if (problem.retryable() && one.attempts < patience(failure)) throw problem;
                    return EventList.giveUp(gateway, one.event.name(), problem);
                })
                .handle((_, failure) -> failure == null
                        ? Optional.empty()
                        : Optional.of(new Straggler(one.event, one.second, one.attempts + 1, one.first,
                                Moment.now(host.clock()), String.valueOf(Problem.of(failure).getMessage()))));
    }
}
