package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/** One request, from its first attempt to its outcome. It decides when to try again, and when to stop. */
final class Call<T> {
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final long LONGEST_BACKOFF_MILLIS = 1_000;

    private final Transport transport;
    private final Function<JsonNode, T> parser;
    private final CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();
    private volatile Problem lastProblem;
    /** Attempts never overlap, and each is handed to the next through an executor or a lock. */
    private int unsettledAttempts;
    private Set<URI> rejectedBy = Set.of();

    Call(Transport transport, Duration timeout, Function<JsonNode, T> parser) {
        this.transport = transport;
        this.parser = parser;
        lastProblem = new Problem(0, "timeout", "no answer within " + timeout.toMillis() + " ms");
        Future<?> deadline = transport.after(timeout, () -> giveUp(lastProblem));
        outcome.whenComplete((result, failure) -> deadline.cancel(false));
    }

    CompletableFuture<Outcome<T>> outcome() {
        return outcome;
    }

    /** How many attempts ended with neither a yes nor a no, and so may have been applied. */
    int unsettledAttempts() {
        return unsettledAttempts;
    }

    /** The nodes that need not be asked again. */
    Set<URI> rejectedBy() {
        return rejectedBy;
    }

    void giveUp(Problem problem) {
        outcome.complete(new Outcome.Unknown<>(problem));
    }

    /**
     * Completes the call if the reply settles it, and otherwise runs {@code retry}.
     *
     * @param refuses whether the reply is a no that holds for every attempt of this request
     */
    void settle(Reply reply, boolean refuses, Runnable retry) {
        if (reply.succeeded()) {
            apply(reply, retry);
        } else if (refuses) {
            outcome.complete(new Outcome.Refused<>(reply.problem()));
        } else {
            tryAgain(reply, retry);
        }
    }

    private void apply(Reply reply, Runnable retry) {
        T value;
        try {
            value = parser.apply(reply.body());
        } catch (RuntimeException e) {
            tryAgain(Reply.foreign(reply.node(), reply.status()), retry);
            return;
        }
        outcome.complete(new Outcome.Applied<>(value, reply.replayed()));
    }

    private void tryAgain(Reply reply, Runnable retry) {
        // That one node is down says less than the reason that another gave.
        Problem problem = reply.problem();
        if (lastProblem.status() == 0 || !problem.code().equals("unreachable")) lastProblem = problem;
        Duration pause = Duration.ZERO;
        if (reply.rejected()) {
            rejectedBy = new HashSet<>(rejectedBy);
            rejectedBy.add(reply.node());
        } else {
            pause = backoff(unsettledAttempts);
            unsettledAttempts++;
        }
        if (transport.nodes().suffice(rejectedBy)) {
            giveUp(lastProblem);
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
