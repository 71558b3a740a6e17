package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into whole requests, one at a time, and refuses those whose heads or bodies are wrong. Once
 * a request has opened a stream, the lines of its body take the place of requests.
 */
final class Intake {
    /** The socket is not read while this much waits to be parsed, or eight times as much of a body. */
    private static final int UNPARSED_BYTES = 32 << 10;

    private final Connection connection;
    private final Outbox outbox;
    private final Router router;
    private @Nullable RequestReader reader;
    private @Nullable CallReader stream;
    /** The request whose body is arriving. If it has been refused already, the body is thrown away. */
    private @Nullable Exchange receiving;
    /** The whole request that has yet to start. */
    private @Nullable Exchange waiting;
    private @Nullable Problem turnedAway;
    private boolean everRequested;
    private boolean lastRequestSeen;
    private boolean closeAfterNext;
    /** Whether more input may come that will not be parsed. */
    private boolean unread;
    /** Whether the parser waits for the caller, and since when it has waited for this head or body. */
    private boolean starved = true;
    private long starvedNanos = System.nanoTime();

    Intake(Connection connection, Outbox outbox, Router router) {
        this.connection = connection;
        this.outbox = outbox;
        this.router = router;
    }

    void open(ChannelHandlerContext context) {
        reader = new RequestReader(context);
    }

    boolean isOpen() {
        return reader != null;
    }

    /** Takes over the buffer. */
    void add(ByteBuf bytes) {
        Objects.requireNonNull(reader).add(bytes);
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
        return exchange.equals(waiting);
    }

    /** The request that is arriving or waiting. */
    @Nullable
    Exchange unstarted() {
        return receiving != null ? receiving : waiting;
    }

    void started(Exchange exchange) {
        waiting = null;
        if (exchange.opensStream()) stream = new CallReader(exchange.head);
    }

    void answered(Exchange exchange) {
        if (isWaiting(exchange)) waiting = null;
        if (stream == null && !exchange.keepAlive) lastRequestSeen = true;
    }

    /** Whether many requests are pipelined behind the one that waits. */
    boolean hasBacklog() {
        return stream == null && unparsedBytes() > UNPARSED_BYTES / 4;
    }

    boolean wantsBytes() {
        return unparsedBytes() < (receiving == null && stream == null ? 1 : 8) * UNPARSED_BYTES;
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
        boolean headIsDue = stream == null && (!everRequested || (reader != null && reader.isMidRequest()));
        return headIsDue && starvedFor > limits.headTimeout().toNanos();
    }

    /** Called once no more input can come. */
    void refuseUnfinished() {
        if (receiving == null || receiving.response != null) return;
        receiving.keepAlive = false;
        connection.answer(receiving, Problem.invalid("the request ends before its body does").response());
    }

    long heldBytes() {
        Exchange upload = unstarted();
        return (reader == null ? 0L : reader.heldBytes()) + (stream == null ? 0 : stream.heldBytes())
                + (upload == null ? 0 : upload.unstartedBytes());
    }

    /** Forgets the input that has arrived. */
    void discard() {
        receiving = null;
        if (reader != null) reader.discard();
    }

    void close() {
        discard();
        if (waiting != null) waiting.dropBody();
        waiting = null;
        reader = null;
        stream = null;
    }

    /** Parses until a request is whole and unanswered, and returns it. */
    @Nullable
    Exchange parse() {
        for (int steps = 0; reader != null && mayParse(); steps++) {
            if (steps == Connection.TURN_STEPS) {
                connection.proceedSoon();
                return null;
            }
            HttpObject part = null;
            try {
                if (stream != null && nextCall(stream)) {
                    if (waiting != null) return waiting;
                    continue;
                }
                boolean wasMidRequest = reader.isMidRequest();
                part = reader.next();
                if (part == null) {
                    if (!starved || (!wasMidRequest && reader.isMidRequest())) starvedNanos = System.nanoTime();
                    starved = true;
                    return null;
                }
                if (part instanceof HttpRequest head) begin(head);
                if (part instanceof HttpContent content && receiving != null) receive(receiving, content);
                if (part instanceof HttpContent content && stream != null) receiveCalls(stream, content);
            } catch (Exception e) {
                connection.fail(e);
            } finally {
                ReferenceCountUtil.release(part);
            }
            if (waiting != null) return waiting;
        }
        starved = false;
        return null;
    }

    private boolean mayParse() {
        return receiving != null || (waiting == null && !lastRequestSeen && connection.hasRoom());
    }

    private void begin(HttpRequest head) {
        MessageHead message = new MessageHead(head);
        Exchange exchange = new Exchange(connection, message, router.unmatched(), System.nanoTime());
        outbox.add(exchange);
        receiving = exchange;
        everRequested = true;
        unread = head.decoderResult().isFailure();
        starved = false;
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        try {
            message.check();
            if (turnedAway != null) throw turnedAway;
            exchange.keepAlive = HttpUtil.isKeepAlive(head) && !closeAfterNext;
            router.match(exchange);
            if (exchange.opensStream()) {
                // A stream has no end to wait for or to skip to, so it lines up at once, and is the connection's last request.
                exchange.keepAlive = false;
                unread = true;
                if (message.isVersion10()) throw Problem.invalid("a stream needs HTTP/1.1");
                receiving = null;
                waiting = exchange;
            } else {
                exchange.expectBody(HttpUtil.getContentLength(head, 0L));
            }
            connection.identify(exchange);
            exchange.awaitsContinue = expectsContinue;
            if (expectsContinue) connection.proceedSoon();
        } catch (Problem problem) {
            // A caller that was waiting for leave may or may not send its body now, so the stream cannot be trusted.
            if (expectsContinue) exchange.keepAlive = false;
            connection.answer(exchange, router.refusal(problem, message));
        }
        if (!exchange.keepAlive && !isWaiting(exchange)) lastRequestSeen = true;
    }

    /** Begins the stream's next call, or ends the stream. False if more of its body is needed. */
    private boolean nextCall(CallReader calls) {
        if (!calls.hasCall()) {
            lastRequestSeen |= calls.isComplete();
            return calls.isComplete();
        }
        starved = false;
        Call call = new Call(calls);
        Exchange exchange = new Exchange(connection, call, router.unmatched(), System.nanoTime());
        outbox.add(exchange);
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

    private void receiveCalls(CallReader calls, HttpContent content) {
        if (content.decoderResult().isFailure()) {
            lastRequestSeen = true;
        } else {
            calls.add(content.content(), content instanceof LastHttpContent);
            unread = !calls.isComplete();
        }
    }

    private void receive(Exchange exchange, HttpContent content) {
        boolean last = content instanceof LastHttpContent;
        if (last) {
            receiving = null;
            starved = false;
        }
        if (content.decoderResult().isFailure()) {
            exchange.keepAlive = false;
            lastRequestSeen = true;
            unread = true;
        }
        if (exchange.response != null) return;
        try {
            MessageHead.checkSyntax(content.decoderResult());
            exchange.append(content.content());
            if (last) waiting = exchange;
        } catch (Problem problem) {
            connection.answer(exchange, problem.response());
        }
    }

    private int unparsedBytes() {
        return reader == null ? 0 : reader.unparsedBytes();
    }
}
