package org.payledger.client;

import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * What to send to a node.
 *
 * @param isAnswer tells the ledger's answer from a gateway's, which may have the same status
 * @param repeatable whether to send it to a second node too, if the first falls silent
 */
record Request(String method, String path, Map<String, String> headers, byte[] body, Predicate<JsonNode> isAnswer,
        boolean repeatable) {
    static Request of(String method, String path, Map<String, String> headers, byte[] body,
            Predicate<JsonNode> isAnswer, boolean repeatable) {
        return new Request(method, path, headers, body, isAnswer, repeatable);
    }
}
