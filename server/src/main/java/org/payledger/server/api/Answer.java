package org.payledger.server.api;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.payledger.ledger.model.Outcome;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import tools.jackson.core.io.SerializedString;

/** The answer to one write, which becomes either a response or an item of a batch's response. */
record Answer(int status, boolean replayed, Json.Body body) {
    static final int BATCH_ITEMS = 1000;
    private static final int QUICKLY_PARSED_BYTES = 512 << 10;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int ITEMS_PER_LOOK = 32;

    static Answer of(Throwable failure) {
        Problem problem = Problem.of(failure);
        return new Answer(problem.status(), false, problem);
    }

    static <T> Answer of(Outcome<T> outcome, Function<T, Json.Body> document) {
        return switch (outcome) {
            case Outcome.Applied<T>(T value, boolean replayed) -> new Answer(201, replayed, document.apply(value));
            case Outcome.Refused<T> refused -> {
                Problem problem = Refusals.problem(refused.refusal());
                yield new Answer(problem.status(), refused.replayed(), problem);
            }
        };
    }

    /**
     * Starts every item, without waiting for any. One that is invalid or fails gets its own answer and leaves the rest
     * alone.
     *
     * @param read gives the body's fields; for a large body it runs away from the event loop
     */
    static CompletableFuture<Response> batch(Request request, Supplier<Fields> read, String field,
            Function<Object, CompletableFuture<Answer>> start) {
        Function<Fields, CompletableFuture<Response>> run = body -> {
            List<?> items = body.array(field);
            if (items.size() > BATCH_ITEMS) {
                throw Problem.tooLarge(Problem.quote(field) + " may have at most " + BATCH_ITEMS + " items");
            }
            Batch batch = new Batch(items.size());
            startFrom(0, items, start, batch, request.eventLoop());
            return batch.response();
        };
        return request.body().length <= QUICKLY_PARSED_BYTES
                ? run.apply(read.get())
                : CompletableFuture.supplyAsync(read, Thread::startVirtualThread).thenComposeAsync(run,
                        request.eventLoop());
    }

    /** Starts as many items as fit in a slice of this turn, and the rest in later ones. */
    private static void startFrom(int first, List<?> items, Function<Object, CompletableFuture<Answer>> start,
            Batch batch,
            EventLoop loop) {
        long begun = System.nanoTime();
        for (int i = first; i < items.size(); i++) {
            int index = i;
            if (index % ITEMS_PER_LOOK == 0 && index > first && System.nanoTime() - begun > SLICE_NANOS) {
                loop.schedule(() -> startFrom(index, items, start, batch, loop), 0, TimeUnit.NANOSECONDS);
                return;
            }
            try {
                start.apply(items.get(i))
                        .handle((answer, failure) -> batch.set(index, failure == null ? answer : of(failure)));
            } catch (RuntimeException failure) {
                batch.set(index, of(failure));
            }
        }
    }

    Response response() {
        Response response = body instanceof Problem problem ? problem.response() : Response.json(status, body);
        return replayed ? response.withHeader("Idempotent-Replayed", "true") : response;
    }

    /** Gathers answers, all on the gateway's thread. */
    private static final class Batch {
        private static final SerializedString STATUS = new SerializedString("status");
        private static final SerializedString REPLAYED = new SerializedString("replayed");
        private static final SerializedString BODY = new SerializedString("body");

        private final Answer[] answers;
        private final CompletableFuture<Answer[]> complete = new CompletableFuture<>();
        private int missing;

        Batch(int size) {
            answers = new Answer[size];
            missing = size;
            if (size == 0) complete.complete(answers);
        }

        boolean set(int index, Answer answer) {
            answers[index] = answer;
            return --missing == 0 && complete.complete(answers);
        }

        CompletableFuture<Response> response() {
            return complete.thenApply(all -> Response.json(200, json -> {
                json.writeStartObject().writeArrayPropertyStart("results");
                for (Answer answer : all) {
                    json.writeStartObject().writeName(STATUS).writeNumber(answer.status).writeName(REPLAYED)
                            .writeBoolean(answer.replayed).writeName(BODY);
                    answer.body.write(json);
                    json.writeEndObject();
                }
                json.writeEndArray().writeEndObject();
            }));
        }
    }
}
