package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Sends writes in batches, while no stream is open: at a client's start, and through a gateway that passes only whole
 * requests. A write leaves at once if a connection is free, so an idle client adds no wait and batches grow with the
 * load. Each item is retried by itself.
 */
final class Batcher {
    private static final int MAX_ITEMS = 1_000;
    private static final int MAX_BYTES = 256 * 1024;

    private record Item(byte[] json, Errand errand, boolean alone) {
        Call<?> call() {
            return errand.call;
        }
    }

    /** The items, and the nodes that have rejected any of them. */
    private record Batch(List<Item> items, Set<URI> avoided) {}

    private final Transport transport;
    private final String path;
    private final byte[] opening;
    private final Function<byte[], Map<String, String>> credentials;
    private final int maxPending;
    private final Deque<Item> waiting = new ArrayDeque<>();
    private int freeConnections;

    /**
     * Makes a batcher for one endpoint.
     *
     * @param field the name of the array of items in a batch
     * @param credentials gives the headers that authenticate a body
     */
    Batcher(Transport transport, String path, String field,
            Function<byte[], Map<String, String>> credentials,
            int connections, int maxPending) {
        this.transport = transport;
        this.path = path;
        this.opening = ("{\"" + field + "\":[").getBytes(UTF_8);
        this.credentials = credentials;
        this.freeConnections = connections;
        this.maxPending = maxPending;
    }

    void add(byte[] json, Errand errand) {
        enqueue(new Item(json, errand, false));
    }

    /** Moves what is waiting to the streams. */
    void handOver() {
        List<Item> items;
        synchronized (this) {
            items = List.copyOf(waiting);
            waiting.clear();
        }
        for (Item item : items) {
            if (!item.errand().joinStream()) enqueue(item);
        }
    }

    private void enqueue(Item item) {
        synchronized (this) {
            waiting.add(item);
            // While every connection is stuck, expired writes would otherwise pile up.
            if (waiting.size() > 2L * maxPending) waiting.removeIf(old -> old.call().hasEnded());
        }
        sendWaiting();
    }

    private void sendWaiting() {
        for (Batch batch = take(); !batch.items().isEmpty(); batch = take())
            send(batch);
    }

    /** Takes the next batch and a connection for it, or an empty batch. */
    private synchronized Batch take() {
        var batch = new Batch(new ArrayList<>(), new HashSet<>());
        if (freeConnections == 0) return batch;
        List<Item> items = batch.items();
        int bytes = 0;
        for (Item item = waiting.peek(); item != null && items.size() < MAX_ITEMS; item = waiting.peek()) {
            if (!items.isEmpty()
                    && (item.alone() || bytes + item.json().length > MAX_BYTES || leavesNoNode(batch, item)))
                break;
            waiting.remove();
            if (item.call().hasEnded()) continue;
            items.add(item);
            batch.avoided().addAll(item.call().rejectedBy());
            bytes += item.json().length;
            if (item.alone()) break;
        }
        if (!items.isEmpty()) freeConnections--;
        return batch;
    }

    private boolean leavesNoNode(Batch batch, Item item) {
        Set<URI> more = item.call().rejectedBy();
        return !more.isEmpty()
                && Stream.concat(batch.avoided().stream(), more.stream()).distinct().count() == transport.nodes()
                        .count();
    }

    private void send(Batch batch) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(opening);
        int failedAttempts = 0;
        for (Item item : batch.items()) {
            if (out.size() > opening.length) out.write(',');
            out.writeBytes(item.json());
            failedAttempts = Math.max(failedAttempts, item.call().unsettledAttempts());
        }
        out.writeBytes("]}".getBytes(UTF_8));
        byte[] body = out.toByteArray();
        Request request = Request.of("POST", path, credentials.apply(body), body,
                answer -> answer.path("results").size() == batch.items().size(), true);
        transport.attemptBatch(request, failedAttempts, batch.avoided()).thenAccept(reply -> {
            synchronized (this) {
                freeConnections++;
            }
            sendWaiting();
            settle(batch.items(), reply);
        });
    }

    private void settle(List<Item> batch, Reply whole) {
        // One item can spoil a whole batch, and must not get the others rejected.
        boolean split = (whole.status() == 400 || whole.status() == 413) && batch.size() > 1;
        for (int i = 0; i < batch.size(); i++) {
            Item item = batch.get(i);
            Reply reply = whole.succeeded() ? part(whole, i) : whole;
            if (whole.copied()) item.errand().resent();
            if (split) {
                enqueue(new Item(item.json(), item.errand(), true));
            } else {
                // Whatever is said of a batch as a whole is recorded under none of its keys.
                item.errand().settle(reply, whole.succeeded() && reply.recorded());
            }
        }
    }

    private static Reply part(Reply whole, int index) {
        JsonNode result = whole.body().path("results").path(index);
        return Reply.of(whole.node(), result.path("status").intValue(0), result.path("body"),
                result.path("replayed").booleanValue(false), JsonNode::isObject);
    }
}
