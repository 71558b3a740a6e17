package org.payledger.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/** One request, from its first attempt to its outcome. It decides what each reply means, and when to try again. */
final class Call<T> {
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final long LONGEST_BACKOFF_MILLIS = 1_000;

    private final Transport transport;
    private final Function<JsonNode, T> parser;
    private final CompletableFuture<Outcome<T>> outcome = new CompletableFuture<>();
    private volatile Problem lastProblem;
    /** Attempts never overlap, and each is handed to the next through an executor. */
    private int failedAttempts;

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

    int failedAttempts() {
        return failedAttempts;
    }

    void giveUp(Problem problem) {
        outcome.complete(new Outcome.Unknown<>(problem));
    }

    /** Completes the call if the reply settles it, and otherwise runs {@code retry} after a pause. */
    void settle(Reply reply, Runnable retry) {
        if (reply.succeeded()) {
            apply(reply);
        } else if (!reply.refused()) {
            // That one node is down says less than the reason that another gave.
            Problem problem = reply.problem();
            if (lastProblem.status() == 0 || !problem.code().equals("unreachable")) lastProblem = problem;
            failedAttempts++;
            transport.after(backoff(reply.retryAfter()), () -> {
                if (!outcome.isDone()) retry.run();
            });
        } else if (reply.rejectsCredentials() && failedAttempts > 0) {
            // The key may have been revoked after an earlier attempt went through.
            giveUp(reply.problem());
        } else {
            outcome.complete(new Outcome.Refused<>(reply.problem()));
        }
    }

    private void apply(Reply reply) {
        try {
            outcome.complete(new Outcome.Applied<>(parser.apply(reply.body()), reply.replayed()));
        } catch (RuntimeException e) {
            giveUp(new Problem(reply.status(), "unreadable_answer", String.valueOf(e.getMessage())));
        }
    }

    private Duration backoff(Duration retryAfter) {
        long ceiling = Math.min(LONGEST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(failedAttempts - 1, 10));
        return retryAfter.plusMillis(ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling + 1));
    }
}
