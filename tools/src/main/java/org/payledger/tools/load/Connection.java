package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** One socket: writes requests as bytes, and matches answers to them in order. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private static final AsciiString REPLAYED = AsciiString.cached("idempotent-replayed");
    private static final byte[] BODY_HEADERS = "Content-Type: application/json\r\nContent-Length: ".getBytes(US_ASCII);
    private static final int CRLF = '\r' << 8 | '\n';
    private static final int HEAD_BYTES = 448;

    private final Channel channel;
    private final NodePool pool;
    private final ArrayDeque<Attempt> sent = new ArrayDeque<>(2);
    /** When the oldest unanswered request was written, or the answer before it came. */
    private long progressNanos;
    private boolean abandoned;
    private int status;
    private boolean replayed;
    private boolean keepAlive;
    private byte[] body = {};
    private int length;

    Connection(Channel channel, NodePool pool) {
        this.channel = channel;
        this.pool = pool;
    }

    int inFlight() {
        return sent.size();
    }

    boolean waitsSince(long nanos) {
        return !sent.isEmpty() && progressNanos - nanos < 0;
    }

    void write(Queue<Attempt> waiting, int count, byte[] beforePath, byte[] commonHeaders) {
        if (sent.isEmpty()) progressNanos = System.nanoTime();
        ByteBuf out = channel.alloc().ioBuffer(count * (HEAD_BYTES + waiting.element().request().body().length));
        for (int i = 0; i < count; i++) {
            Attempt attempt = waiting.remove();
            sent.add(attempt);
            Request request = attempt.request();
            out.writeCharSequence(request.method(), US_ASCII);
            out.writeBytes(beforePath).writeCharSequence(request.path(), US_ASCII);
            out.writeBytes(commonHeaders).writeCharSequence(request.headers(), US_ASCII);
            if (!request.method().equals("GET")) {
                out.writeBytes(BODY_HEADERS).writeCharSequence(Integer.toString(request.body().length), US_ASCII);
                out.writeShort(CRLF);
            }
            out.writeShort(CRLF).writeBytes(request.body());
        }
        channel.writeAndFlush(out, channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part.decoderResult().isFailure() || sent.isEmpty()) {
            abandon("not an HTTP answer: " + part.decoderResult());
            return;
        }
        if (part instanceof HttpResponse head) {
            status = head.status().code();
            replayed = head.headers().contains(REPLAYED);
            keepAlive = HttpUtil.isKeepAlive(head);
            body = new byte[HttpUtil.getContentLength(head, 0)];
            length = 0;
        }
        if (part instanceof HttpContent chunk) {
            append(chunk.content());
        }
        if (part instanceof LastHttpContent) {
            Attempt attempt = sent.remove();
            if (!sent.isEmpty()) progressNanos = System.nanoTime();
            pool.answered(this, keepAlive);
            byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
            attempt.done().accept(new Response(status, replayed, whole, attempt.number()));
            if (!keepAlive) {
                abandon("the server closed the connection");
            }
        }
    }

    private void append(ByteBuf content) {
        int count = content.readableBytes();
        if (length + count > body.length) {
            body = Arrays.copyOf(body, Math.max(length + count, 2 * body.length));
        }
        content.readBytes(body, length, count);
        length += count;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abandon("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        abandon(cause.toString());
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            context.fireExceptionCaught(cause); // A callback threw; Netty logs it.
        }
    }

    void abandon(String reason) {
        if (!abandoned) {
            abandoned = true;
            pool.lost(this);
            channel.close();
            while (!sent.isEmpty()) {
                sent.remove().fail(reason);
            }
        }
    }
}
