package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A complete answer. */
public final class Response {
    public static final String JSON = "application/json";
    public static final String PROBLEM = "application/problem+json";
    private static final String REPLAYED = "Idempotent-Replayed: true\r\n";
    private static final byte[] UNWRITTEN = {};

    private final int status;
    private final String contentType;
    private final byte[] bytes;
    private final Json.@Nullable Body document;
    private final String headers;

    public Response(int status, String contentType, byte[] body) {
        this(status, contentType, body, null, "");
    }

    private Response(int status, String contentType, byte[] bytes, Json.@Nullable Body document, String headers) {
        this.status = status;
        this.contentType = contentType;
        this.bytes = bytes;
        this.document = document;
        this.headers = headers;
    }

    /** The document is written later, on the request's event loop, so it must not change. */
    public static Response json(int status, Json.Body document) {
        return new Response(status, JSON, UNWRITTEN, document, "");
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
        return new Response(status, contentType, bytes, document, headers.isEmpty() ? line : headers + line);
    }

    /** This answer, as that of a request whose result was already recorded. */
    public Response asReplay() {
        return withLine(REPLAYED);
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
        return new Response(status, contentType, written, null, headers);
    }

    /** The further header lines, each ending in CRLF. */
    String headers() {
        return headers;
    }

    boolean isReplay() {
        return headers.contains(REPLAYED);
    }
}
