package org.payledger.tools.keys;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerException;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.Secrets;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code payledger keys}. */
@Command(name = "keys", description = "Create, list, enable and revoke API keys. Needs an admin key.")
public final class KeysCommand {
    private static final String PATH = "/v1/api_keys";
    private static final String ID = "As listed: key_ and 16 digits.";

    private record Revoked(String id, boolean enabled) {}

    @Command(description = "Create a key and print its secret, which cannot be shown again.")
    void create(@Parameters(paramLabel = "NAME", description = "Who or what will hold it.") String name,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "read-only, payments, read-write or admin.") String role,
            @Option(names = "--scope", paramLabel = "SCOPE", split = ",", description = "A write that it may make beyond a read-only or payments role:"
                    + " accounts, payouts, top_ups, debts, risk or exceptions. Give as many as it needs.") @Nullable List<String> scopes,
            @Option(names = "--max-in-flight", paramLabel = "N", description = "The most writes that it may have under way on each thread"
                    + " of a node, from 1 to 100000. Each item of a batch counts.") @Nullable Integer maxInFlight,
            @Mixin ClusterOptions cluster, @Mixin Output output) {
        output.fields(
                cluster.client().createApiKey(name, role, Objects.requireNonNullElse(scopes, List.of()), maxInFlight));
    }

    @Command(description = "List the keys that have not been revoked.")
    void list(@Mixin ClusterOptions cluster, @Mixin Output output) {
        JsonNode keys = cluster.client().get(PATH, "data").required("data");
        List<String> columns = new ArrayList<>(List.of("id", "role", "enabled", "created", "name"));
        for (String rare : List.of("max_in_flight", "scopes")) {
            if (keys.valueStream().anyMatch(key -> key.has(rare))) columns.add(2, rare);
        }
        output.table(columns,
                keys.valueStream().map(key -> columns.stream().map(key::path).map(KeysCommand::cell).toList()).toList(),
                keys);
    }

    private static Object cell(JsonNode value) {
        return value.isArray() ? String.join(",", value.valueStream().map(JsonNode::asString).toList()) : value;
    }

    @Command(description = "Turn on a key that a restore or a forced quorum turned off. Make sure that it was never revoked.")
    void enable(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin ClusterOptions cluster,
            @Mixin Output output) {
        output.fields(cluster.client().post(pathOf(id) + "/enable", Map.of(), "id", "role"));
    }

    @Command(description = "Revoke a key. When this ends, every node refuses it.")
    void revoke(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin ClusterOptions cluster,
            @Mixin Output output) {
        try {
            output.fields(cluster.client().delete(pathOf(id), "id", "role"));
        } catch (LedgerException e) {
            // A key that has revoked itself gets a 401 when it asks again, which says whether every node is bound.
            boolean own = id.equals(ApiKey.idOf(Secrets.hash(cluster.apiKey())));
            if (!own || !e.problem().detail().contains(ApiKeys.REVOKED)) throw e;
            if (!e.problem().detail().contains(ApiKeys.EVERYWHERE)) {
                throw new CommandFailure(
                        "the key is revoked, but some nodes may still accept it: give this command again"
                                + " with another admin key",
                        CommandFailure.UNKNOWN);
            }
            output.fields(new Revoked(id, false));
        }
    }

    private static String pathOf(String id) {
        return PATH + "/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
    }
}
