package org.payledger.server.http;

import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The server's ways to write JSON. */
public final class Json {
    /** Something that writes itself as one JSON value. */
    @FunctionalInterface
    public interface Body {
        void write(JsonWriter json);
    }

    /** Loaded on first use, since databind takes a noticeable part of a second to start. */
    private static final class Databind {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    }

    private Json() {}

    /** A mapper with snake_case names, for endpoints off the payment path. */
    public static JsonMapper mapper() {
        return Databind.MAPPER;
    }

    public static byte[] bytes(Body body) {
        return new JsonWriter().render(body).toArray();
    }
}
