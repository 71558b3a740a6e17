package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into whole requests, one at a time, and refuses those whose heads or bodies are wrong. Once
 * a request has opened a stream, the lines of its body take the place of requests.
 */
final class Intake implements RequestReader.Sink {
    /** The socket is not read while this much waits to be parsed, or eight times as much of a body. */
    private static final int UNPARSED_BYTES = 32 << 10;
    private static final int ASIDE_BYTES = 2 << 20;

    private final Connection connection;
    private final Outbox outbox;
    private final Router router;
    private final RequestReader reader = new RequestReader();
    private final Arrivals arrivals = new Arrivals();
    private @Nullable CallReader stream;
    /** The request whose body is arriving. If it has been refused already, the body is thrown away. */
    private @Nullable Exchange receiving;
    /** The whole request that has yet to start. */
    private @Nullable Exchange waiting;
    private @Nullable Problem turnedAway;
    private long asideBytes;
    private boolean open = true;
    private boolean everRequested;
    private boolean lastRequestSeen;
    private boolean closeAfterNext;
    /** Whether more input may come that will not be parsed. */
    private boolean unread;
    /** Whether the parser waits for the caller, and since when it has waited for this head or body. */
    private boolean starved = true;
    private long starvedNanos;

    Intake(Connection connection, Outbox outbox, Router router) {
        this.connection = connection;
        this.outbox = outbox;
        this.router = router;
        starvedNanos = connection.loop.nanoTime();
    }

    boolean isOpen() {
        return open;
    }

    void add(ByteBuffer bytes) {
        if (everRequested && !reader.isMidRequest()) starvedNanos = connection.loop.nowNanos();
        arrivals.add(bytes, connection.loop.nowNanos(), reader, starved);
    }

    /** When the request that was last parsed had arrived. */
    long arrivedNanos() {
        return arrivals.fedNanos();
    }

    private int unparsedBytes() {
        return reader.unparsedBytes() + arrivals.heldBytes();
    }

    void turnAway(Problem reason) {
        turnedAway = reason;
    }

    void endAfterNext() {
        closeAfterNext = true;
    }

    /** Begins no more requests. */
    void end() {
        lastRequestSeen = true;
    }

    boolean hasEnded() {
        return lastRequestSeen;
    }

    boolean hasStream() {
        return stream != null;
    }

    boolean isWaiting(Exchange exchange) {
        return exchange.equals(waiting) || (exchange.isAside && open);
    }

    /** The request that is arriving or waiting. */
    @Nullable
    Exchange unstarted() {
        return receiving != null ? receiving : waiting;
    }

    void started(Exchange exchange) {
        stopWaiting(exchange);
        if (!exchange.opensStream()) return;
        stream = new CallReader(exchange.head());
        connection.loop.countMultiplexed(1);
        if (exchange.bodyLength() > 0) stream.take(exchange.body(), 0, exchange.bodyLength());
    }

    void answered(Exchange exchange) {
        stopWaiting(exchange);
        // A caller that was waiting for leave may or may not send its body now, so what follows cannot be trusted.
        if (exchange.awaitsContinue && exchange.equals(receiving)) exchange.keepAlive = false;
        if (stream == null && !exchange.keepAlive) lastRequestSeen = true;
    }

    /** Lets the calls behind the one that waits go on, if it holds none of their bytes and not too many wait so already. */
    boolean setAside(Exchange call) {
        if (asideBytes >= ASIDE_BYTES || !call.isBareCall()) return false;
        waiting = null;
        call.isAside = true;
        asideBytes += call.headBytes();
        return true;
    }

    boolean hasSetAside() {
        return asideBytes > 0;
    }

    private void stopWaiting(Exchange exchange) {
        if (exchange.equals(waiting)) waiting = null;
        if (exchange.isAside) asideBytes -= exchange.headBytes();
        exchange.isAside = false;
    }

    /** Whether many requests are pipelined behind the one that waits. */
    boolean hasBacklog() {
        return stream == null && unparsedBytes() > UNPARSED_BYTES / 4;
    }

