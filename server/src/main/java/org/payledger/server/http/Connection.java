package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. It parses one request ahead and puts that in line. Requests that have started run side by
 * side, and their answers leave in order. Nothing more is parsed while the caller leaves an answer unread.
 * Once a request has opened a stream, the lines of its body take the place of requests, and are answered in any order.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** Refusals are made in advance, since under overload they outnumber the other answers. */
    private static final Response BUSY = Problem
            .overloaded("this node is taking requests faster than it can answer them")
            .response();
    private static final Response FULL = Problem.overloaded("this node has no memory left for requests").response();
    /** The cost of requests under way, and the size of unsent answers, at which a connection starts no more. */
    private static final int PIPELINE_BYTES = 1 << 20;
    /** The socket is not read while this much waits to be parsed, or eight times as much of a body. */
    private static final int UNPARSED_BYTES = 32 << 10;
    /** One turn of one connection ends after this many parts or requests at most. */
    private static final int TURN_STEPS = 32;
    private static final int LINGER_SECONDS = 2;

    /** A caller's connections that pipeline deeply wait apart from its others, which often belong to other programs. */
    private record Backlog(Object caller) {}

    private final SocketChannel channel;
    private final Loop loop;
    private final Router router;
    private final Guard guard;
    private final Outbox outbox;
    private @Nullable RequestReader reader;

    private @Nullable CallReader stream;
    /** The request whose body is arriving. If it has been refused already, the body is thrown away. */
    private @Nullable Exchange receiving;
    /** The whole request that has yet to start. */
    private @Nullable Exchange waiting;
    private @Nullable Problem turnedAway;
    private boolean known;
    private boolean everRequested;
    private boolean lastRequestSeen;
    private boolean closeAfterNext;
    private boolean inputEnded;
    /** Whether more input may come that will not be parsed. */
    private boolean unread;
    private boolean lingering;
    private boolean ready;
    /** Whether the parser waits for the caller, and since when it has waited for this head or body. */
    private boolean starved = true;
    private long starvedNanos = System.nanoTime();
    private long underWayBytes;
    private int lastReadBytes = Exchange.FIRST_READ_BYTES;
    private long heldBytes;
    private long holdingSinceNanos;

    Connection(SocketChannel channel, Loop loop, Router router, Guard guard) {
        this.channel = channel;
        this.loop = loop;
        this.router = router;
        this.guard = guard;
        outbox = new Outbox(channel, this::proceedSoon);
    }

    /** Refuses the next request, and closes after it. */
    void turnAway(Problem reason) {
        turnedAway = reason;
        channel.eventLoop().schedule(this::close, LINGER_SECONDS, TimeUnit.SECONDS);
    }

    void closeAfterNext() {
        closeAfterNext = true;
        if (stream != null) drain();
    }

    /** Takes no more requests, and closes once those begun are answered. */
    void drain() {
        lastRequestSeen = true;
        Exchange last = outbox.last();
        if (last != null) last.keepAlive = false;
        proceedSoon();
    }

    void close() {
        channel.close();
        forget();
    }

    void closeIfStalled(Limits limits, long nowNanos) {
        boolean headIsDue = receiving == null && stream == null
                && (!everRequested || (reader != null && reader.isMidRequest()));
        long starvedFor = starved ? nowNanos - starvedNanos : 0;
        if ((headIsDue && starvedFor > limits.headTimeout().toNanos())
                || (receiving != null && starvedFor > limits.transferTimeout().toNanos())
                || quietNanos(nowNanos) > (outbox.isBlocked() ? limits.transferTimeout() : limits.idleTimeout())
                        .toNanos()) {
            close();
        }
    }

    /** How long it is since the caller was last answered, or 0 while it waits for the node. */
    long quietNanos(long nowNanos) {
        return outbox.isEmpty() || outbox.isBlocked() ? nowNanos - outbox.wroteNanos() : 0;
    }

    /** The memory that it holds, times how long it has held any. */
    double byteNanos(long nowNanos) {
        return (double) heldBytes * (nowNanos - holdingSinceNanos + 1);
    }

    /** Frees memory: by refusing a request if its body is most of what is held, or else by closing. */
    void giveWay() {
        Exchange upload = receiving != null ? receiving : waiting;
        if (upload != null && upload.bodyBytesHeld() > heldBytes / 2) {
            answer(upload, FULL);
        } else {
            close();
        }
    }

    /** Whether the caller may still be waiting. One that has stopped sending has most likely gone. */
    boolean isWanted() {
        return !inputEnded && reader != null;
    }

    boolean isWaiting(Exchange exchange) {
        return exchange.equals(waiting);
    }

    /** Sends what is answered, and puts the next request in line. */
    void proceed() {
        ready = false;
        send();
        Exchange next = parse();
        if (next != null) lineUp(next);
        settle();
    }

    /** Starts or refuses the request that was in line, and those behind it that have waited for the same thing. */
    void takeTurn(Exchange first, boolean admitted) {
        long costBefore = underWayBytes;
        Exchange next = first;
        for (int steps = 1; next != null; steps++) {
            if (admitted) start(next);
            else
                answer(next, BUSY);
            next = parse();
            if (next == null) break;
            boolean more = steps < TURN_STEPS && underWayBytes + outbox.heldBytes() - costBefore < Admission.TURN_BYTES;
            Admission lane = loop.admission(next.lane);
            boolean follows = (next.lane == first.lane && next.caller.equals(first.caller))
                    || (admitted && lane.hasRoom() && !lane.hasWaiters());
            if (!more || !follows || next.seeksKey) {
                lineUp(next);
                break;
            }
        }
        send();
        settle();
    }

    private void lineUp(Exchange exchange) {
        if (exchange.seeksKey) return;
        boolean backlog = reader != null && stream == null && reader.unparsedBytes() > UNPARSED_BYTES / 4;
        loop.admission(exchange.lane).join(backlog ? new Backlog(exchange.caller) : exchange.caller, exchange);
        loop.wake();
    }

    /** Parses until a request is whole and unanswered, and returns it. */
    private @Nullable Exchange parse() {
        for (int steps = 0; reader != null && mayParse(); steps++) {
            if (steps == TURN_STEPS) {
                proceedSoon();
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
                fail(e);
            } finally {
                ReferenceCountUtil.release(part);
            }
            if (waiting != null) return waiting;
        }
        starved = false;
        return null;
    }

    private boolean mayParse() {
        return receiving != null || (waiting == null && !lastRequestSeen && !outbox.isBlocked()
                && (stream == null ? underWayBytes : 0) + outbox.heldBytes() < PIPELINE_BYTES);
    }

    private void begin(HttpRequest head) {
        MessageHead message = new MessageHead(head);
        Exchange exchange = new Exchange(this, message, router.unmatched(), System.nanoTime());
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
            identify(exchange);
            exchange.awaitsContinue = expectsContinue;
            if (expectsContinue) proceedSoon();
        } catch (Problem problem) {
            // A caller that was waiting for leave may or may not send its body now, so the stream cannot be trusted.
            if (expectsContinue) exchange.keepAlive = false;
            answer(exchange, router.refusal(problem, message));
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
        Exchange exchange = new Exchange(this, call, router.unmatched(), System.nanoTime());
        outbox.add(exchange);
        waiting = exchange;
        try {
            calls.read(call, exchange);
            router.match(exchange);
            exchange.checkBody();
            identify(exchange);
        } catch (Problem problem) {
            answer(exchange, problem.response());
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

    /** Callers take turns by API key. Those with none go by endpoint, and apart from any that have proved themselves. */
    private void identify(Exchange exchange) {
        if (exchange.endpoint.route().permission() == Permission.PUBLIC) {
            exchange.caller = known ? exchange.endpoint.route().path() : exchange.endpoint;
            return;
        }
        boolean trusted = guard.check(exchange);
        exchange.caller = Guard.header(exchange);
        if (trusted) {
            recognize();
            return;
        }
        CompletableFuture<?> search = guard.lookFor(exchange, channel.eventLoop());
        exchange.seeksKey = true;
        search.whenComplete((_, failure) -> {
            exchange.seeksKey = false;
            if (failure == null) recognize();
            if (failure != null && exchange.response == null) answer(exchange, Problem.of(failure).response());
            if (isWaiting(exchange)) lineUp(exchange);
        });
    }

    private void recognize() {
        if (!known) loop.occupancy().recognize(this);
        known = true;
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
            answer(exchange, problem.response());
        }
    }

    private void start(Exchange exchange) {
        waiting = null;
        if (exchange.opensStream()) {
            stream = new CallReader(exchange.head);
            answer(exchange, Exchange.STREAM_OPENED);
            return;
        }
        int cost = exchange.cost(lastReadBytes);
        underWayBytes += cost;
        loop.admission(exchange.lane).started(cost);
        exchange.handle(loop).whenComplete((response, failure) -> {
            Response answer = failure == null ? response : Problem.of(failure).response();
            if (channel.eventLoop().inEventLoop()) {
                finish(exchange, cost, answer);
            } else {
                channel.eventLoop().execute(() -> finish(exchange, cost, answer));
            }
        });
    }

    private void finish(Exchange exchange, int cost, Response response) {
        underWayBytes -= cost;
        loop.admission(exchange.lane).finished(cost, !Problem.isRetryable(response.status()));
        if (response.status() < 300) {
            if (exchange.lane == Lane.NOTIFICATIONS) recognize();
            if (!exchange.lane.grows && exchange.lane != Lane.LISTS) lastReadBytes = response.body().length;
        }
        answer(exchange, response);
        loop.wake();
    }

    private void answer(Exchange exchange, Response response) {
        if (isWaiting(exchange)) waiting = null;
        exchange.answer(response);
        if (stream == null && !exchange.keepAlive) lastRequestSeen = true;
        if (reader == null) return;
        outbox.answered(exchange);
        proceedSoon();
        count();
    }

    private void proceedSoon() {
        if (ready || reader == null) return;
        ready = true;
        loop.soon(this, known);
    }

    private void send() {
        if (outbox.send(loop.dateLine())) proceedSoon();
    }

    /** After any work: counts memory, decides whether to read on, and closes if nothing more can happen. */
    private void settle() {
        count();
        if (reader == null) return;
        if (outbox.hasEnded() || (lastRequestSeen && outbox.isEmpty())) {
            outbox.endStream();
            if (!outbox.isBlocked()) end(reader);
        } else if (inputEnded && starved && !ready) {
            if (receiving != null && receiving.response == null) {
                receiving.keepAlive = false;
                answer(receiving, Problem.invalid("the request ends before its body does").response());
            }
            if (outbox.isEmpty()) close();
        } else if (!inputEnded) {
            channel.config().setAutoRead(
                    reader.unparsedBytes() < (receiving == null && stream == null ? 1 : 8) * UNPARSED_BYTES);
        }
    }

    /** Closing with unread input would reset the connection and could destroy the answer, so it then waits a little. */
    private void end(RequestReader input) {
        if (inputEnded || (receiving == null && input.unparsedBytes() == 0 && !unread && !lingering)) {
            close();
        } else if (!lingering) {
            lingering = true;
            receiving = null;
            input.discard();
            channel.config().setAutoRead(true);
            channel.shutdownOutput();
            channel.eventLoop().schedule(this::close, LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void count() {
        Exchange upload = receiving != null ? receiving : waiting;
        long holds = reader == null
                ? 0
                : reader.heldBytes() + (stream == null ? 0 : stream.heldBytes()) + outbox.heldBytes()
                        + (upload == null ? 0 : upload.unstartedBytes());
        long change = holds - heldBytes;
        if (heldBytes == 0 && holds > 0) holdingSinceNanos = System.nanoTime();
        heldBytes = holds;
        if (change != 0) loop.hold(change);
    }

    private void forget() {
        if (reader == null) return;
        reader.discard();
        reader = null;
        outbox.discard();
        if (waiting != null) waiting.dropBody();
        receiving = null;
        waiting = null;
        loop.occupancy().remove(this);
        count();
    }

    private void fail(Throwable cause) {
        LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
        close();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        reader = new RequestReader(context);
        loop.occupancy().add(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (reader == null || lingering) {
            ReferenceCountUtil.release(bytes);
            return;
        }
        reader.add((ByteBuf) bytes);
        proceedSoon();
        settle();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) return;
        inputEnded = true;
        // Whether all that has arrived is parsed is known only once the parser has tried again.
        starved = false;
        proceedSoon();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        forget();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }
}
