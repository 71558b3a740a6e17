package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Problem;

/** One request, from its first attempt to its outcome. It decides when to try again, and when to stop. */
final class Call<T> {
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final long LONGEST_BACKOFF_MILLIS = 1_000;

    final long deadlineNanos;
    private final Transport transport;
    private final Duration timeout;
    private final Shape<T> shape;
    private final Runnable whenEnded;
    private final CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();
    private volatile @Nullable Problem lastProblem;
    /** Only the latest attempt changes these, and each is handed to the next through an executor or a lock. */
    private int unsettledAttempts;
    private Set<URI> rejectedBy = Set.of();

    /** @param whenEnded runs once, before the caller's callbacks, or when the caller cancels */
    Call(Transport transport, Duration timeout, Shape<T> shape, Runnable whenEnded) {
        this.transport = transport;
        this.timeout = timeout;
        this.shape = shape;
        this.whenEnded = whenEnded;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        outcome.whenComplete((result, failure) -> end());
        transport.deadlines().add(this);
    }

    CompletableFuture<Outcome<T>> outcome() {
        return outcome;
    }

    /** Waits for the outcome. An interrupt makes it unknown. */
    Outcome<T> await() {
        try {
            return outcome.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            giveUp(new Problem(0, "interrupted", ""));
            return outcome.join();
        } catch (ExecutionException e) {
            throw new IllegalStateException("a call always completes normally", e);
        }
    }

    /** How many attempts ended with neither a yes nor a no, and so may have been applied. */
    int unsettledAttempts() {
        return unsettledAttempts;
    }

    /** The nodes that need not be asked again. */
    Set<URI> rejectedBy() {
        return rejectedBy;
    }

    void countResend() {
        transport.resends.increment();
    }

    void giveUp(Problem problem) {
        finish(new Outcome.Unknown<>(problem));
    }

    void expire() {
        Problem last = lastProblem;
        giveUp(last != null ? last : new Problem(0, "timeout", "no answer within " + timeout.toMillis() + " ms"));
    }

    /**
     * Completes the call if the reply settles it, and otherwise runs {@code retry}.
     *
     * @param refuses whether the reply is a no that holds for every attempt of this request
     */
    void settle(Reply reply, boolean refuses, Runnable retry) {
        if (conclude(reply, refuses)) return;
        tryAgain(reply.succeeded() ? Reply.foreign(reply.node(), reply.status()) : reply, retry);
    }

    /** Completes the call if the reply settles it, and returns whether it does. The reply may be to any attempt. */
    boolean conclude(Reply reply, boolean refuses) {
        Outcome<T> verdict;
        if (reply.succeeded()) {
            try {
                byte[] unread = reply.unread();
                verdict = new Outcome.Applied<>(unread == null ? shape.read(reply.body()) : shape.read(unread),
                        reply.replayed());
            } catch (RuntimeException e) {
                return false;
            }
        } else if (refuses) {
            verdict = new Outcome.Refused<>(reply.problem());
        } else {
            return false;
        }
        finish(verdict);
        return true;
    }

    private void finish(Outcome<T> result) {
        end();
        outcome.complete(result);
    }

    private void end() {
        if (transport.deadlines().remove(this)) whenEnded.run();
    }

    private void tryAgain(Reply reply, Runnable retry) {
        // That one node is down says less than the reason that another gave.
        Problem problem = reply.problem();
        Problem last = lastProblem;
        if (last == null || last.status() == 0 || !problem.code().equals("unreachable")) lastProblem = problem;
        Duration pause = Duration.ZERO;
        if (reply.rejected()) {
            rejectedBy = new HashSet<>(rejectedBy);
            rejectedBy.add(reply.node());
        } else {
            pause = backoff(unsettledAttempts);
            unsettledAttempts++;
            countResend();
        }
        if (transport.nodes().suffice(rejectedBy)) {
            expire();
            return;
        }
        transport.after(pause.plus(transport.nodes().shortestRest(rejectedBy)), () -> {
            if (!outcome.isDone()) retry.run();
        });
    }

    private static Duration backoff(int earlierFailures) {
        long ceiling = Math.min(LONGEST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(earlierFailures, 10));
        return Duration.ofMillis(ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling + 1));
    }
}
