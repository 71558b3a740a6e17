package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What came back from a request.
 *
 * @param status the HTTP status, or {@link #NO_ANSWER}, in which case the body says why
 * @param replayed whether the answer had the header {@code Idempotent-Replayed}
 * @param attempts how many times the request was sent
 */
public record Response(int status, boolean replayed, byte[] body, int attempts) {
    /** The connection failed or timed out. The request may still take effect. */
    public static final int NO_ANSWER = 0;

    /** Whether the outcome is unknown, so that the same request should be sent again. */
    public boolean retryable() {
        return retryable(status);
    }

    public static boolean retryable(int status) {
        return status == NO_ANSWER || status == 429 || status == 503;
    }

    public String text() {
        return new String(body, UTF_8);
    }

    @Override
    public String toString() {
        return (status == NO_ANSWER ? "no answer:" : status) + " " + text();
    }
}