    /** The request that waits, if it is for a page and a few others are pipelined behind it. */
    @Nullable
    Exchange pageBeforeFew() {
        return stream == null && waiting != null && waiting.lane.hasPages() && unparsedBytes() > 0 && !hasBacklog()
                ? waiting
                : null;
    }

    /** Whether a write is among the requests that have not been parsed. Those before it have no bodies. */
    boolean hasWriteBehind() {
        return ("\n" + unparsedText()).contains("\nPOST ");
    }

    private String unparsedText() {
        var text = new StringBuilder();
        reader.appendTo(text);
        arrivals.appendTo(text);
        return text.toString();
    }

    boolean isFarBehind() {
        return unparsedBytes() + (stream == null ? 0 : stream.unparsedBytes()) > UNPARSED_BYTES;
    }

    /** Begins no more requests, not even those that have arrived. */
    void abandon() {
        discard();
        lastRequestSeen = true;
        unread = true;
    }

    /** Behind a request that waits, the rest are left to gather in the kernel, so that one read takes them all. */
    boolean wantsBytes() {
        if (stream != null) {
            boolean readsAhead = !outbox.isBlocked() && connection.loop.occupancy().hasPlenty();
            return unparsedBytes() < (readsAhead ? Arrivals.AHEAD_BYTES : 8 * UNPARSED_BYTES);
        }
        if (waiting != null && unparsedBytes() > 0 && pageBeforeFew() == null) {
            arrivals.paused(connection.loop.nowNanos());
            return false;
        }
        arrivals.resumed(connection.loop.nowNanos());
        return unparsedBytes() < (receiving == null ? 1 : 8) * UNPARSED_BYTES;
    }

    boolean isStarved() {
        return starved;
    }

    /** Whether all that has arrived is parsed is known only once the parser has tried again. */
    void lookAgain() {
        starved = false;
    }

    boolean hasReadAll() {
        return receiving == null && unparsedBytes() == 0 && !unread;
    }

    /** Whether the caller has taken too long over a head or a body. */
    boolean isOverdue(Limits limits, long nowNanos) {
        long starvedFor = starved ? nowNanos - starvedNanos : 0;
        if (receiving != null) return starvedFor > limits.transferTimeout().toNanos();
        return (!everRequested || isMidHead()) && starvedFor > limits.headTimeout().toNanos();
    }

    /** Called once no more input can come. */
    void refuseUnfinished() {
        if (receiving == null || receiving.answered) return;
        receiving.keepAlive = false;
        connection.answer(receiving, Problem.invalid("the request ends before its body does").response());
    }

    long heldBytes() {
        Exchange upload = unstarted();
        return asideBytes + reader.heldBytes() + arrivals.heldBytes() + (stream == null ? 0 : stream.heldBytes())
                + (upload == null ? 0 : upload.unstartedBytes());
    }

    /** Forgets the input that has arrived. */
    void discard() {
        receiving = null;
        reader.discard();
        arrivals.discard();
    }

    void close() {
        discard();
        if (waiting != null) waiting.release();
        waiting = null;
        open = false;
        if (stream != null) connection.loop.countMultiplexed(-1);
        stream = null;
    }

    /** Parses until a request is whole and unanswered, and returns it. */
    @Nullable
    Exchange parse() {
        for (int steps = 0; open && mayParse(); steps++) {
            if (steps == Connection.TURN_STEPS) {
                connection.proceedSoon();
                return null;
            }
            if (!(receiving != null ? receive(receiving) : stream != null ? nextCall(stream) : nextRequest())) {
                if (arrivals.feed(reader)) continue;
                if (!starved) starvedNanos = connection.loop.nowNanos();
                starved = true;
                return null;
            }
            if (waiting != null) return waiting;
        }
        starved = false;
        return null;
    }

    /** Takes a piece of the body that is arriving. */
    @Override
    public void take(byte[] bytes, int from, int length) {
        if (receiving == null || receiving.answered) return;
        try {
            receiving.append(bytes, from, length);
        } catch (Problem problem) {
            connection.answer(receiving, problem.response());
        }
    }

