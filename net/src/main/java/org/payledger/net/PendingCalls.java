package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Message.Kind;
import org.payledger.runtime.Loop;

/**
 * One loop's calls that await their answers. They have no timers of their own, and are looked over at each tick.
 *
 * <p>
 * A node on the way may fail with a routed call. So the callee of an overdue one is asked whether it is working on it,
 * and only a call that it does not have is sent again. That <b>inquiry</b> takes the call's own path while that is
 * open, so it cannot overtake a call or an answer that is merely slow.
 */
final class PendingCalls {
    /** A call's id starts with the number of its loop. Hash tables go by its end, so that is what counts up. */
    private static final int LOOP_SHIFT = 56;
    private static final long COUNT_MASK = (1L << LOOP_SHIFT) - 1;
    private static final int MAX_CALLS = 65_536;
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(250);
    private static final long INQUIRY_MILLIS = 3_000;

    /** @param link the one that leads straight to the node that was called, if the request left by it */
    private record Call(Message request, @Nullable Link link, boolean shortcut, long sentNanos, long deadlineNanos,
            CompletableFuture<byte[]> reply) {}

    /** The calls to a node that took a {@linkplain Headroom shortcut}, or those that did not. */
    private record Way(int node, boolean shortcut) {}

    private final Endpoint endpoint;
    private final Loop loop;
    private final long loopBits;
    /** By id, in the order in which they were sent. */
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Map<Way, Long> askedNanos = new HashMap<>();
    private long count;

    /** @param firstId differs between processes, so that an answer to an earlier one is not taken for this one's */
    PendingCalls(Endpoint endpoint, int loopIndex, long firstId) {
        this.endpoint = endpoint;
        loop = endpoint.loop();
        loopBits = (long) loopIndex << LOOP_SHIFT;
        count = firstId;
    }

    static int loopOf(long id) {
        return (int) (id >>> LOOP_SHIFT);
    }

    long nextId() {
        return loopBits | (++count & COUNT_MASK);
    }

    boolean isFull() {
        return calls.size() >= MAX_CALLS;
    }

    void add(Message request, @Nullable Link link, boolean shortcut, long timeoutMillis,
            CompletableFuture<byte[]> reply) {
        long now = loop.nanoTime();
        calls.put(request.id(),
                new Call(request, link != null && link.node() == request.to() ? link : null, shortcut, now,
                        now + MILLISECONDS.toNanos(timeoutMillis), reply));
    }

    void answered(Message answer) {
        Call call = calls.remove(answer.id());
        if (call == null) return;
        if (answer.kind() == Kind.REPLY) {
            call.reply.complete(answer.payload());
        } else {
            call.reply.completeExceptionally(new CallFailed(
                    answer.kind() == Kind.REFUSAL ? Reason.REFUSED : Reason.UNREACHABLE,
                    new String(answer.payload(), UTF_8)));
        }
    }

    void failAll(Link link, CallFailed why) {
        for (Call call : take(pending -> link.equals(pending.link)))
            loop.execute(() -> call.reply.completeExceptionally(why));
    }

    /** Ends the calls whose time is up and asks after those that are overdue. Returns whether any is left. */
    boolean tick() {
        long now = loop.nanoTime();
        for (Call call : take(pending -> now - pending.deadlineNanos >= 0)) {
            loop.execute(() -> call.reply.completeExceptionally(
                    new CallFailed(Reason.TIMED_OUT, "node " + call.request.to() + " did not answer in time")));
        }
        overdue(now).forEach(this::inquire);
        return !calls.isEmpty();
    }

    /** Each callee is asked at most once each way in the time that makes a call overdue, about all that are then half overdue. */
    private Map<Way, List<Long>> overdue(long now) {
        askedNanos.values().removeIf(asked -> now - asked >= OVERDUE_NANOS);
        Map<Way, List<Long>> overdue = new LinkedHashMap<>();
        for (Call call : calls.values()) {
            long age = now - call.sentNanos;
            if (age < OVERDUE_NANOS / 2) break;
            if (!call.request.routed() || call.request.service() == Service.INQUIRY.ordinal()) continue;
            var way = new Way(call.request.to(), call.shortcut);
            if (age >= OVERDUE_NANOS && askedNanos.putIfAbsent(way, now) == null) overdue.put(way, new ArrayList<>());
            List<Long> ids = overdue.get(way);
            if (ids != null) ids.add(call.request.id());
        }
        return overdue;
    }

    private void inquire(Way way, List<Long> ids) {
        var answer = new CompletableFuture<byte[]>();
        endpoint.call(way.node, Service.INQUIRY, Lane.ROUTED, way.shortcut, RoutedRequests.pack(ids), INQUIRY_MILLIS,
                answer);
        answer.thenAccept(lost -> RoutedRequests.unpack(lost).forEach(this::sendAgain));
    }

    /** The copy has a new id, so only its answer is heard. It keeps to the grid. */
    private void sendAgain(long id) {
        Call lost = calls.remove(id);
        if (lost == null) return;
        Message copy = lost.request.withId(nextId());
        calls.put(copy.id(), new Call(copy, lost.shortcut ? null : lost.link, false, loop.nanoTime(),
                lost.deadlineNanos, lost.reply));
        endpoint.route(copy);
    }

    private List<Call> take(Predicate<Call> which) {
        List<Call> taken = new ArrayList<>();
        calls.values().removeIf(call -> which.test(call) && taken.add(call));
        return taken;
    }
}
