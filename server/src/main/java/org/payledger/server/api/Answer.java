package org.payledger.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.ledger.model.Outcome;
import org.payledger.server.http.Json;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;
import tools.jackson.core.io.SerializedString;

/** The answer to one write, which becomes either a response or an item of a batch's response. */
record Answer(int status, boolean replayed, Json.Body body) {
    static final int BATCH_ITEMS = 1000;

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

    /** Starts every item at once. One that is invalid or fails gets its own answer and leaves the rest alone. */
    static CompletableFuture<Response> batch(List<?> items, String field,
            Function<Object, CompletableFuture<Answer>> start) {
        if (items.size() > BATCH_ITEMS) {
            throw Problem.tooLarge(Problem.quote(field) + " may have at most " + BATCH_ITEMS + " items");
        }
        Batch batch = new Batch(items.size());
        for (int i = 0; i < items.size(); i++) {
            int index = i;
            try {
                start.apply(items.get(i))
                        .handle((answer, failure) -> batch.set(index, failure == null ? answer : of(failure)));
            } catch (RuntimeException failure) {
                batch.set(index, of(failure));
            }
        }
        return batch.response();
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
