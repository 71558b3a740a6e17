package org.payledger.server.http;

import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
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
            .enable(TokenStreamFactory.Feature.INTERN_PROPERTY_NAMES)
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(Limits.JSON_DEPTH).build())
            .build();

    /** Loaded on first use, since databind takes a noticeable part of a second to start. */
    private static final class Databind {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    }

    private static final int KEPT_BYTES = 1 << 20;
    /** Each thread's buffer, while it is not in use. A document grows there, and is copied out once. */
    private static final ThreadLocal<@Nullable ByteArrayOutputStream> BUFFERS = new ThreadLocal<>();

    private Json() {}

    /** A mapper with snake_case names, for endpoints off the payment path. */
    public static JsonMapper mapper() {
        return Databind.MAPPER;
    }

    public static byte[] bytes(Body body) {
        ByteArrayOutputStream kept = BUFFERS.get();
        ByteArrayOutputStream output = kept == null ? new ByteArrayOutputStream() : kept;
        BUFFERS.set(null);
        output.reset();
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            body.write(json);
        }
        if (output.size() <= KEPT_BYTES) BUFFERS.set(output);
        return output.toByteArray();
    }

    static JsonParser parser(byte[] bytes, int from, int length) {
        return FACTORY.createParser(ObjectReadContext.empty(), bytes, from, length);
    }
}
