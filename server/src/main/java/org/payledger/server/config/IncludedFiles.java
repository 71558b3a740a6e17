package org.payledger.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@code node.json} may leave any of its fields to the files that its {@code include} lists, so that settings and secrets can
 * be kept apart from a node's identity and data. Objects are merged. No field may be given twice, so the order does not matter,
 * and no edit is silently overridden.
 */
final class IncludedFiles {
    private static final String FIELD = "include";

    private IncludedFiles() {}

    /** @param own the contents of the file, which are left as they are */
    static NodeConfig resolve(Path file, JsonNode own) throws IOException {
        ConfigFiles.requireFormat(file, own, NodeConfig.FORMAT, NodeConfig.FORMAT);
        ObjectNode whole = (ObjectNode) own.deepCopy();
        whole.remove(FIELD);
        List<Path> included = listedIn(file, own);
        for (Path part : included) {
            if (!(ConfigFiles.parse(part) instanceof ObjectNode fields))
                throw new IOException(part + " holds no JSON object");
            merge(part, "", fields, whole);
        }
        try {
            return ConfigFiles.convert(file, ConfigFiles.MAPPER, whole, NodeConfig.class);
        } catch (IOException e) {
            throw included.isEmpty() ? e : new IOException(e.getMessage() + ". It includes " + included, e);
        }
    }

    static List<Path> listedIn(Path file, JsonNode own) throws IOException {
        JsonNode names = own.path(FIELD);
        if (!names.isMissingNode() && !(names.isArray() && names.valueStream().allMatch(JsonNode::isString)))
            throw new IOException(file + ": " + FIELD + ": not a list of files");
        List<Path> files = new ArrayList<>();
        names.forEach(name -> files.add(file.resolveSibling(name.asString())));
        return files;
    }

    private static void merge(Path part, String prefix, ObjectNode fields, ObjectNode whole) throws IOException {
        for (Map.Entry<String, JsonNode> field : fields.properties()) {
            JsonNode known = whole.get(field.getKey());
            if (known == null) whole.set(field.getKey(), field.getValue());
            else if (known instanceof ObjectNode section && field.getValue() instanceof ObjectNode more)
                merge(part, prefix + field.getKey() + ".", more, section);
            else
                throw new IOException(part + ": " + prefix + field.getKey() + ": another file gives it too");
        }
    }
}
