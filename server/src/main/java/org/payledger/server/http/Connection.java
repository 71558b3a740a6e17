package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection: gathers requests, runs them side by side, and writes their answers in order. */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int WRITE_BYTES = 256 << 10;
    private static final int LINGER_SECONDS = 2;

    private final SocketChannel channel;
    private final Loop loop;
    private final Router router;
    private final Guard guard;
    private final Limits limits;
    private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();

    /** The request whose body is arriving. If it has been refused already, the body is thrown away. */
    private @Nullable Exchange receiving;
    private @Nullable Problem turnedAway;
    private boolean lastRequestSeen;
    private boolean closing;
    private boolean sendScheduled;
    private boolean reading = true;
    private long unreadBytes;
    private long activeNanos = System.nanoTime();

    Connection(SocketChannel channel, Loop loop, Router router, Guard guard, Limits limits) {
        this.channel = channel;
        this.loop = loop;
        this.router = router;
        this.guard = guard;
        this.limits = limits;
    }

    /** Refuses the next request, and closes after it. */
    void turnAway(Problem reason) {
        turnedAway = reason;
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    /** Takes no more requests, and closes once those begun are answered. */
    void drain() {
        lastRequestSeen = true;
        Exchange last = unanswered.peekLast();
        if (last == null) {
            channel.close();
        } else {
            last.keepAlive = false;
        }
    }

    void closeAfterNext() {
        closing = true;
    }

    void closeIfStalled(long nowNanos) {
        boolean stalled = receiving == null
                ? nowNanos - activeNanos > limits.idleTimeout().toNanos()
                : nowNanos - receiving.startNanos > limits.receiveTimeout().toNanos();
        if (stalled) channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest head && !lastRequestSeen) begin(head);
            if (message instanceof HttpContent content && receiving != null) receive(receiving, content);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void begin(HttpRequest head) {
        activeNanos = System.nanoTime();
        Exchange exchange = new Exchange(head, router.unmatched(), activeNanos);
        if (closing) exchange.keepAlive = false;
        unanswered.add(exchange);
        receiving = exchange;
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        try {
            if (head.decoderResult().isFailure()) throw malformed(exchange, head.decoderResult().cause());
            if (turnedAway != null) {
                exchange.keepAlive = false;
                throw turnedAway;
            }
            Router.Match match = router.match(head.method(), head.uri());
            exchange.endpoint = match.endpoint();
            exchange.parameter = match.parameter();
            checkLength(exchange, HttpUtil.getContentLength(head, 0L));
            exchange.trusted = guard.check(exchange);
            if (!reserve(exchange, Limits.REQUEST_OVERHEAD_BYTES)) {
                if (expectsContinue) exchange.keepAlive = false;
            } else if (expectsContinue) {
                exchange.awaitsContinue = true;
                sendSoon();
            }
            if (!exchange.trusted && exchange.response == null) receiveFromStranger(exchange);
        } catch (Problem problem) {
            // A caller that was waiting for leave may or may not send its body now, so the stream cannot be trusted.
            if (expectsContinue) exchange.keepAlive = false;
            Response refusal = problem.response();
            answer(exchange,
                    problem.status() == 405 ? refusal.withHeader("Allow", router.allowed(head.uri())) : refusal);
        }
        if (!exchange.keepAlive) lastRequestSeen = true;
        if (unanswered.size() >= limits.pipelineDepth()) throttle();
    }

    private void receiveFromStranger(Exchange exchange) {
        loop.addStranger(this);
        if (exchange.endpoint.route().permission() == Permission.PUBLIC) return;
        exchange.keySearch = guard.lookFor(exchange, channel.eventLoop()).whenComplete((_, failure) -> {
            if (!exchange.equals(receiving)) return;
            loop.removeStranger(this);
            if (failure != null) refuseUpload(Problem.of(failure).response());
        });
    }

    /** Answers the request whose body is arriving, and throws the body away. */
    void refuseUpload(Response refusal) {
        if (receiving != null && receiving.response == null) answer(receiving, refusal);
    }

    private void receive(Exchange exchange, HttpContent content) {
        boolean last = content instanceof LastHttpContent;
        if (last) receiving = null;
        try {
            if (content.decoderResult().isFailure()) throw malformed(exchange, content.decoderResult().cause());
            if (exchange.response != null) return;
            checkLength(exchange, (long) exchange.bodyLength() + content.content().readableBytes());
            if (!reserve(exchange, content.content().readableBytes())) return;
            exchange.append(content.content());
            if (last) dispatch(exchange);
        } catch (RuntimeException failure) {
            if (exchange.response == null) answer(exchange, Problem.of(failure).response());
        } finally {
            if (last && !exchange.trusted) loop.removeStranger(this);
        }
    }

    private Problem malformed(Exchange exchange, Throwable cause) {
        exchange.keepAlive = false;
        lastRequestSeen = true;
        return cause instanceof TooLongFrameException
                ? Problem.tooLarge("the request line may have " + Limits.REQUEST_LINE_BYTES + " bytes, and the headers "
                        + Limits.HEADER_BYTES)
                : Problem.invalid("the request is not valid HTTP/1.1");
    }

    private static void checkLength(Exchange exchange, long bodyBytes) {
        int limit = exchange.endpoint.route().maxBodyBytes();
        if (bodyBytes > limit) throw Problem.tooLarge("the body may have at most " + limit + " bytes");
    }

    /** Refuses the request if there is no room. */
    private boolean reserve(Exchange exchange, int bytes) {
        boolean room = loop.reserve(bytes, this);
        if (room) exchange.reservedBytes += bytes;
        else
            answer(exchange, Loop.FULL);
        return room;
    }

    private void dispatch(Exchange exchange) {
        if (!loop.admit(exchange, System.nanoTime())) {
            answer(exchange, Loop.BUSY);
            return;
        }
        Handler handler = exchange.endpoint.route().handler();
        Request request = new Request(exchange, exchange.takeBody(), loop);
        CompletableFuture<Response> handled = exchange.keySearch == null
                ? handler.handle(request)
                : exchange.keySearch.thenCompose(_ -> handler.handle(request));
        handled.whenComplete((response, failure) -> {
            Response answer = failure == null ? response : Problem.of(failure).response();
            if (channel.eventLoop().inEventLoop()) {
                answer(exchange, answer);
            } else {
                channel.eventLoop().execute(() -> answer(exchange, answer));
            }
        });
    }

    private void answer(Exchange exchange, Response response) {
        exchange.response = response;
        release(exchange);
        long now = System.nanoTime();
        loop.finished(exchange, response.status(), now);
        exchange.endpoint.record(response.status(), now - exchange.startNanos);
        if (!channel.isActive()) return;
        if (addUnread(exchange.responseBytes()) && unreadBytes > WRITE_BYTES && !channel.isWritable()) channel.close();
        sendSoon();
    }

    private boolean addUnread(long bytes) {
        unreadBytes += bytes;
        return loop.addUnread(bytes);
    }

    private void release(Exchange exchange) {
        loop.release(exchange.reservedBytes);
        exchange.reservedBytes = 0;
        exchange.dropBody();
    }

    private void sendSoon() {
        if (sendScheduled) return;
        sendScheduled = true;
        loop.sendSoon(this);
    }

    /** Writes the answers at the front of the queue, as few buffers and one flush. */
    void send() {
        sendScheduled = false;
        if (!channel.isActive()) return;
        for (int bytes = readyBytes(); bytes > 0 && channel.isWritable(); bytes = readyBytes()) {
            ByteBuf out = channel.alloc().ioBuffer(bytes);
            boolean keepAlive = true;
            for (int left = bytes; left > 0 && keepAlive;) {
                Exchange exchange = unanswered.remove();
                left -= exchange.responseBytes();
                addUnread(-exchange.responseBytes());
                exchange.writeResponse(out);
                keepAlive = exchange.keepAlive;
            }
            activeNanos = System.nanoTime();
            if (!keepAlive) {
                closeAfter(channel.writeAndFlush(out));
                return;
            }
            channel.writeAndFlush(out, channel.voidPromise());
        }
        Exchange next = unanswered.peek();
        if (next != null && next.awaitsContinue && next.response == null) {
            next.awaitsContinue = false;
            channel.writeAndFlush(ByteBufUtil.writeAscii(channel.alloc(), "HTTP/1.1 100 Continue\r\n\r\n"));
        }
        throttle();
    }

    private int readyBytes() {
        int bytes = 0;
        for (Exchange exchange : unanswered) {
            if (exchange.response == null || bytes >= WRITE_BYTES) break;
            bytes += exchange.responseBytes();
        }
        return bytes;
    }

    /** Closing with unread input would reset the connection and could destroy the answer, so wait a little. */
    private void closeAfter(ChannelFuture written) {
        if (receiving == null) {
            written.addListener(ChannelFutureListener.CLOSE);
        } else {
            read(true);
            written.addListener(_ -> channel.shutdownOutput());
            channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void throttle() {
        boolean bodyIsDue = receiving != null && receiving.response == null && unanswered.size() == 1;
        read(bodyIsDue || unanswered.size() < limits.pipelineDepth());
    }

    private void read(boolean wanted) {
        if (wanted == reading) return;
        reading = wanted;
        channel.config().setAutoRead(wanted);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) sendSoon();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receiving != null) release(receiving);
        receiving = null;
        loop.removeStranger(this);
        unanswered.forEach(exchange -> exchange.abandoned = true);
        unanswered.clear();
        addUnread(-unreadBytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
        channel.close();
    }
}
