package org.payledger.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.FileFailures;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads and writes records as JSON files that people may edit. The files hold secrets, so only their owner may read
 * them, and an error names the field at fault but never quotes the file.
 */
public final class ConfigFiles {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .annotationIntrospector(new RequiredUnlessNullable())
            .changeDefaultPropertyInclusion(include -> include.withValueInclusion(JsonInclude.Include.NON_NULL))
            .addMixIn(Address.class, AddressAsText.class).build();

    private static final List<Class<?>> WHOLE = Arrays.asList(int.class, Integer.class, long.class, Long.class);

    private ConfigFiles() {}

    /** Reads a file whose {@code format} field must have the given value. */
    public static <T> T read(Path file, int format, Class<T> type) throws IOException {
        return read(file, format, format, type);
    }

    /** Reads a file whose {@code format} field must be in a range. */
    public static <T> T read(Path file, int oldest, int newest, Class<T> type) throws IOException {
        JsonNode tree = parse(file);
        requireFormat(file, tree, oldest, newest);
        return convert(file, MAPPER, tree, type);
    }

    static void requireFormat(Path file, JsonNode tree, int oldest, int newest) throws IOException {
        int found = tree.path("format").asInt(0);
        if (found == 0) throw new IOException(file + " is empty, or has no number in its field 'format'");
        if (found < oldest || found > newest) {
            throw new IOException(file + " has format " + found + ", and this release knows only format "
                    + (oldest == newest ? "" : oldest + " to ") + newest
                    + (found > newest ? ": run the release that wrote it, or a later one" : ""));
        }
    }

    /** Reads a file that has no {@code format} field, as strictly as the mapper does. */
    public static <T> T read(Path file, JsonMapper mapper, Class<T> type) throws IOException {
        JsonNode tree = parse(file);
        if (!tree.isObject()) throw new IOException(file + " holds no JSON object");
        return convert(file, mapper, tree, type);
    }

    static JsonNode parse(Path file) throws IOException {
        try {
            return MAPPER.readTree(Disk.read(file));
        } catch (JacksonException e) {
            throw new IOException(file + " is not valid JSON, or repeats a field"
                    + (e.getLocation() == null ? "" : ", at line " + e.getLocation().getLineNr()));
        }
    }

    /** A copy of a file's contents with its JSON form changed. */
    public static NodeConfig edited(Path file, NodeConfig config, Consumer<ObjectNode> edit) throws IOException {
        ObjectNode tree = MAPPER.valueToTree(config);
        edit.accept(tree);
        return convert(file, MAPPER, tree, NodeConfig.class);
    }

    public static void write(Path file, Object value) throws IOException {
        writePrivately(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    /** Replaces a file atomically and durably with one that only its owner can read. */
    public static void writePrivately(Path file, String text) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling(".");
        Path draft = null;
        try {
            // A temporary file is private from the moment that it exists.
            draft = Files.createTempFile(directory, ".draft", "");
            Disk.sync(Files.write(draft, text.getBytes(UTF_8)));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            if (draft != null) Files.deleteIfExists(draft);
            throw FileFailures.of(file, e);
        }
        Disk.sync(directory);
    }

    static <T> T convert(Path file, JsonMapper mapper, JsonNode tree, Class<T> type) throws IOException {
        try {
            return mapper.treeToValue(tree, type);
        } catch (JacksonException e) {
            String field = e.getPath().stream()
                    .map(step -> step.getPropertyName() == null ? "" + step.getIndex() : step.getPropertyName())
                    .collect(Collectors.joining("."));
            String problem = e instanceof UnrecognizedPropertyException
                    ? "no such setting"
                    // Only the records' own checks are known not to quote a secret. The parser of URLs does.
                    : e instanceof ValueInstantiationException
                            && e.getCause() instanceof IllegalArgumentException invalid
                                    ? invalid.getMessage()
                                    : e instanceof MismatchedInputException mismatch
                                            && WHOLE.contains(mismatch.getTargetType())
                                                    ? "missing, or not a whole number"
                                                    : "missing, null or of the wrong type or form";
            throw new IOException(file + ": " + (field.isEmpty() ? "" : field + ": ") + problem);
        }
    }

    private abstract static class AddressAsText {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        public static Address parse(String text) {
            return Address.parse(text);
        }

        @JsonValue
        @Override
        public abstract String toString();
    }

    private static final class RequiredUnlessNullable extends JacksonAnnotationIntrospector {
        @Override
        public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
            return isRequired(member);
        }

        @Override
        public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
            return JsonSetter.Value.construct(isRequired(member) ? Nulls.FAIL : Nulls.DEFAULT, Nulls.FAIL);
        }

        private static boolean isRequired(Annotated member) {
            return member instanceof AnnotatedParameter parameter && parameter.getDeclaringClass().isRecord()
                    && !parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()].getAnnotatedType()
                            .isAnnotationPresent(Nullable.class);
        }
    }
}
