package org.payledger.server.api;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.fairness.Share;
import org.payledger.server.http.Fields;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.JsonWriter.Name;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;

/** A request of many items. One that is invalid or fails gets its own answer, and leaves the rest alone. If its {@link Echoes} are large, it is answered in parts. */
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

    private final Echoes echoes = new Echoes();
    private final int bodyBytes;
    private @Nullable Share share;
    /** The items that hold a place in that. */
    private final BitSet placed = new BitSet();
    private long[] placedNanos = {};
    private @Nullable Answer[] answers = {};
    private int missing;
    private int echoCount;
    private int lastEcho = -1;
    /** How many answers are in the parts that have been made. */
    private int sent;
    /** What waits for the next part, after the first. */
    private @Nullable CompletableFuture<Response> nextPart;
    /** Whether echoes may start, which they may not while the items are read, a place is awaited or a part is on its way. */
    private boolean going;
    /** The answer of every item that has yet to start, once the request may not go on. */
    private @Nullable Answer refusal;

    private Batch(Request request, Preference preference) {
        super(request, preference);
        bodyBytes = request.bodyLength();
        share = request.share();
    }

    /**
     * Starts every item, as fast as its API key's {@link Share} allows.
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
        answers[item] = echoes.finish(item, answer);
        missing--;
        leavePlace(item);
    }

    @Override
    void startEcho(int item, Runnable start) {
        chargeEcho();
        echoes.add(item, Echoes.USUAL_RECORD_BYTES, () -> {
            attempt(item, start);
            takePlace(item);
        });
        lastEcho = item;
    }

    void noteBrief(int item) {
        chargeEcho();
        echoes.noteBrief(item);
    }

    /** The item has been applied, so it must not get a {@link #refusal}. */
    void fetchOmitted(int item, int recordBytes, Runnable fetch) {
        echoes.add(item, recordBytes, () -> {
            run(item, fetch);
            takePlace(item);
        });
        leavePlace(item);
    }

    private void chargeEcho() {
        if (echoCount++ < Echoes.USUAL_RECORDS) request.expectRecords(1);
    }

    private void startAll(Fields body, String field, Starter starter) {
        List<?> items = body.array(field);
        if (items.size() > ITEMS)
            throw Problem.tooLarge(Problem.quote(field) + " may have at most " + ITEMS + " items");
        answers = new Answer[items.size()];
        if (share != null) placedNanos = new long[items.size()];
        missing = items.size();
        afterWait(() -> startFrom(0, items, starter));
    }

    /** Starts as many items as fit in a slice of this turn, and the rest in later ones. */
    private void startFrom(int first, List<?> items, Starter starter) {
        long begun = request.nanoTime();
        for (int i = first; i < items.size(); i++) {
            int item = i;
            if (item % ITEMS_PER_LOOK == 0 && item > first && request.nanoTime() - begun > SLICE_NANOS) {
                request.eventLoop().schedule(() -> afterWait(() -> startFrom(item, items, starter)), 0,
                        TimeUnit.NANOSECONDS);
                return;
            }
            if (!hasPlace()) {
                Objects.requireNonNull(share).await(() -> afterWait(() -> startFrom(item, items, starter)));
                return;
            }
            attempt(item, () -> starter.start(items.get(item), this, item));
            if (item != lastEcho) takePlace(item);
        }
        goOn();
    }

    private void afterWait(Runnable next) {
        request.resume(problem -> {
            if (problem != null && refusal == null) refusal = Answer.of(problem);
            next.run();
        });
    }

    private boolean hasPlace() {
        return share == null || refusal != null || share.hasPlace();
    }

    /** An item that was answered at once never reached a shard, and needs none. */
    private void takePlace(int item) {
        if (share == null || answers[item] != null) return;
        placed.set(item);
        placedNanos[item] = share.itemStarted();
    }

    private void leavePlace(int item) {
        if (share != null && placed.get(item)) {
            placed.clear(item);
            share.itemFinished(placedNanos[item]);
        }
        if (going) goOn();
    }

    private void attempt(int item, Runnable start) {
        if (refusal == null) run(item, start);
        else
            set(item, refusal);
    }

    private void run(int item, Runnable start) {
        try {
            start.run();
        } catch (RuntimeException failure) {
            set(item, Answer.of(failure));
        }
    }

    private void goOn() {
        going = false;
        if (echoes.waiting() == 0) startEchoesOrAnswer();
        else
            afterWait(this::startEchoesOrAnswer);
    }

    /** Starts the echoes that fit, and makes a part once nothing is under way. */
    private void startEchoesOrAnswer() {
        if (!echoes.startThoseThatFit(this::hasPlace)) {
            Objects.requireNonNull(share).await(this::goOn);
            return;
        }
        going = missing > echoes.waiting();
        if (going) return;
        int end = echoes.firstWaiting(answers.length);
        @Nullable
        Answer[] ready = Arrays.copyOfRange(answers, sent, end);
        Arrays.fill(answers, sent, end, null);
        Response part = Response.listPart("results", sent == 0, json -> write(json, ready),
                end == answers.length ? null : new Response.Rest(this::resume, 2L * bodyBytes));
        sent = end;
        echoes.sent();
        if (nextPart == null) {
            respond(part);
        } else {
            nextPart.complete(part);
        }
    }

    private CompletableFuture<Response> resume() {
        var part = new CompletableFuture<Response>();
        nextPart = part;
        // It has held no place meanwhile, so its key may have been forgotten.
        share = request.share();
        goOn();
        return part;
    }

    private static void write(JsonWriter json, @Nullable Answer[] ready) {
        for (Answer answer : ready) {
            Objects.requireNonNull(answer);
            json.startObject().name(STATUS).value(answer.status()).name(REPLAYED)
                    .value(answer.replayed()).name(BODY);
            answer.body().write(json);
            if (answer.isRecordedRefusal()) json.field("recorded", true);
            json.endObject();
        }
    }
}
