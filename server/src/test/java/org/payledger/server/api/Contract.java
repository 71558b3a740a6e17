package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.payledger.server.http.Json;
import org.payledger.server.http.Wire;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Checks exchanges against {@code openapi.yaml}, with every object closed so that no field can go undocumented. */
public final class Contract {
    private static final String LOCATION = "urn:payledger:openapi";
    private static final JsonNode FILE = closed(
            new YAMLMapper().readTree(Objects.requireNonNull(Contract.class.getResourceAsStream("/openapi.yaml"))));
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDialect(Dialects.getOpenApi31(),
            registry -> registry.schemas(Map.of(LOCATION, FILE.toString())));

    private Contract() {}

    /** Each as a method and a path, such as {@code GET /v1/payments/{id}}. */
    static List<String> operations() {
        return FILE.required("paths").propertyStream().flatMap(path -> path.getValue().propertyNames().stream()
                .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey())).toList();
    }

    static Optional<String> operationOf(String method, String target) {
        String request = method + " " + target.replaceFirst("\\?.*", "");
        return operations().stream().filter(operation -> request.matches(operation.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst();
    }

    /** The answer must be documented, and a request that succeeded must be one that the file allows. */
    static void check(String operation, String body, Wire.Answer answer) {
        int space = operation.indexOf(' ');
        String at = "/paths/" + escape(operation.substring(space + 1)) + "/"
                + operation.substring(0, space).toLowerCase(Locale.ROOT);
        String response = at + "/responses/" + (answer.status() < 300 ? Integer.toString(answer.status()) : "default");
        if (FILE.at(response).has("$ref")) response = FILE.at(response).required("$ref").asString().substring(1);
        String type = Objects.requireNonNull(answer.headers().get("Content-Type")).replaceFirst(";.*", "");
        String content = response + "/content/" + escape(type);
        assertThat(FILE.at(content).isMissingNode()).as("%s does not document %s", operation, answer).isFalse();
        if (type.endsWith("json")) validate(content + "/schema", answer.json());
        boolean batch = operation.endsWith("batch");
        if (answer.status() < 300 && !batch && !body.isEmpty() && !body.contains("null")
                && FILE.at(at).has("requestBody")) {
            validate(at + "/requestBody/content/application~1json/schema", Json.mapper().readTree(body));
        }
    }

    public static void validate(String pointer, JsonNode value) {
        Schema schema = SCHEMAS.getSchema(SchemaLocation.of(LOCATION + "#" + pointer));
        assertThat(schema.validate(value)).as("%s against %s", value, pointer).isEmpty();
    }

    private static String escape(String name) {
        return name.replace("/", "~1");
    }

    private static JsonNode closed(JsonNode node) {
        node.forEach(Contract::closed);
        if (node instanceof ObjectNode object && object.has("properties") && !object.has("additionalProperties")) {
            object.put("additionalProperties", false);
        }
        return node;
    }
}
