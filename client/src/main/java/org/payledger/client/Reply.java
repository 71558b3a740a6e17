package org.payledger.client;

import java.time.Duration;
import org.payledger.client.model.Problem;
import tools.jackson.databind.JsonNode;

/**
 * The result of one attempt at one request.
 *
 * @param status the HTTP status, or 0 if there was no answer
 */
record Reply(int status, JsonNode body, boolean replayed, Duration retryAfter) {
    static Reply none(String code, String detail) {
        return new Reply(0, Json.MAPPER.createObjectNode().put("code", code).put("detail", detail), false,
                Duration.ZERO);
    }

    boolean answered() {
        return status != 0;
    }

    boolean succeeded() {
        return status / 100 == 2;
    }

    /** Only the ledger can refuse. A proxy's error page has no such fields, and says nothing of the outcome. */
    boolean refused() {
        JsonNode retryable = body.path("retryable");
        return status / 100 == 4 && body.has("code") && retryable.isBoolean() && !retryable.booleanValue();
    }

    boolean rejectsCredentials() {
        return status == 401 || status == 403;
    }

    Problem problem() {
        return new Problem(status, body.path("code").asString("http_" + status), body.path("detail").asString(""));
    }
}
