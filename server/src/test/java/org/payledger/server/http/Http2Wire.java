package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A client of HTTP/2 in plain text that checks no header, and reads only when it is asked to. */
final class Http2Wire implements AutoCloseable {
    /** One request, and what has come of its answer. */
    final class Sent {
        final int id = codec.connection().local().incrementAndGetNextStreamId();
        final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        final ByteArrayOutputStream body = new ByteArrayOutputStream();
        /** Whether the answer's bytes are given back to its window. */
        boolean isRead = true;
        boolean whole;
        @Nullable
        Http2Error reset;

        Sent write(String text, boolean isLast) {
            codec.encoder().writeData(codec.context(), id, Unpooled.copiedBuffer(text, UTF_8), 0, isLast,
                    codec.context().newPromise());
            flush();
            return this;
        }

        void cancel() {
            codec.encoder().writeRstStream(codec.context(), id, Http2Error.CANCEL.code(), codec.context().newPromise());
            flush();
        }

        Wire.Answer answer() {
            readUntil(() -> whole);
            return new Wire.Answer(Integer.parseInt(headers.getOrDefault(":status", "0")), headers, text());
        }

        @Nullable
        Http2Error awaitReset() {
            readUntil(() -> reset != null || whole);
            return reset;
        }

        String text() {
            return body.toString(UTF_8);
        }
    }

    final Http2Codec codec = new Http2Codec(new Http2ConnectionHandlerBuilder().validateHeaders(false)
            .encoderIgnoreMaxHeaderListSize(true).frameListener(new Frames()));
    private final Socket socket;
    private final Map<Integer, Sent> sent = new HashMap<>();
    /** Whether each byte is sent by itself. */
    boolean trickles;
    boolean namesAuthority = true;
    private boolean corked;

    Http2Wire(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
    }

    /** A whole request. Each header is a name, a colon and a space, and a value. */
    Sent send(String method, String path, String body, String... headers) {
        Sent request = begin(method, path, body.isEmpty(), headers);
        return body.isEmpty() ? request : request.write(body, true);
    }

    Sent begin(String method, String path, boolean isLast, String... headers) {
        Http2Headers head = new DefaultHttp2Headers(false).method(method).scheme("http").path(path);
        if (namesAuthority) head.authority("test");
        for (String header : headers) {
            String[] parts = header.split(": ", 2);
            head.add(parts[0].toLowerCase(Locale.ROOT), parts[1]);
        }
        var request = new Sent();
        sent.put(request.id, request);
        codec.encoder().writeHeaders(codec.context(), request.id, head, 0, isLast, codec.context().newPromise());
        flush();
        return request;
    }

    void readUntil(BooleanSupplier condition) {
        if (!readUntilOrToEnd(condition)) throw new AssertionError("the server closed the connection");
    }

    /** Returns whether the condition came to hold before the server closed the connection. */
    boolean readUntilOrToEnd(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!read()) return false;
        }
        return true;
    }

    void readToEnd() {
        readUntilOrToEnd(() -> false);
    }

    void inOneWrite(Runnable sending) {
        corked = true;
        sending.run();
        corked = false;
        flush();
    }

    void write(byte[] bytes) throws IOException {
        int step = trickles ? 1 : bytes.length;
        for (int at = 0; at < bytes.length; at += step)
            socket.getOutputStream().write(bytes, at, step);
    }

    private boolean read() {
        try {
            flush();
            byte[] bytes = new byte[64 << 10];
            int length = socket.getInputStream().read(bytes);
            if (length > 0) codec.read(Unpooled.wrappedBuffer(bytes, 0, length));
            return length > 0;
        } catch (SocketException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void flush() {
        if (corked) return;
        for (ByteBuf frames; (frames = codec.takeFrames()) != null; frames.release()) {
            try {
                write(ByteBufUtil.getBytes(frames));
            } catch (IOException _) {
                // The next read finds the connection closed.
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
        codec.close();
    }

    private final class Frames extends Http2EventAdapter {
        @Override
        public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers headers, int dependency,
                short weight, boolean exclusive, int padding, boolean isLast) {
            Sent request = request(id);
            headers.forEach(header -> request.headers.put(header.getKey().toString(), header.getValue().toString()));
            request.whole = isLast;
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast) {
            Sent request = request(id);
            request.body.writeBytes(ByteBufUtil.getBytes(data));
            request.whole = isLast;
            return request.isRead ? data.readableBytes() : 0;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int id, long error) {
            request(id).reset = Http2Error.valueOf(error);
        }

        private Sent request(int id) {
            return Objects.requireNonNull(sent.get(id));
        }
    }
}
