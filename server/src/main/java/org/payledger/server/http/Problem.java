package org.payledger.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A refusal, sent as an RFC 9457 problem document. It has no stack trace, so that refusing stays cheap. */
public final class Problem extends CompletionException implements Json.Body {
    private static final Logger LOG = LoggerFactory.getLogger(Problem.class);
    private static final int QUOTED_CHARACTERS = 64;

    private final int status;
    private final String code;

    public Problem(int status, String code, String detail) {
        super(detail);
        this.status = status;
        this.code = code;
    }

    /** The request alone is wrong. The detail should name the field. */
    public static Problem invalid(String detail) {
        return new Problem(400, "invalid_request", detail);
    }

    public static Problem unauthorized(String detail) {
        return new Problem(401, "unauthorized", detail);
    }

    public static Problem tooLarge(String detail) {
        return new Problem(413, "too_large", detail);
    }

    public static Problem overloaded(String detail) {
        return new Problem(429, "overloaded", detail);
    }

    public static Problem unavailable(String detail) {
        return new Problem(503, "unavailable", detail);
    }

    /** What to tell the caller about a failure. One that nobody foresaw is logged, and its outcome is unknown. */
    public static Problem of(Throwable failure) {
        return switch (failure) {
            case Problem problem -> problem;
            case Unavailable e when e.overloaded() -> overloaded(String.valueOf(e.getMessage()));
            case Unavailable e -> unavailable(String.valueOf(e.getMessage()));
            case Invalid e -> invalid(String.valueOf(e.getMessage()));
            case CompletionException e when e.getCause() != null -> of(e.getCause());
            default -> {
                LOG.error("A request failed unexpectedly", failure);
                yield unavailable("the node failed while handling the request; its log has the cause");
            }
        };
    }

    /** A caller's text, cut to a length and an alphabet that are safe to repeat in a detail. */
    public static String quote(String text) {
        StringBuilder quoted = new StringBuilder("'");
        text.codePoints().limit(QUOTED_CHARACTERS)
                .forEach(c -> quoted.appendCodePoint(Character.getType(c) == Character.SURROGATE ? '?' : c));
        return quoted.append(text.length() > QUOTED_CHARACTERS ? "...'" : "'").toString();
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    public boolean retryable() {
        return isRetryable(status);
    }

    public static boolean isRetryable(int status) {
        return status == 429 || status == 503;
    }

    public Response response() {
        Response response = new Response(status, Response.PROBLEM, Json.bytes(this));
        if (retryable()) return response.withHeader("Retry-After", "1");
        return status == 401 ? response.withHeader("WWW-Authenticate", "Bearer") : response;
    }

    @Override
    public void write(JsonWriter json) {
        json.startObject();
        json.field("type", "about:blank");
        json.field("title", HttpResponseStatus.valueOf(status).reasonPhrase());
        json.field("status", status);
        json.field("code", code);
        json.field("detail", getMessage());
        json.field("retryable", retryable());
        json.endObject();
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
