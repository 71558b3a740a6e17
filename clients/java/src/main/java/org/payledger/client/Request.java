package org.payledger.client;

import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * What to send to a node.
 *
 * @param isAnswer tells the ledger's answer from a gateway's, which may have the same status
 * @param repeatable whether to send it to a second node too, if the first falls silent
 * @param parser reads the answer's body, whatever its status
 */
record Request(String method, String path, Map<String, String> headers, byte[] body, Predicate<JsonNode> isAnswer,
        boolean repeatable, Function<byte[], JsonNode> parser) {
    static Request of(String method, String path, Map<String, String> headers, byte[] body,
            Predicate<JsonNode> isAnswer, boolean repeatable) {
        return new Request(method, path, headers, body, isAnswer, repeatable, bytes -> Json.MAPPER.readTree(bytes));
    }

    Request parsedBy(Function<byte[], JsonNode> other) {
        return new Request(method, path, headers, body, isAnswer, repeatable, other);
    }
}
