package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request on a connection, from its head until its answer is written. */
final class Exchange implements Admission.Waiter {
    /** What the answer to a connection's first read is taken to weigh. */
    static final int FIRST_READ_BYTES = 16 << 10;
    /** About the size at which a shard ends a page. */
    private static final int PAGE_BYTES = 512 << 10;
    /** The work and memory that any request takes, whatever its size. */
    private static final int OVERHEAD_BYTES = 768;
    /** A body is held, parsed and sent on, and its answer repeats it. */
    private static final int BODY_WEIGHT = 4;
    private static final byte[] EMPTY = {};
    private static final byte[][] STATUS_LINES = IntStream.range(0, 600)
            .mapToObj(status -> ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n")
                    .getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);
    private static final int HEAD_BYTES = 160;

    final Connection connection;
    final HttpRequest head;
    final long startNanos;
    Endpoint endpoint;
    String parameter = "";
    Lane lane = Lane.PUBLIC;
    /** Requests with equal callers wait in one line. */
    Object caller = "";
    /** Whether the node is looking for an API key that it did not know when the head arrived. */
    boolean seeksKey;
    boolean keepAlive;
    boolean awaitsContinue;
    @Nullable
    Response response;

    private final int fixedBytes;
    private byte[] body = EMPTY;
    private int bodyLength;

    Exchange(Connection connection, HttpRequest head, Endpoint endpoint, long startNanos) {
        this.connection = connection;
        this.head = head;
        this.endpoint = endpoint;
        this.startNanos = startNanos;
        fixedBytes = OVERHEAD_BYTES
                + (head.decoderResult() instanceof HttpMessageDecoderResult parsed ? parsed.totalSize() : 0);
    }

    @Override
    public boolean isWaiting() {
        return connection.isWaiting(this);
    }

    @Override
    public void start() {
        connection.takeTurn(this, true);
    }

    @Override
    public void refuse() {
        connection.takeTurn(this, false);
    }

    /**
     * What the request is charged while it is under way: its work and its answer, in bytes.
     *
     * @param lastReadBytes the size of the last answer to a read on its connection, which is the best guess at the next
     */
    int cost(int lastReadBytes) {
        return fixedBytes + BODY_WEIGHT * bodyLength + switch (lane) {
            case WRITES, NOTIFICATIONS -> 0;
            case READS, OPERATIONS, PUBLIC -> lastReadBytes;
            case LISTS -> PAGE_BYTES;
        };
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

    void checkLength(long bodyBytes) {
        int limit = endpoint.route().maxBodyBytes();
        if (bodyBytes > limit) throw Problem.tooLarge("the body may have at most " + limit + " bytes");
    }

    /** Grows with what has arrived, since a declared length costs the caller nothing. */
    void append(ByteBuf content) {
        int length = bodyLength + content.readableBytes();
        checkLength(length);
        if (length > body.length) {
            body = Arrays.copyOf(body, Math.clamp(body.length * 2L, length, endpoint.route().maxBodyBytes()));
        }
        content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
        bodyLength = length;
    }

    void dropBody() {
        body = EMPTY;
        bodyLength = 0;
    }

    CompletableFuture<Response> handle(Loop loop) {
        byte[] whole = body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength);
        dropBody();
        try {
            return endpoint.route().handler().handle(new Request(this, whole, loop));
        } catch (RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    void answer(Response answer) {
        response = answer;
        dropBody();
        endpoint.record(answer.status(), System.nanoTime() - startNanos);
    }

    int bodyBytesHeld() {
        return body.length;
    }

    /** The memory that it holds until it starts or is refused. */
    int unstartedBytes() {
        return response == null ? fixedBytes + body.length : 0;
    }

    /** The memory that it holds from its answer until that is written. */
    int answeredBytes() {
        return fixedBytes + responseBytes();
    }

    /** About how many bytes {@link #writeResponse} needs. */
    int responseBytes() {
        Response answer = Objects.requireNonNull(response);
        return HEAD_BYTES + answer.headers().length() + answer.body().length;
    }

    void writeResponse(ByteBuf out, String dateLine) {
        Response answer = Objects.requireNonNull(response);
        out.writeBytes(STATUS_LINES[answer.status()]);
        String persistence = !keepAlive
                ? "Connection: close\r\n"
                : head.protocolVersion().equals(HttpVersion.HTTP_1_0) ? "Connection: keep-alive\r\n" : "";
        ByteBufUtil.writeAscii(out, dateLine + "Content-Type: " + answer.contentType() + "\r\nContent-Length: "
                + answer.body().length + "\r\n" + answer.headers() + persistence + "\r\n");
        if (!head.method().equals(HttpMethod.HEAD)) out.writeBytes(answer.body());
    }
}