    private boolean mayParse() {
        return receiving != null || (waiting == null && !lastRequestSeen && connection.hasRoom());
    }

    private boolean isMidHead() {
        return receiving == null && stream == null && reader.unparsedBytes() > 0;
    }

    // Each step returns false if it needs more bytes.

    private boolean nextRequest() {
        if (!everRequested && reader.startsWith(Http2Session.PREFACE)) {
            connection.becomeHttp2(unparsedText().getBytes(StandardCharsets.ISO_8859_1), router, turnedAway);
            return true;
        }
        MessageHead head;
        try {
            head = reader.nextHead();
        } catch (Problem problem) {
            giveUp(begin(null), problem);
            return true;
        }
        if (head == null) return false;
        Exchange exchange = begin(head);
        exchange.isVersion10 = head.isVersion10();
        exchange.wantsNoBody = head.method().equals(HttpMethod.HEAD);
        exchange.awaitsContinue = head.expectsContinue();
        if (reader.isInBody()) receiving = exchange;
        try {
            if (turnedAway != null) throw turnedAway;
            exchange.keepAlive = head.keepsAlive() && !closeAfterNext;
            router.match(exchange);
            if (exchange.opensStream()) exchange.keepAlive = false;
            if (exchange.opensStream() && !isWholeStream(head)) {
                // It has no end to wait for or to skip to, so it lines up at once.
                unread = true;
                receiving = null;
            } else {
                exchange.expectBody(head.bodyLength());
            }
            if (receiving == null) waiting = exchange;
            connection.identify(exchange);
            if (exchange.awaitsContinue) connection.proceedSoon();
        } catch (Problem problem) {
            connection.answer(exchange, router.refusal(problem, head));
        }
        if (!exchange.keepAlive && !(exchange.opensStream() && !exchange.answered)) lastRequestSeen = true;
        return true;
    }

    /**
     * Whether a stream's body is read before any of it is answered. A proxy that has buffered one may, as nginx does, send no
     * more of it once the answer begins.
     */
    private static boolean isWholeStream(MessageHead head) {
        return head.bodyLength() > 0 && head.bodyLength() <= Limits.LARGE_BODY_BYTES;
    }

    private Exchange begin(@Nullable Head head) {
        Exchange exchange = new Exchange(connection, head, router.unmatched(), connection.loop.nowNanos());
        outbox.add(exchange);
        everRequested = true;
        starved = false;
        return exchange;
    }

    private boolean receive(Exchange exchange) {
        try {
            if (!reader.nextPiece(this)) return false;
        } catch (Problem problem) {
            giveUp(exchange, problem);
            return true;
        }
        if (!reader.isInBody()) {
            receiving = null;
            starved = false;
            if (open && !exchange.answered) complete(exchange);
        }
        return true;
    }

    /** A body that came later than its head may have been written after the key was revoked. */
    private void complete(Exchange exchange) {
        waiting = exchange;
        try {
            if (exchange.judgedNanos != connection.loop.nowNanos()) connection.identify(exchange);
        } catch (Problem problem) {
            connection.answer(exchange, problem.response());
        }
    }

    /** Nothing can be read after a request whose end is unknown. */
    private void giveUp(Exchange exchange, Problem problem) {
        abandon();
        exchange.keepAlive = false;
        if (!exchange.answered) connection.answer(exchange, problem.response());
    }

    private boolean nextCall(CallReader calls) {
        if (!calls.hasCall()) return receiveCalls(calls);
        Call call = new Call(calls);
        Exchange exchange = begin(call);
        waiting = exchange;
        try {
            calls.read(call, exchange);
            router.match(exchange);
            exchange.checkBody();
            connection.identify(exchange);
        } catch (Problem problem) {
            connection.answer(exchange, problem.response());
        }
        return true;
    }

    private boolean receiveCalls(CallReader calls) {
        try {
            if (reader.isInBody()) return reader.nextPiece(calls);
            lastRequestSeen = calls.isComplete();
            calls.endBody();
            unread = false;
        } catch (Problem _) {
            lastRequestSeen = true;
        }
        return true;
    }
}
