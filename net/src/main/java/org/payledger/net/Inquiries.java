package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.payledger.runtime.Loop;

/**
 * Mends one loop's routed calls when a node on their way fails with them. The callee of an overdue call is asked
 * whether it is working on it, and only a call that it does not have is sent again. The question takes the call's own
 * path while that is open, so it cannot overtake a call or an answer that is merely slow.
 */
final class Inquiries {
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(250);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final long TIMEOUT_MILLIS = 3_000;

    private record Sent(int node, long nanos) {}

    private final Endpoint endpoint;
    private final Loop loop;
    /** By id, the longest unheard of first. */
    private final SequencedMap<Long, Sent> awaited = new LinkedHashMap<>();
    private final Map<Integer, Long> askedNanos = new LinkedHashMap<>();
    private boolean ticking;

    Inquiries(Endpoint endpoint, Loop loop) {
        this.endpoint = endpoint;
        this.loop = loop;
    }

    void sent(long id, int node) {
        awaited.put(id, new Sent(node, loop.nanoTime()));
        if (!ticking) loop.schedule(TICK_NANOS, this::tick);
        ticking = true;
    }

    void ended(long id) {
        awaited.remove(id);
    }

    /** Asks each callee at most once in the time that makes a call overdue, about all that are then half overdue. */
    private void tick() {
        long now = loop.nanoTime();
        askedNanos.values().removeIf(asked -> now - asked >= OVERDUE_NANOS);
        Map<Integer, List<Long>> overdue = new LinkedHashMap<>();
        for (var call : awaited.entrySet()) {
            int node = call.getValue().node();
            long age = now - call.getValue().nanos();
            if (age < OVERDUE_NANOS / 2) break;
            if (age >= OVERDUE_NANOS && askedNanos.putIfAbsent(node, now) == null) overdue.put(node, new ArrayList<>());
            List<Long> ids = overdue.get(node);
            if (ids != null) ids.add(call.getKey());
        }
        overdue.forEach(this::inquire);
        ticking = !awaited.isEmpty();
        if (ticking) loop.schedule(TICK_NANOS, this::tick);
    }

    private void inquire(int node, List<Long> ids) {
        var answer = new CompletableFuture<byte[]>();
        endpoint.call(node, Service.INQUIRY, Lane.ROUTED, RoutedRequests.pack(ids), TIMEOUT_MILLIS, answer);
        answer.thenAccept(lost -> RoutedRequests.unpack(lost).forEach(endpoint::sendAgain));
    }
}
