package org.payledger.server.http;

import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The server's JSON settings. */
public final class Json {
    /** Something that writes itself as one JSON value. */
    @FunctionalInterface
    public interface Body {
        void write(JsonGenerator json);
    }

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(Limits.JSON_DEPTH).build())
            .build();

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
        ByteArrayBuilder bytes = new ByteArrayBuilder(0);
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            body.write(json);
        }
        return bytes.toByteArray();
    }

    static JsonParser parser(byte[] bytes) {
        return FACTORY.createParser(ObjectReadContext.empty(), bytes);
    }
}
