package org.payledger.tools.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the cluster to load, or describe the one to start. */
final class TargetOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "Nodes of the temporary cluster. Default: 3")
    private @Nullable Integer nodes;

    @Option(names = "--shards", paramLabel = "N", description = "Its shards. Default: as for `payledger up`.")
    private @Nullable Integer shards;

    @Option(names = "--port", paramLabel = "P", description = "Its first port. Default: any free ones.")
    private @Nullable Integer port;

    @Option(names = "--scratch", paramLabel = "DIR", description = "Where its files go while it runs; use a real disk. Default: here.")
    private @Nullable Path scratch;

    @Option(names = "--kill-node", paramLabel = "I", description = "Kill this node of it (from 0) halfway through.")
    private @Nullable Integer killed;

    @Option(names = "--pids", split = ",", paramLabel = "PID", description = "A named cluster's processes on this machine, to report their CPU time.")
    private List<Long> pids = List.of();

    @Mixin
    private ClusterOptions named;

    boolean namesCluster() {
        return named.given();
    }

    boolean kills() {
        return killed != null;
    }

    /** @param stripe whether the load has Stripe's events */
    Target open(boolean stripe) throws IOException, InterruptedException {
        if (!named.given()) return start(Objects.requireNonNullElse(nodes, 3), stripe);
        LoadOptions.require(nodes == null && shards == null && port == null && scratch == null && killed == null,
                "--nodes, --shards, --port, --scratch and --kill-node are for a temporary cluster, not a named one");
        return new Target(LoadSettings.of(named.urls(), named.apiKey()).trusting(named.ca().orElse(null)),
                named.webhookSecret(),
                pids.stream()
                        .map(pid -> ProcessHandle.of(pid).orElseThrow(() -> new CommandFailure("no process " + pid)))
                        .toList(),
                () -> {}, () -> {});
    }

    private Target start(int count, boolean stripe) throws IOException, InterruptedException {
        Integer victim = killed;
        if (victim != null) {
            LoadOptions.require(count >= 3, "--kill-node needs at least 3 nodes");
            LoadOptions.within("--kill-node", victim, 0, count - 1);
        }
        Path parent = Files.createDirectories(Objects.requireNonNullElse(scratch, Path.of(".")));
        Path dir = parent
                .resolve(".payledger-bench-" + ProcessHandle.current().pid() + "-" + System.currentTimeMillis());
        LocalCluster cluster = LocalCluster.create(dir.toAbsolutePath(), count, shards,
                Objects.requireNonNullElse(port, 0));
        try {
            if (stripe) StripeStandIn.serve(cluster.root());
            cluster.startAll();
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.destroy();
            throw e;
        }
        return new Target(LoadSettings.of(cluster.urls(), cluster.apiKey()), cluster.webhookSecret(),
                cluster.started().stream().map(node -> cluster.process(node).toHandle()).toList(), () -> {
                    if (victim != null) cluster.kill(victim);
                }, () -> Housekeeping.attempt("delete the cluster", System.err::println, cluster::destroy));
    }
}
