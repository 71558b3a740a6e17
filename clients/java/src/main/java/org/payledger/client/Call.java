package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/**
 * One request, from its first attempt to its outcome. It decides when to try again, and when to stop. Its outcome is
 * fixed first, on any thread, and {@linkplain Endings delivered} afterwards, since that runs the caller's code.
 */
final class Call<T> {
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final long LONGEST_BACKOFF_MILLIS = 1_000;
    @SuppressWarnings("rawtypes")
    private static final AtomicIntegerFieldUpdater<Call> ENDED = AtomicIntegerFieldUpdater.newUpdater(Call.class,
            "ended");
    @SuppressWarnings("rawtypes")
    private static final AtomicReferenceFieldUpdater<Call, @Nullable Outcome> DECIDED = AtomicReferenceFieldUpdater
            .newUpdater(Call.class, Outcome.class, "decided");
    /** How often a thread that waits for the future looks for an outcome that no other has been free to deliver. */
    private static final long COLLECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    final long deadlineNanos;
    final boolean isLookUp;
    private final Transport transport;
    private final Duration timeout;
    private final Shape<T> shape;
    private final Runnable whenEnded;
    private final CompletableFuture<Outcome<T>> outcome = new Result();
    private volatile int ended;
    private volatile @Nullable Outcome<T> decided;
    private volatile Deadlines.@Nullable Place watched;
    private volatile @Nullable Problem lastProblem;
    /** Only the latest attempt changes these, and each is handed to the next through an executor or a lock. */
    private int unsettledAttempts;
    private Set<URI> rejectedBy = Set.of();

    Call(Transport transport, Duration timeout, Shape<T> shape, Runnable whenEnded) {
        this(transport, timeout, shape, whenEnded, false);
    }

    /** @param whenEnded runs once, before the caller's callbacks, or when the caller cancels */
    Call(Transport transport, Duration timeout, Shape<T> shape, Runnable whenEnded, boolean isLookUp) {
        this.isLookUp = isLookUp;
        this.transport = transport;
        this.timeout = timeout;
        this.shape = shape;
        this.whenEnded = whenEnded;
        deadlineNanos = transport.surroundings().nanoTime() + timeout.toNanos();
        if (timeout.toNanos() < 2 * Deadlines.UNWATCHED_NANOS) watchDeadline();
    }

    /** Sees to it that the call ends by its deadline. Whoever may keep it for long calls this. */
    synchronized void watchDeadline() {
        if (watched != null) return;
        watched = transport.deadlines().add(this);
        if (hasEnded()) unwatch();
    }

    private void unwatch() {
        Deadlines.Place place = watched;
        if (place != null) transport.deadlines().remove(place);
    }

    long madeNanos() {
        return deadlineNanos - timeout.toNanos();
    }

    boolean hasEnded() {
        return decided != null || ended != 0;
    }

    /** Whether it has ended with a yes or a no. */
    boolean isSettled() {
        Outcome<T> result = decided;
        return result != null && !(result instanceof Outcome.Unknown);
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

    /** Ends it on the caller's own thread. */
    void giveUp(Problem problem) {
        decide(new Outcome.Unknown<>(problem));
        deliver();
    }

    void expire() {
        Problem last = lastProblem;
        finish(new Outcome.Unknown<>(
                last != null ? last : new Problem(0, "timeout", "no answer within " + timeout.toMillis() + " ms")));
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
        T value = shape.read(reply);
        if (value != null) {
            verdict = new Outcome.Applied<>(value, reply.replayed());
        } else if (refuses) {
            verdict = new Outcome.Refused<>(reply.problem());
        } else {
            return false;
        }
        if (finish(verdict)) transport.resends().earn(1);
        return true;
    }

    /** Reads the body of a yes. It gives null if that is not the ledger's. */
    @Nullable
    Outcome<T> applied(AnswerLines line) {
        T value = line.body(shape);
        return value == null ? null : new Outcome.Applied<>(value, line.replayed());
    }

    /** Fixes the outcome, unless it has one. If it returns true, the caller must see to {@link #deliver}. */
    boolean decide(Outcome<T> result) {
        return DECIDED.compareAndSet(this, null, result);
    }

    /** Completes the future, if the outcome is fixed. */
    void deliver() {
        Outcome<T> result = decided;
        if (result != null) outcome.complete(result);
    }

    private boolean finish(Outcome<T> result) {
        boolean first = decide(result);
        if (first) transport.endings().add(this);
        return first;
    }

    private void end() {
        if (!ENDED.compareAndSet(this, 0, 1)) return;
        unwatch();
        whenEnded.run();
    }

    private void tryAgain(Reply reply, Runnable retry) {
        watchDeadline();
        // That one node is down says less than the reason that another gave.
        Problem problem = reply.problem();
        Problem last = lastProblem;
        boolean wasForbidden = last != null && isForbidden(last);
        if (last == null || last.status() == 0 || !(wasForbidden || problem.code().equals("unreachable")))
            lastProblem = problem;
        Duration pause = Duration.ZERO;
        boolean rejected = reply.rejected();
        if (rejected) {
            rejectedBy = new HashSet<>(rejectedBy);
            rejectedBy.add(reply.node());
        } else {
            pause = backoff(unsettledAttempts);
            unsettledAttempts++;
        }
        if (transport.nodes().suffice(rejectedBy, wasForbidden || isForbidden(problem))) {
            expire();
            return;
        }
        transport.after(pause.plus(transport.nodes().shortestRest(rejectedBy)), () -> {
            if (hasEnded()) return;
            if (rejected) retry.run();
            else
                transport.resends().retry(this, retry);
        });
    }

    private static boolean isForbidden(Problem problem) {
        return problem.status() == 403 && problem.code().equals("forbidden");
    }

    private Duration backoff(int earlierFailures) {
        long ceiling = Math.min(LONGEST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(earlierFailures, 10));
        return Duration.ofMillis(transport.surroundings().random().nextLong(ceiling / 2, ceiling + 1));
    }

    /** Ends the call first, whoever completes it. Whoever waits for it need not wait for other calls' callbacks. */
    private final class Result extends CompletableFuture<Outcome<T>> {
        @Override
        public Outcome<T> get(long time, TimeUnit unit)
                throws InterruptedException, ExecutionException, TimeoutException {
            long endNanos = System.nanoTime() + unit.toNanos(time);
            for (long left = unit.toNanos(time); left > COLLECT_NANOS; left = endNanos - System.nanoTime()) {
                try {
                    return super.get(COLLECT_NANOS, TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    deliver();
                }
            }
            return super.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public Outcome<T> get() throws InterruptedException, ExecutionException {
            try {
                return get(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                throw new IllegalStateException("every deadline comes sooner", e);
            }
        }

        @Override
        public Outcome<T> join() {
            try {
                return get();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return super.join();
            } catch (ExecutionException e) {
                return super.join();
            }
        }

        @Override
        public boolean complete(Outcome<T> value) {
            end();
            return super.complete(value);
        }

        @Override
        public boolean completeExceptionally(Throwable failure) {
            end();
            return super.completeExceptionally(failure);
        }

        @Override
        public boolean cancel(boolean mayInterrupt) {
            end();
            return super.cancel(mayInterrupt);
        }
    }

    /** Whether the body of a yes is the ledger's. */
    boolean canRead(JsonNode body) {
        return shape.read(body) != null;
    }
}
