package org.payledger.tools.backup;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A keyed request, and the exact text of its final answer.
 *
 * @param answer null if it has had none
 */
record Exchange(String path, String key, String body, @Nullable Answer answer) {
    record Answer(int status, String body, boolean replayed) {}

    /** Sends the request once, and gives it with the answer to this attempt. */
    Exchange send(HttpClient http, URI node, String apiKey) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.resolve(path)).timeout(Duration.ofSeconds(20))
                .header("Authorization", "Bearer " + apiKey).header("Idempotency-Key", key)
                .header("Content-Type", "application/json").POST(BodyPublishers.ofString(body)).build();
        try {
            HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
            int status = response.statusCode();
            return new Exchange(path, key, body, status == 429 || status == 503
                    ? null
                    : new Answer(status, response.body(),
                            response.headers().firstValue("Idempotent-Replayed").isPresent()));
        } catch (IOException _) {
            return new Exchange(path, key, body, null);
        }
    }

    /** Sends the request until its answer is final. The caller's own timeout ends the wait. */
    Answer settle(HttpClient http, URI node, String apiKey) throws InterruptedException {
        for (;; Thread.sleep(100)) {
            Answer settled = send(http, node, apiKey).answer();
            if (settled != null) return settled;
        }
    }
}
