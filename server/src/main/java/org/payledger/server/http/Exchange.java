package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request on a connection, or one call in its stream, from its head until its answer is written. */
final class Exchange implements Admission.Waiter {
    /** What the answer to a connection's first read is taken to weigh. */
    static final int FIRST_READ_BYTES = 16 << 10;
    static final Response STREAM_OPENED = new Response(200, "application/x-ndjson", new byte[0]);
    static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
    /** About the size at which a shard ends a page. */
    private static final int PAGE_BYTES = 512 << 10;
    /** The work and memory that any request takes, whatever its size. */
    private static final int OVERHEAD_BYTES = 768;
    /** A body is held, parsed and sent on, and its answer repeats it. */
    private static final int BODY_WEIGHT = 4;
    /** Up to this size a body's array grows faster, so that most batches are copied only once. */
    private static final int USUAL_BATCH_BYTES = 256 << 10;
    private static final byte[] EMPTY = {};
    private static final byte[][] STATUS_LINES = IntStream.range(0, 600)
            .mapToObj(status -> ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n")
                    .getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);
    private static final int HEAD_BYTES = 160;

    final Connection connection;
    final Head head;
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

    private @Nullable Fields parsedBody;
    private byte[] body = EMPTY;
    private int bodyLength;
    private int declaredBytes = Integer.MAX_VALUE;

    Exchange(Connection connection, Head head, Endpoint endpoint, long startNanos) {
        this.connection = connection;
        this.head = head;
        this.endpoint = endpoint;
        this.startNanos = startNanos;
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
        return fixedBytes() + BODY_WEIGHT * bodyLength + switch (lane) {
            case WRITES, NOTIFICATIONS -> 0;
            case READS, OPERATIONS, PUBLIC -> lastReadBytes;
            case LISTS, SCANS -> PAGE_BYTES;
        };
    }

    /** Whether it asks for a stream, whose body is not its own. */
    boolean opensStream() {
        return endpoint.route().isStream() && head instanceof MessageHead;
    }

    void expectBody(long declaredBytes) {
        checkLength(declaredBytes);
        if (declaredBytes > 0) this.declaredBytes = (int) declaredBytes;
    }

    void setBody(byte[] whole) {
        body = whole;
        bodyLength = whole.length;
    }

    /** @param length what it is taken to weigh */
    void setBody(Fields parsed, int length) {
        parsedBody = parsed;
        bodyLength = length;
    }

    /** Checks a body that was set before the route was known. */
    void checkBody() {
        checkLength(body.length);
    }

    private void checkLength(long bodyBytes) {
        int limit = endpoint.route().maxBodyBytes();
        if (bodyBytes > limit) throw Problem.tooLarge("the body may have at most " + limit + " bytes");
    }

    /** Grows with what has arrived, since a declared length costs the caller nothing. */
    void append(ByteBuf content) {
        int length = bodyLength + content.readableBytes();
        checkLength(length);
        if (length > body.length) {
            int most = Math.max(length, Math.min(declaredBytes, endpoint.route().maxBodyBytes()));
            int leap = most == declaredBytes ? Math.min(4 * length, USUAL_BATCH_BYTES) : 0;
            body = Arrays.copyOf(body, Math.clamp(Math.max(2 * body.length, leap), length, most));
        }
        content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
        bodyLength = length;
    }

    void dropBody() {
        body = EMPTY;
        parsedBody = null;
        bodyLength = 0;
    }

    CompletableFuture<Response> handle(Loop loop) {
        byte[] whole = parsedBody != null ? null : body.length == bodyLength ? body : Arrays.copyOf(body, bodyLength);
        Request request = new Request(this, whole, parsedBody, bodyLength, loop);
        dropBody();
        try {
            return endpoint.route().handler().handle(request);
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
        return response == null ? fixedBytes() + Math.max(body.length, bodyLength) : 0;
    }

    /** The memory that it holds from its answer until that is written. */
    int answeredBytes() {
        return fixedBytes() + responseBytes();
    }

    /** About how many bytes {@link #writeResponse} needs. */
    int responseBytes() {
        Response answer = Objects.requireNonNull(response);
        return HEAD_BYTES + answer.headers().length() + answer.body().length;
    }

    void writeResponse(ByteBuf out, byte[] dateLine) {
        Response answer = Objects.requireNonNull(response);
        if (head instanceof Call call) {
            call.writeAnswer(out, answer);
            return;
        }
        if (isOpenStream() && awaitsContinue) out.writeBytes(CONTINUE);
        out.writeBytes(STATUS_LINES[answer.status()]).writeBytes(dateLine);
        String length = isOpenStream() ? "Transfer-Encoding: chunked" : "Content-Length: " + answer.body().length;
        String persistence = !keepAlive
                ? "Connection: close\r\n"
                : ((MessageHead) head).isVersion10() ? "Connection: keep-alive\r\n" : "";
        out.writeBytes(("Content-Type: " + answer.contentType() + "\r\n" + length + "\r\n" + answer.headers()
                + persistence + "\r\n").getBytes(StandardCharsets.ISO_8859_1));
        if (!head.method().equals(HttpMethod.HEAD)) out.writeBytes(answer.body());
    }

    /** Whether its response is only a head, which the answers of its calls follow. */
    boolean isOpenStream() {
        return opensStream() && Objects.requireNonNull(response).status() == STREAM_OPENED.status();
    }

    private int fixedBytes() {
        return OVERHEAD_BYTES + head.size();
    }
}
