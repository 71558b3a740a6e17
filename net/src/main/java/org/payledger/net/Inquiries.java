package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.payledger.runtime.Loop;

/**
 * Mends one loop's routed calls when a node on their way fails with them. The callee of an overdue call is asked, by
 * another path, whether it is working on it. Only a call that it does not have is sent again, so a node that is merely
 * slow gets no extra work.
 */
final class Inquiries {
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(200);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
    private static final long TIMEOUT_MILLIS = 1_000;

    private record Sent(Message request, long nanos) {}

    private final Endpoint endpoint;
    private final Loop loop;
    /** By id, the longest unheard of first. */
    private final SequencedMap<Long, Sent> awaited = new LinkedHashMap<>();
    private boolean ticking;

    Inquiries(Endpoint endpoint, Loop loop) {
        this.endpoint = endpoint;
        this.loop = loop;
    }

    /** Answers an inquiry with those of its ids that this node is not working on. */
    static byte[] answer(byte[] inquiry, LongPredicate working) {
        return pack(unpack(inquiry).stream().filter(id -> !working.test(id)).toList());
    }

    void sent(Message request) {
        awaited.putLast(request.id(), new Sent(request, loop.nanoTime()));
        if (!ticking) loop.schedule(TICK_NANOS, this::tick);
        ticking = true;
    }

    void ended(long id) {
        awaited.remove(id);
    }

    private void tick() {
        Map<Integer, List<Long>> overdue = new LinkedHashMap<>();
        long now = loop.nanoTime();
        while (!awaited.isEmpty() && now - awaited.firstEntry().getValue().nanos() >= OVERDUE_NANOS) {
            Message request = awaited.firstEntry().getValue().request();
            overdue.computeIfAbsent(request.to(), _ -> new ArrayList<>()).add(request.id());
            sent(request);
        }
        overdue.forEach(this::inquire);
        ticking = !awaited.isEmpty();
        if (ticking) loop.schedule(TICK_NANOS, this::tick);
    }

    private void inquire(int node, List<Long> ids) {
        int way = loop.random().nextInt(1, Grid.MOST_DIMENSIONS);
        var answer = new CompletableFuture<byte[]>();
        endpoint.call(node, Service.INQUIRY, way, false, pack(ids), TIMEOUT_MILLIS, answer);
        answer.thenAccept(lost -> {
            for (long id : unpack(lost)) {
                Sent sent = awaited.get(id);
                if (sent == null) continue;
                sent(sent.request());
                endpoint.route(sent.request().by(way));
            }
        });
    }

    private static byte[] pack(List<Long> ids) {
        ByteBuffer bytes = ByteBuffer.allocate(ids.size() * Long.BYTES);
        ids.forEach(bytes::putLong);
        return bytes.array();
    }

    private static List<Long> unpack(byte[] bytes) {
        List<Long> ids = new ArrayList<>();
        for (LongBuffer longs = ByteBuffer.wrap(bytes).asLongBuffer(); longs.hasRemaining();)
            ids.add(longs.get());
        return ids;
    }
}
