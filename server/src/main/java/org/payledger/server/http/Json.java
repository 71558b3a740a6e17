package org.payledger.server.http;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(Limits.JSON_DEPTH).build())
            .build();

    /** Loaded on first use, since databind takes a noticeable part of a second to start. */
    private static final class Databind {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    }

    /** The generator has its own buffer, so most documents arrive in one write and are copied just once. */
    private static final class Output extends OutputStream {
        private final List<byte[]> parts = new ArrayList<>(1);

        @Override
        public void write(byte[] bytes, int offset, int length) {
            parts.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }

        @Override
        public void write(int oneByte) {
            parts.add(new byte[]{(byte) oneByte});
        }

        byte[] bytes() {
            if (parts.size() == 1) return parts.getFirst();
            ByteBuffer whole = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
            parts.forEach(whole::put);
            return whole.array();
        }
    }

    private Json() {}

    /** A mapper with snake_case names, for endpoints off the payment path. */
    public static JsonMapper mapper() {
        return Databind.MAPPER;
    }

    public static byte[] bytes(Body body) {
        Output output = new Output();
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            body.write(json);
        }
        return output.bytes();
    }

    static JsonParser parser(byte[] bytes, int from, int length) {
        return FACTORY.createParser(ObjectReadContext.empty(), bytes, from, length);
    }
}
