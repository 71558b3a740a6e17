package org.payledger.tools.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Http2Codec;

/** A connection in HTTP/2, whose answers come in any order. */
final class Http2Connection extends Connection {
    private static final AsciiString REPLAYED = AsciiString.cached("idempotent-replayed");
    private static final int WINDOW_BYTES = 16 << 20;
    private static final byte[] NONE = {};

    /** A request, and what has come of its answer. */
    private static final class Sent {
        final Attempt attempt;
        final long sentNanos;
        int status;
        boolean replayed;
        byte[] body = NONE;
        boolean whole;

        Sent(Attempt attempt, long sentNanos) {
            this.attempt = attempt;
            this.sentNanos = sentNanos;
        }
    }

    private final AsciiString scheme;
    private final AsciiString authority;
    private final String beforePath;
    private final @Nullable AsciiString authorization;
    private final Map<Integer, Sent> sent = new HashMap<>();
    /** The streams that have closed, whose callbacks run once the codec has returned. */
    private final List<Integer> ended = new ArrayList<>();
    private final Http2Codec codec;

    Http2Connection(SocketChannel socket, ByteBuffer input, @Nullable SslHandler tls, NodePool pool, URI url,
            @Nullable String apiKey) {
        super(socket, input, tls, pool);
        scheme = AsciiString.of(url.getScheme());
        authority = AsciiString.of(url.getRawAuthority());
        beforePath = NodePool.pathOf(url);
        authorization = apiKey == null ? null : AsciiString.of("Bearer " + apiKey);
        var frames = new Frames();
        // Headers that differ in each request would only push the others out of the table.
        codec = new Http2Codec(new Http2ConnectionHandlerBuilder().frameListener(frames).validateHeaders(false)
                .initialSettings(Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES))
                .headerSensitivityDetector((name, value) -> !AsciiString.contentEquals(value, authorization)
                        && !authority.contentEquals(value)
                        && !HttpHeaderNames.CONTENT_TYPE.contentEquals(name)));
        codec.connection().addListener(frames);
    }

    @Override
    int inFlight() {
        return sent.size();
    }

    @Override
    boolean isAnswerDueSince(long nanos) {
        return sent.values().stream().anyMatch(each -> each.sentNanos - nanos < 0);
    }

    @Override
    void send(Queue<Attempt> waiting, int count, long nowNanos) throws IOException {
        ChannelHandlerContext context = codec.context();
        boolean refused = false;
        for (int i = 0; i < count; i++) {
            Attempt attempt = waiting.remove();
            int id = codec.connection().local().incrementAndGetNextStreamId();
            // Ids that have run out are all the same.
            sent.put(id > 0 ? id : -i, new Sent(attempt, nowNanos));
            byte[] body = attempt.request().body();
            refused |= codec.encoder().writeHeaders(context, id, headOf(attempt.request()), 0, body.length == 0,
                    context.newPromise()).cause() != null;
            if (body.length > 0)
                codec.encoder().writeData(context, id, Unpooled.wrappedBuffer(body), 0, true, context.newPromise());
        }
        if (refused) throw new ProtocolException("the connection takes no more requests");
        flush();
    }

    private Http2Headers headOf(Request request) {
        List<AsciiString> fields = new ArrayList<>();
        if (authorization != null) Collections.addAll(fields, HttpHeaderNames.AUTHORIZATION, authorization);
        String lines = request.headers();
        for (int from = 0, to; (to = lines.indexOf('\r', from)) >= 0; from = to + 2) {
            int colon = lines.indexOf(':', from);
            Collections.addAll(fields, new AsciiString(lines, from, colon - from).toLowerCase(),
                    new AsciiString(lines, colon + 2, to - colon - 2));
        }
        if (!request.method().equals("GET")) {
            Collections.addAll(fields, HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON,
                    HttpHeaderNames.CONTENT_LENGTH, AsciiString.of(Integer.toString(request.body().length)));
        }
        return ReadOnlyHttp2Headers.clientHeaders(false, AsciiString.of(request.method()),
                AsciiString.of(beforePath + request.path()), scheme, authority, fields.toArray(AsciiString[]::new));
    }

    private void flush() throws IOException {
        for (ByteBuf frames; (frames = codec.takeFrames()) != null;) {
            try {
                send(frames.nioBuffer());
            } finally {
                frames.release();
            }
        }
    }

    @Override
    void received(byte[] bytes, int length) throws IOException {
        if (isBroken()) return;
        codec.read(Unpooled.wrappedBuffer(Arrays.copyOf(bytes, length)));
        flush();
        boolean isLeaving = codec.connection().goAwayReceived();
        for (int i = 0; i < ended.size() && !isBroken(); i++) {
            Sent each = Objects.requireNonNull(sent.remove(ended.get(i)));
            pool.answered(this, true);
            if (each.whole) {
                each.attempt.done().accept(new Response(each.status, each.replayed, each.body, each.attempt.number()));
            } else {
                each.attempt.fail("the server reset the request");
            }
        }
        ended.clear();
        if (isLeaving || !codec.isOpen()) broken("the server closed the connection");
    }

    @Override
    List<Attempt> takeUnanswered() {
        codec.close();
        List<Attempt> unanswered = sent.values().stream().map(each -> each.attempt).toList();
        sent.clear();
        return unanswered;
    }

    private final class Frames extends Http2EventAdapter {
        @Override
        public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers headers, int dependency,
                short weight, boolean exclusive, int padding, boolean isLast) {
            Sent each = sent.get(id);
            if (each == null) return;
            if (headers.status() instanceof AsciiString status) each.status = status.parseInt();
            each.replayed |= headers.contains(REPLAYED);
            each.whole = isLast;
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast) {
            Sent each = sent.get(id);
            int length = data.readableBytes();
            if (each != null) {
                each.body = Arrays.copyOf(each.body, each.body.length + length);
                data.readBytes(each.body, each.body.length - length, length);
                each.whole = isLast;
            }
            return length + padding;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            ended.add(stream.id());
        }
    }
}
