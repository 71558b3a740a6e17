package org.payledger.tools.keys;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code payledger keys}. */
@Command(name = "keys", description = "Create, list and revoke API keys. Needs an admin key.")
public final class KeysCommand {
    private static final String PATH = "/v1/api_keys";

    @Command(description = "Create a key and print its secret, which cannot be shown again.")
    void create(@Parameters(paramLabel = "NAME", description = "Who or what will hold it.") String name,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "read-only, read-write or admin.") String role,
            @Mixin ClusterOptions cluster, @Mixin Output output) {
        output.fields(cluster.client().createApiKey(name, role));
    }

    @Command(description = "List the keys that work.")
    void list(@Mixin ClusterOptions cluster, @Mixin Output output) {
        JsonNode keys = cluster.client().get(PATH).required("data");
        List<String> columns = List.of("id", "role", "created", "name");
        output.table(columns, keys.valueStream().map(key -> columns.stream().map(key::path).toList()).toList(), keys);
    }

    @Command(description = "Revoke a key. Every node refuses it within seconds.")
    void revoke(@Parameters(paramLabel = "ID", description = "As listed: key_ and 16 digits.") String id,
            @Mixin ClusterOptions cluster, @Mixin Output output) {
        output.fields(cluster.client().delete(PATH + "/" + URLEncoder.encode(id, StandardCharsets.UTF_8)));
    }
}
