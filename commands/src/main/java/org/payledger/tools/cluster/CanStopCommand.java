package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.server.cluster.api.ClusterStatus;
import org.payledger.server.cluster.api.StopCheck;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code payledger cluster can-stop}. It judges the status first, and asks for a reservation only if that looks safe. */
@Command(name = "can-stop", description = "Say whether some nodes can stop while every shard serves on, and reserve that. Exits with 1 if not.")
final class CanStopCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Parameters(arity = "0..*", paramLabel = "NODE", description = "The numbers of nodes that would stop together.")
    private List<Integer> nodes = List.of();

    @Option(names = "--zone", paramLabel = "Z", description = "All the nodes of a zone.")
    private String zone = "";

    @Option(names = "--node-dir", paramLabel = "DIR", description = "Also the node that runs from this directory.")
    private @Nullable Path nodeDirectory;

    @Option(names = "--wait", description = "Wait until they can.")
    private boolean waits;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (nodeDirectory != null)
            nodes = Stream.concat(nodes.stream(), Stream.of(numberIn(new NodeDirectory(nodeDirectory)))).toList();
        LedgerClient client = cluster.client();
        StopCheck check = ask(client);
        for (List<String> said = List.of(); waits && !check.safe(); check = ask(client)) {
            if (!check.reasons().equals(said)) check.reasons().forEach(why -> output.err().println("Waiting: " + why));
            output.err().flush();
            said = check.reasons();
            Thread.sleep(POLL);
        }
        StopCheck last = check;
        output.print(last, () -> {
            output.out().println("The nodes " + last.nodes() + (last.safe() ? " can stop." : " cannot stop now."));
            last.reasons().forEach(output.out()::println);
        });
        return last.safe() ? 0 : 1;
    }

    /** A node runs on while the files that it includes are wrong. */
    private static int numberIn(NodeDirectory directory) throws IOException {
        JsonNode number = ConfigFiles.read(directory.config(), ConfigFiles.MAPPER, JsonNode.class).path("node");
        return number.isInt() ? number.intValue() : directory.readConfig().node();
    }

    private StopCheck ask(LedgerClient client) {
        try {
            JsonNode status = client.get("/v1/status", "nodes", "shards");
            // A number from a directory is no slip, so that node has been removed.
            if (nodeDirectory != null && status.path("nodes").valueStream()
                    .noneMatch(node -> nodes.contains(node.path("id").asInt())) && nodes.size() == 1)
                return new StopCheck(true, nodes, List.of());
            StopCheck check = judge(status, nodes, zone);
            if (!check.safe()) return check;
            String wave = zone.isEmpty()
                    ? "nodes=" + check.nodes().stream().map(String::valueOf).collect(Collectors.joining(","))
                    : "zone=" + URLEncoder.encode(zone, StandardCharsets.UTF_8);
            return Json.MAPPER.treeToValue(client.post(StopCheck.PATH + "?" + wave, Map.of(), "safe"), StopCheck.class);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), 2);
        }
    }

    private static StopCheck judge(JsonNode status, List<Integer> nodes, String zone) {
        List<ClusterStatus.Node> all = status.path("nodes").valueStream()
                .map(node -> Json.MAPPER.treeToValue(node, ClusterStatus.Node.class)).toList();
        return StopCheck.of(all, status.path("shards").valueStream()
                .map(shard -> Json.MAPPER.treeToValue(shard, ClusterStatus.Shard.class)).toList(), nodes, zone);
    }
}
