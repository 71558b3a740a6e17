package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/**
 * Sends writes in batches. A write leaves at once if a connection is free, so an idle client adds no wait and batches
 * grow with the load. Each item is retried by itself, in whichever batch leaves next.
 */
final class Batcher {
    private static final int MAX_ITEMS = 1_000;
    private static final int MAX_BYTES = 256 * 1024;

    private record Item(byte[] json, Call<?> call, boolean alone) {}

    private final Transport transport;
    private final String path;
    private final byte[] opening;
    private final Function<byte[], Map<String, String>> credentials;
    private final int maxPending;
    private final AtomicInteger pending = new AtomicInteger();
    private final Deque<Item> waiting = new ArrayDeque<>();
    private int freeConnections;

    /**
     * Makes a batcher for one endpoint.
     *
     * @param field the name of the array of items in a batch
     * @param credentials gives the headers that authenticate a body
     */
    Batcher(Transport transport, String path, String field, Function<byte[], Map<String, String>> credentials,
            int connections, int maxPending) {
        this.transport = transport;
        this.path = path;
        this.opening = ("{\"" + field + "\":[").getBytes(UTF_8);
        this.credentials = credentials;
        this.freeConnections = connections;
        this.maxPending = maxPending;
    }

    <T> CompletableFuture<Outcome<T>> submit(Object request, Duration timeout, Function<JsonNode, T> parser) {
        byte[] json = Json.MAPPER.writeValueAsBytes(request);
        if (pending.incrementAndGet() > maxPending) {
            pending.decrementAndGet();
            return CompletableFuture.completedFuture(new Outcome.Unknown<>(
                    new Problem(0, "overloaded", "this client already has " + maxPending + " writes pending")));
        }
        Call<T> call = new Call<>(transport, timeout, parser);
        // Two stages, so that the place is free before the caller's callbacks run, and cancelling still frees it.
        CompletableFuture<Outcome<T>> outcome = call.outcome()
                .whenComplete((result, failure) -> pending.decrementAndGet()).copy();
        outcome.whenComplete((result, failure) -> call.outcome().cancel(false));
        enqueue(new Item(json, call, false));
        return outcome;
    }

    private void enqueue(Item item) {
        synchronized (this) {
            waiting.add(item);
            // While every connection is stuck, expired writes would otherwise pile up.
            if (waiting.size() > 2L * maxPending) waiting.removeIf(old -> old.call().outcome().isDone());
        }
        sendWaiting();
    }

    private void sendWaiting() {
        for (List<Item> batch = take(); !batch.isEmpty(); batch = take())
            send(batch);
    }

    /** Takes the next batch and a connection for it, or nothing. */
    private synchronized List<Item> take() {
        if (freeConnections == 0) return List.of();
        List<Item> batch = new ArrayList<>();
        int bytes = 0;
        for (Item item = waiting.peek(); item != null && batch.size() < MAX_ITEMS; item = waiting.peek()) {
            if (!batch.isEmpty() && (item.alone() || bytes + item.json().length > MAX_BYTES)) break;
            waiting.remove();
            if (item.call().outcome().isDone()) continue;
            batch.add(item);
            bytes += item.json().length;
            if (item.alone()) break;
        }
        if (!batch.isEmpty()) freeConnections--;
        return batch;
    }

    private void send(List<Item> batch) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(opening);
        int failedAttempts = 0;
        for (Item item : batch) {
            if (out.size() > opening.length) out.write(',');
            out.writeBytes(item.json());
            failedAttempts = Math.max(failedAttempts, item.call().failedAttempts());
        }
        out.writeBytes("]}".getBytes(UTF_8));
        byte[] body = out.toByteArray();
        transport.attempt("POST", path, credentials.apply(body), body, failedAttempts, true).thenAccept(reply -> {
            synchronized (this) {
                freeConnections++;
            }
            sendWaiting();
            settle(batch, reply);
        });
    }

    private void settle(List<Item> batch, Reply whole) {
        // One item can spoil a whole batch, and must not get the others refused.
        boolean split = whole.refused() && !whole.rejectsCredentials() && batch.size() > 1;
        for (int i = 0; i < batch.size(); i++) {
            Item item = batch.get(i);
            if (split) {
                enqueue(new Item(item.json(), item.call(), true));
            } else {
                item.call().settle(whole.succeeded() ? part(whole, i, batch.size()) : whole, () -> enqueue(item));
            }
        }
    }

    private static Reply part(Reply whole, int index, int count) {
        JsonNode results = whole.body().path("results");
        JsonNode result = results.path(index);
        if (results.size() != count || !result.path("status").isInt()) {
            return Reply.none("unreadable_answer", "the answer does not hold one result for each request");
        }
        return new Reply(result.path("status").intValue(), result.path("body"),
                result.path("replayed").booleanValue(false), Duration.ZERO);
    }
}
