package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;

/**
 * A complete answer.
 *
 * @param headers further header lines, each ending in CRLF; add to them with {@link #withHeader}
 */
public record Response(int status, String contentType, byte[] body, String headers) {
    public static final String JSON = "application/json";
    public static final String PROBLEM = "application/problem+json";
    private static final String REPLAYED = "Idempotent-Replayed: true\r\n";

    public Response(int status, String contentType, byte[] body) {
        this(status, contentType, body, "");
    }

    public static Response json(int status, Json.Body body) {
        return new Response(status, JSON, Json.bytes(body));
    }

    /** Writes records, maps and lists with snake_case names. Slower than {@link #json}, so not for payments. */
    public static Response of(int status, Object value) {
        return new Response(status, JSON, Json.mapper().writeValueAsBytes(value));
    }

    public Response withHeader(String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
            throw new IllegalArgumentException("the value of " + name + " has a line break");
        }
        return new Response(status, contentType, body, headers + name + ": " + value + "\r\n");
    }

    /** This answer, as that of a request whose result was already recorded. */
    public Response asReplay() {
        return new Response(status, contentType, body, headers + REPLAYED);
    }

    boolean isReplay() {
        return headers.contains(REPLAYED);
    }

    /** This answer, for a handler that has nothing to wait for. */
    public CompletableFuture<Response> now() {
        return CompletableFuture.completedFuture(this);
    }
}
