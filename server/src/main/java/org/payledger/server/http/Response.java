package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An answer, or one part of a long one. */
public final class Response {
    /**
     * What is left of a long answer. Each part is made only when the caller has taken the one before, and its lane has room.
     * If one fails, the connection is closed, so that the answer cannot pass for whole.
     *
     * @param next is called on the request's event loop
     * @param heldBytes the memory that it holds until then
     */
    public record Rest(Supplier<CompletableFuture<Response>> next, long heldBytes) {}

    /** About how large a part should be. */
    public static final int PART_BYTES = 512 << 10;
    public static final String JSON = "application/json";
    public static final String PROBLEM = "application/problem+json";
    private static final String REPLAYED = "Idempotent-Replayed: true\r\n";
    private static final String RECORDED = "Idempotent-Recorded: true\r\n";
    private static final byte[] UNWRITTEN = {};

    private final int status;
    private final String contentType;
    private final byte[] bytes;
    private final Json.@Nullable Body document;
    private final String headers;
    private final @Nullable Rest rest;

    public Response(int status, String contentType, byte[] body) {
        this(status, contentType, body, null, "", null);
    }

    private Response(int status, String contentType, byte[] bytes, Json.@Nullable Body document, String headers,
            @Nullable Rest rest) {
        this.status = status;
        this.contentType = contentType;
        this.bytes = bytes;
        this.document = document;
        this.headers = headers;
        this.rest = rest;
    }

    /** The document is written later, on the request's event loop, so it must not change. */
    public static Response json(int status, Json.Body document) {
        return new Response(status, JSON, UNWRITTEN, document, "", null);
    }

    /**
     * One part of the answer {@code {"name":[...]}}, with status 200. A list that has only one is sent like any other answer.
     *
     * @param rows writes at least one value, unless this is the last part
     * @param rest null in the last part
     */
    public static Response listPart(String name, boolean first, Json.Body rows, @Nullable Rest rest) {
        return new Response(200, JSON, UNWRITTEN, json -> {
            rows.write(first ? json.startObject().name(name).startArray() : json.afterEarlierValues());
            if (rest == null) json.endArray().endObject();
        }, "", rest);
    }

    /** Writes records, maps and lists with snake_case names. Slower than {@link #json}, so not for payments. */
    public static Response of(int status, Object value) {
        return new Response(status, JSON, Json.mapper().writeValueAsBytes(value));
    }

    /** A header's line, for {@link #withLine}. */
    public static String line(String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
            throw new IllegalArgumentException("the value of " + name + " has a line break");
        }
        return name + ": " + value + "\r\n";
    }

    public Response withHeader(String name, String value) {
        return withLine(line(name, value));
    }

    public Response withLine(String line) {
        return new Response(status, contentType, bytes, document, headers.isEmpty() ? line : headers + line, rest);
    }

    /** This answer, as that of a request whose result was already recorded. */
    public Response asReplay() {
        return withLine(REPLAYED);
    }

    /** This refusal, as one that is kept under its key. */
    public Response asRecordedRefusal() {
        return withLine(RECORDED);
    }

    boolean isRecordedRefusal() {
        return status >= 400 && headers.contains(RECORDED);
    }

    /** This answer, for a handler that has nothing to wait for. */
    public CompletableFuture<Response> now() {
        return CompletableFuture.completedFuture(this);
    }

    public int status() {
        return status;
    }

    String contentType() {
        return contentType;
    }

    /** Empty while it has a {@link #document}. */
    public byte[] body() {
        return bytes;
    }

    /** The body, if that has yet to be written. */
    Json.@Nullable Body document() {
        return document;
    }

    Response withBody(byte[] written) {
        return new Response(status, contentType, written, null, headers, rest);
    }

    @Nullable
    Rest rest() {
        return rest;
    }

    /** The further header lines, each ending in CRLF. */
    String headers() {
        return headers;
    }

    boolean isReplay() {
        return headers.contains(REPLAYED);
    }
}
