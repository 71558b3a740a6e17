package org.payledger.tools.cluster;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Authenticator;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** {@code payledger status}. */
@Command(name = "status", description = "Show the nodes, the shards and any problems. Exits with 1 if there are some.")
public final class StatusCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() {
        JsonNode status = cluster.client().get("/v1/status" + voucher(), "shards", "problems");
        addWhatEarlierReleasesOmit(status);
        output.print(status, () -> print(status));
        return status.path("problems").isEmpty() ? 0 : 1;
    }

    /** Their nodes, which list nothing to do, see no problem in one that is catching up. An upgrade must wait for it. */
    private static void addWhatEarlierReleasesOmit(JsonNode status) {
        if (status.has("to_do") || !(status.path("problems") instanceof ArrayNode problems)) return;
        status.path("nodes").valueStream().filter(node -> node.path("state").asString("").equals("catching_up"))
                .forEach(node -> problems
                        .add("Node " + node.path("id") + " has not caught up, or takes no requests yet."));
    }

    /** A node that reaches no shard cannot confirm the key, so one who has a node's directory vouches for it. */
    private String voucher() {
        var directory = new ClusterDirectory(cluster.directory().toAbsolutePath());
        try {
            return "?" + Authenticator.VOUCHER + "="
                    + Secrets.voucher(directory.model().readConfig().peerSecret(), cluster.apiKey());
        } catch (IOException | CommandFailure _) {
            return "";
        }
    }

    private void print(JsonNode status) {
        List<JsonNode> shards = status.path("shards").valueStream().toList();
        output.table(
                List.of("node", "url", "zone", "state", "membership", "release", "supports", "leads", "payments/s",
                        "store MB"),
                status.path("nodes").valueStream()
                        .map(node -> List.of(node.path("id"), node.path("url"), node.path("zone"), node.path("state"),
                                node.path("membership"), node.path("version"), range(node.path("supports")),
                                shards.stream().filter(shard -> shard.path("leader").equals(node.path("id"))).count(),
                                node.path("payments_per_second"), node.path("disk_bytes").asLong() >> 20))
                        .toList());
        output.out().println();
        output.table(List.of("shard", "slots", "leader", "replicas", "caught up", "goal"),
                shards.stream()
                        .map(shard -> List.of(shard.path("id"), shard.path("slots"), shard.path("leader"),
                                nodes(shard.path("replicas")),
                                nodes(shard.path("caught_up")), nodes(shard.path("goal"))))
                        .toList());
        if (!status.path("regions").isEmpty()) printRegions(status.path("regions"));
        JsonNode traffic = status.path("traffic");
        JsonNode exceptions = status.path("open_exceptions");
        double p99 = traffic.path("p99_ms").asDouble();
        output.out().printf("%n%,d payments/s%s. Open exceptions: %s.%n", traffic.path("payments_per_second").asLong(),
                p99 == 0 ? "" : ", p50 %.1f ms, p99 %.1f ms".formatted(traffic.path("p50_ms").asDouble(), p99),
                exceptions.isNumber() ? exceptions : "unknown");
        JsonNode audit = status.path("audit");
        output.out().printf("The audit is %.1f s behind. Findings: %d.%n", audit.path("lag_seconds").asDouble(),
                audit.path("findings").size());
        audit.path("findings").forEach(finding -> output.out().println("Finding: " + finding.asString()));
        if (status.has("archive")) output.out().println(ArchiveOptions.describe(status.path("archive")));
        output.out().println("The cluster is at version " + status.path("cluster_version").asInt() + ".");
        status.path("to_do").forEach(step -> output.out().println("To do: " + step.asString()));
        if (!status.path("settled").asBoolean()) output.out().println("The cluster is changing shape.");
        status.path("problems").forEach(problem -> output.out().println("Problem: " + problem.asString()));
    }

    private void printRegions(JsonNode regions) {
        output.out().println();
        output.table(List.of("region", "role", "nodes up", "leads", "if it is lost now"), regions.valueStream()
                .map(region -> List.of(region.path("name"), roleOf(region),
                        region.path("nodes_up") + " of " + region.path("nodes"), region.path("shards_led"),
                        RegionOptions.describeLoss(region)))
                .toList());
    }

    private static String roleOf(JsonNode region) {
        if (!region.path("listed").asBoolean()) return "leaving";
        if (region.path("nodes_up").asInt() == 0) return "down";
        return region.path("leading").asBoolean() ? "leading" : "following";
    }

    private static Object range(JsonNode versions) {
        return versions.isObject() ? versions.path("oldest") + "-" + versions.path("newest") : versions;
    }

    private static String nodes(JsonNode list) {
        return list.valueStream().map(JsonNode::asInt).sorted().map(String::valueOf).collect(Collectors.joining(" "));
    }
}
