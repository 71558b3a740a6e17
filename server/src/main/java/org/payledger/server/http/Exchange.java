package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request on a connection, from its head until its answer is written. */
final class Exchange {
    private static final byte[] EMPTY = {};
    private static final byte[][] STATUS_LINES = IntStream.range(0, 600)
            .mapToObj(status -> ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\nContent-Type: ")
                    .getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);
    private static final int HEAD_BYTES = 160;

    final HttpRequest head;
    final long startNanos;
    Endpoint endpoint;
    String parameter = "";
    /** The part of the loop's budget that this request holds. */
    int reservedBytes;
    /** What {@link Admission} let in, which stays under way even if the caller goes. */
    int admittedBytes;
    /** The search for an API key that this node did not know when the head arrived. */
    @Nullable
    CompletableFuture<?> keySearch;
    /** Whether its API key was found good when the head arrived. */
    boolean trusted;
    /** Whether its connection has closed. */
    boolean abandoned;
    /** Its idempotency key, as {@link RecentKeys} knows it. */
    int keyMark;
    boolean repeats;
    boolean keepAlive;
    boolean awaitsContinue;
    @Nullable
    Response response;

    private byte[] body = EMPTY;
    private int bodyLength;

    Exchange(HttpRequest head, Endpoint endpoint, long startNanos) {
        this.head = head;
        this.endpoint = endpoint;
        this.startNanos = startNanos;
        this.keepAlive = HttpUtil.isKeepAlive(head);
    }

    /** A header that may be sent at most once. */
    @Nullable
    String header(CharSequence name) {
        Iterator<? extends CharSequence> values = head.headers().valueCharSequenceIterator(name);
        if (!values.hasNext()) return null;
        String value = values.next().toString();
        if (values.hasNext()) throw Problem.invalid("the header " + name + " is repeated");
        return value;
    }

    int bodyLength() {
        return bodyLength;
    }

    /** Grows with what has arrived, since a declared length costs the caller nothing. */
    void append(ByteBuf content) {
        int length = bodyLength + content.readableBytes();
        if (length > body.length) body = Arrays.copyOf(body, Math.max(length, body.length * 2));
        content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
        bodyLength = length;
    }

    void dropBody() {
        body = EMPTY;
        bodyLength = 0;
    }

    byte[] takeBody() {
        byte[] whole = body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength);
        body = EMPTY;
        return whole;
    }

    /** About how many bytes {@link #writeResponse} needs. */
    int responseBytes() {
        return HEAD_BYTES + Objects.requireNonNull(response).body().length;
    }

    void writeResponse(ByteBuf out) {
        Response answer = Objects.requireNonNull(response);
        out.writeBytes(STATUS_LINES[answer.status()]);
        String connection = !keepAlive
                ? "Connection: close\r\n"
                : head.protocolVersion().equals(HttpVersion.HTTP_1_0) ? "Connection: keep-alive\r\n" : "";
        ByteBufUtil.writeAscii(out, answer.contentType() + "\r\nContent-Length: " + answer.body().length + "\r\n"
                + answer.headers() + connection + "\r\n");
        if (!head.method().equals(HttpMethod.HEAD)) out.writeBytes(answer.body());
    }
}
