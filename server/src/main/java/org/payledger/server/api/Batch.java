package org.payledger.server.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.server.http.Fields;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.JsonWriter.Name;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;

/** A request of many items. One that is invalid or fails gets its own answer, and leaves the rest alone. */
final class Batch extends Answers {
    /** Starts one item, which must then be given its answer unless this throws. */
    @FunctionalInterface
    interface Starter {
        void start(Object element, Answers answers, int item);
    }

    static final int ITEMS = 1000;
    private static final int QUICKLY_PARSED_BYTES = 512 << 10;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int ITEMS_PER_LOOK = 32;
    private static final Name STATUS = new Name("status");
    private static final Name REPLAYED = new Name("replayed");
    private static final Name BODY = new Name("body");

    private Answer[] answers = {};
    private int missing;

    private Batch(Request request, Preference preference) {
        super(request, preference);
    }

    /**
     * Starts every item, without waiting for any.
     *
     * @param check throws if the body may not be read; for a large one, both are done away from the event loop
     */
    static Batch start(Request request, Preference preference, Runnable check, String field, Starter starter) {
        Batch batch = new Batch(request, preference);
        if (request.bodyLength() <= QUICKLY_PARSED_BYTES) {
            check.run();
            batch.startAll(request.fields(field), field, starter);
        } else {
            byte[] text = request.body();
            CompletableFuture.runAsync(check, Thread::startVirtualThread)
                    .thenApplyAsync(_ -> Fields.parse(text).only(field), Thread::startVirtualThread)
                    .thenAcceptAsync(body -> batch.startAll(body, field, starter), request.eventLoop())
                    .exceptionally(failure -> {
                        batch.completeExceptionally(failure);
                        return null;
                    });
        }
        return batch;
    }

    @Override
    void set(int item, Answer answer) {
        answers[item] = answer;
        if (--missing == 0) respond();
    }

    private void startAll(Fields body, String field, Starter starter) {
        List<?> items = body.array(field);
        if (items.size() > ITEMS)
            throw Problem.tooLarge(Problem.quote(field) + " may have at most " + ITEMS + " items");
        answers = new Answer[items.size()];
        missing = items.size();
        if (items.isEmpty()) respond();
        startFrom(0, items, starter);
    }

    /** Starts as many items as fit in a slice of this turn, and the rest in later ones. */
    private void startFrom(int first, List<?> items, Starter starter) {
        long begun = System.nanoTime();
        for (int i = first; i < items.size(); i++) {
            int item = i;
            if (item % ITEMS_PER_LOOK == 0 && item > first && System.nanoTime() - begun > SLICE_NANOS) {
                request.eventLoop().schedule(() -> startFrom(item, items, starter), 0, TimeUnit.NANOSECONDS);
                return;
            }
            try {
                starter.start(items.get(item), this, item);
            } catch (RuntimeException failure) {
                set(item, Answer.of(failure));
            }
        }
    }

    private void respond() {
        respond(Response.json(200, this::write));
    }

    private void write(JsonWriter json) {
        json.startObject().name("results").startArray();
        for (Answer answer : answers) {
            json.startObject().name(STATUS).value(answer.status()).name(REPLAYED)
                    .value(answer.replayed()).name(BODY);
            answer.body().write(json);
            json.endObject();
        }
        json.endArray().endObject();
    }
}
