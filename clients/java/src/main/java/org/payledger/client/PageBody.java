package org.payledger.client;

import java.util.List;
import org.payledger.client.model.Page;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/** The answer to a request for a page, as a tree in which the rows are bound already. A tree of them would cost as much again. */
record PageBody<T>(Class<T> row) {
    private static final ObjectReader FIELDS = Json.MAPPER.reader()
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** Anything but an object comes out as an empty one, which is no page. */
    JsonNode parse(byte[] body) {
        ObjectNode tree = Json.MAPPER.createObjectNode();
        try (JsonParser json = Json.MAPPER.createParser(body)) {
            if (json.nextToken() != JsonToken.START_OBJECT) return tree;
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                json.nextToken();
                if (name.equals("data")) {
                    tree.putPOJO(name,
                            FIELDS.forType(Json.MAPPER.getTypeFactory().constructCollectionType(List.class, row))
                                    .readValue(json));
                } else {
                    tree.set(name, FIELDS.readTree(json));
                }
            }
        }
        return tree;
    }

    /** @param tree from {@link #parse} */
    @SuppressWarnings("unchecked")
    Page<T> page(JsonNode tree) {
        return new Page<>((List<T>) ((POJONode) tree.required("data")).getPojo(),
                tree.path("next_cursor").stringValue(null));
    }
}
