package org.payledger.client;

import java.net.http.HttpRequest;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * What to send to a node.
 *
 * @param isAnswer tells the ledger's answer from a gateway's, which may have the same status
 * @param repeatable whether to send it to a second node too, if the first falls silent
 */
record Request(String path, HttpRequest.Builder http, Predicate<JsonNode> isAnswer, boolean repeatable) {
    static Request of(String method, String path, Map<String, String> headers, byte[] body,
            Predicate<JsonNode> isAnswer, boolean repeatable) {
        HttpRequest.Builder http = HttpRequest.newBuilder()
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (body.length > 0) http.header("Content-Type", "application/json");
        headers.forEach(http::header);
        return new Request(path, http, isAnswer, repeatable);
    }
}
