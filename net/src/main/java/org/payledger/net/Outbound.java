package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.payledger.net.CallFailed.Reason;

/** The connecting end of one lane to one peer. It holds the calls that await replies, and fails them when it closes. */
final class Outbound extends Link {
    /** Unsent bytes for one lane and for the whole node. Past either, calls fail with {@link Reason#QUEUE_FULL}. */
    private static final long LANE_BYTES = 2L * Network.MAX_PAYLOAD_BYTES;
    private static final long NODE_BYTES = 256L << 20;
    private static final int MAX_CALLS = 65_536;
    private static final int HOLD_PERCENT = 100;
    static final long PING_MILLIS = 500;
    /**
     * Unanswered pings after which the link is replaced. TCP backs off during a partition, so the old connection would
     * stay silent long after the network had healed.
     */
    private static final int MAX_PINGS = 4;
    static final long IDLE_MILLIS = 300_000;
    /** How long calls fail at once after the link closed, so that a dead peer is not dialled in a tight loop. */
    private static final long REDIAL_MILLIS = 25;

    private static final class Call {
        final CompletableFuture<byte[]> reply;
        final Future<?> timeout;
        long writtenNanos;

        Call(CompletableFuture<byte[]> reply, Future<?> timeout) {
            this.reply = reply;
            this.timeout = timeout;
        }
    }

    private final int node;
    private final Lane lane;
    private final boolean paced;
    private final Complaints complaints;
    private final AtomicLong nodeBytes;
    private final AtomicLong laneBytes = new AtomicLong();
    private final LongObjectHashMap<Call> calls = new LongObjectHashMap<>();
    private long lastId;
    private long writtenId;
    /** The written calls that are unanswered. */
    private int awaited;
    private long watchedReadNanos;
    private boolean watching;
    private int pings;
    private volatile @Nullable CallFailed failure;
    private volatile long closedNanos;

    Outbound(EventLoop loop, int node, Lane lane, AtomicLong nodeBytes, Complaints complaints) {
        super(loop);
        paced = lane == Lane.PACED_FRAMES;
        this.node = node;
        this.lane = lane;
        this.nodeBytes = nodeBytes;
        this.complaints = complaints;
    }

    /** Whether a new link should take this one's place. */
    boolean isSpent() {
        return failure != null && millisSince(closedNanos) >= REDIAL_MILLIS;
    }

    CompletableFuture<byte[]> call(Service service, byte[] request, long timeoutMillis) {
        var known = failure;
        if (known != null) return CompletableFuture.failedFuture(known);
        int size = Message.HEADER_BYTES + request.length;
        // Bulk must not crowd out heartbeats, which are too small to matter to the node's bound.
        if (laneBytes.get() + size > LANE_BYTES || (lane != Lane.CONTROL && nodeBytes.get() + size > NODE_BYTES)) {
            return CompletableFuture.failedFuture(queueFull());
        }
        released(-size);
        var reply = new CompletableFuture<byte[]>();
        if (!execute(() -> start(service, request, timeoutMillis, reply))) {
            reply.completeExceptionally(new CallFailed(Reason.UNREACHABLE, "this node is stopping"));
        }
        return reply;
    }

    private void start(Service service, byte[] request, long timeoutMillis, CompletableFuture<byte[]> reply) {
        var message = new Message(paced ? Message.Kind.PACED_REQUEST : Message.Kind.REQUEST, service.ordinal(),
                ++lastId, request);
        var refusal = calls.size() < MAX_CALLS ? failure : queueFull();
        if (refusal != null) {
            released(message.size());
            reply.completeExceptionally(refusal);
            return;
        }
        long id = message.id();
        calls.put(id, new Call(reply, loop.schedule(() -> {
            calls.remove(id);
            reply.completeExceptionally(new CallFailed(Reason.TIMED_OUT, "node " + node + " did not answer in time"));
        }, timeoutMillis, MILLISECONDS)));
        send(message);
        if (!watching) {
            watching = true;
            watchedReadNanos = lastReadNanos;
            loop.schedule(this::watch, PING_MILLIS, MILLISECONDS);
        }
    }

    /** Runs from a call until the peer is heard from and no call is waiting, so that an idle link costs nothing. */
    private void watch() {
        if (isClosed()) return;
        if (lastReadNanos != watchedReadNanos) {
            watchedReadNanos = lastReadNanos;
            pings = 0;
            watching = !calls.isEmpty();
        } else if (++pings > MAX_PINGS) {
            close(null);
        } else {
            released(-Message.PING.size());
            send(Message.PING);
        }
        if (watching) loop.schedule(this::watch, PING_MILLIS, MILLISECONDS);
    }

    @Override
    void opened(int answeringNode) {
        if (answeringNode == node) closeWhenIdle();
        else
            close(new DecoderException("its address is answered by node " + answeringNode));
    }

    private void closeWhenIdle() {
        if (isClosed()) return;
        if (calls.isEmpty() && millisSince(lastWriteNanos) >= IDLE_MILLIS) close(null);
        else
            loop.schedule(this::closeWhenIdle, IDLE_MILLIS / 4, MILLISECONDS);
    }

    @Override
    void received(Message message) {
        Call call = calls.remove(message.id());
        if (call == null) return;
        call.timeout.cancel(false);
        if (paced) {
            awaited--;
            pace.took(lastReadNanos - call.writtenNanos);
        }
        if (message.kind() == Message.Kind.REPLY) call.reply.complete(message.payload());
        else
            call.reply.completeExceptionally(new CallFailed(Reason.REFUSED, new String(message.payload(), UTF_8)));
    }

    /** Calls wait for the answers to the last write, as they would at the peer if they were sent. */
    @Override
    long holdNanos() {
        return awaited > 0 ? lastWriteNanos + pace.share(HOLD_PERCENT) - System.nanoTime() : 0;
    }

    @Override
    void written() {
        if (!paced) return;
        while (writtenId < lastId) {
            Call call = calls.get(++writtenId);
            if (call != null) call.writtenNanos = lastWriteNanos;
        }
        awaited = calls.size();
    }

    @Override
    void released(int bytes) {
        laneBytes.addAndGet(-bytes);
        nodeBytes.addAndGet(-bytes);
    }

    @Override
    void closed(@Nullable Throwable cause) {
        complaints.about("node " + node, cause);
        var failed = new CallFailed(Reason.UNREACHABLE,
                "node " + node + " is unreachable" + (cause == null ? "" : ": " + cause.getMessage()));
        closedNanos = System.nanoTime();
        failure = failed;
        var waiting = List.copyOf(calls.values());
        calls.clear();
        for (Call call : waiting) {
            call.timeout.cancel(false);
            call.reply.completeExceptionally(failed);
        }
    }

    private CallFailed queueFull() {
        return new CallFailed(Reason.QUEUE_FULL, "too much is waiting for node " + node);
    }

    private static long millisSince(long nanos) {
        return NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
