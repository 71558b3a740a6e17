package org.payledger.tools.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.server.auth.Secrets;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.PidFile;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.demo.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger up}. */
@Command(name = "up", description = "Start or reopen a cluster on this machine, and run it until Ctrl-C.")
public final class UpCommand implements Callable<Integer> {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    @Spec
    private CommandSpec spec;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3")
    private @Nullable Integer nodes;

    @Option(names = "--dir", paramLabel = "D", description = "Where the cluster is kept. Default: .payledger")
    private @Nullable Path dir;

    @Option(names = "--port", paramLabel = "P", description = "The first of two ports a node. Default: 7400. 0 picks free ones.")
    private @Nullable Integer port;

    @Option(names = "--tls", description = "Use TLS, as a cluster on separate machines does.")
    private boolean tls;

    @Option(names = "--demo", description = "Make live traffic, with the simulated processor.")
    private boolean demo;

    @Option(names = "--temporary", description = "For tests: start empty, and delete everything at the end. Default: a new directory and free ports.")
    private boolean temporary;
    @Option(names = "--api-key", paramLabel = "KEY", description = "For tests: the first API key, plk_ and 48 hex digits. Default: random")
    private @Nullable String apiKey;
    @Option(names = "--webhook-secret", paramLabel = "SECRET", description = "For tests: whsec_ and random bytes in Base64. Default: random")
    private @Nullable String webhookSecret;
    @Mixin
    private LedgerOptions ledger;

    private volatile boolean stopping;
    private volatile @Nullable ClusterMap opened;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireValidCredentials();
        Path root = dir != null ? dir : temporary ? Files.createTempDirectory("payledger") : Path.of(".payledger");
        var directory = new ClusterDirectory(root);
        var cleanUp = new Thread(() -> cleanUp(directory), "clean-up");
        if (temporary) {
            new TemporaryCluster(root).reset();
            Runtime.getRuntime().addShutdownHook(cleanUp);
        } else {
            new TemporaryCluster(root).refuseIfLeftOver();
        }
        boolean reopens = directory.holdsCluster();
        if (!reopens) {
            LocalCluster.found(root, Objects.requireNonNullElse(nodes, 3), ledger,
                    Objects.requireNonNullElse(port, temporary ? 0 : 7400), tls);
            directory.setCredentials(apiKey, webhookSecret);
            if (temporary) new TemporaryCluster(root).keepFreshnessMarkersInside();
        }
        ClusterMap map = Maps.load(directory.model()).current();
        requireSameAs(map, directory);
        opened = map;
        try (var cluster = new LocalCluster(root)) {
            Demo traffic = demo
                    ? new Demo(new Demo.Target(cluster.urls(), cluster.ca(), cluster.apiKey(), cluster.webhookSecret(),
                            cluster.nodes().stream().map(cluster::directory).toList()))
                    : null;
            if (Files.exists(directory.model().awaitedImport())) {
                spec.commandLine().getErr().println("The nodes serve once `payledger import finish` has run.");
                spec.commandLine().getErr().flush();
            }
            cluster.startAll();
            // Until now, a running node might have been that of another `up` in the same directory.
            if (!temporary) Runtime.getRuntime().addShutdownHook(cleanUp);
            if (reopens) confirmDate(cluster);
            PrintWriter out = spec.commandLine().getOut();
            out.printf("ready: %s%n", cluster.urls().stream().map(URI::toString).collect(Collectors.joining(" ")));
            out.printf("%s, with %s. The API key is in %s. Ctrl-C stops the cluster.%n",
                    map.placements().size() == 1 ? "1 shard" : map.placements().size() + " shards",
                    InitCommand.describeReplicas(map), directory.accessFile());
            out.println("Open the console: " + writeConsoleLink(cluster).toUri());
            if (traffic != null) out.println(traffic.describe());
            out.flush();
            for (int node : cluster.started())
                cluster.process(node).onExit().thenAccept(ended -> reportEnd(node, ended.exitValue(), cluster));
            if (traffic != null) traffic.run();
            Thread.currentThread().join();
        }
        return 0;
    }

    /**
     * Every node has this machine's clock, so it passes for right, unless it is so far ahead that following it by mistake
     * would spoil the ledger's dates for long. Earlier holds still wait for their stricter check.
     */
    private void confirmDate(LocalCluster cluster) {
        ClientBuilder builder = LedgerClient.builder(cluster.urls(), cluster.apiKey()).timeout(CONFIRMATION_TIMEOUT);
        Optional.ofNullable(cluster.ca()).ifPresent(builder::trust);
        LedgerClient client = builder.build();
        try {
            Instant time = advanceTime(client, Instant.EPOCH);
            Instant now = Instant.now();
            if (ChronoUnit.MICROS.between(time, now) <= ClockTolerance.LONGEST_OUTAGE_MICROS)
                advanceTime(client, now);
            else
                reportUnconfirmed("this machine's clock is over seven days ahead of ledger time, which is " + time);
        } catch (LedgerException e) {
            reportUnconfirmed(String.valueOf(e.getMessage()));
        }
    }

    /** Returns ledger time, which an earlier time does not move. */
    private static Instant advanceTime(LedgerClient client, Instant to) {
        return Instant
                .parse(client.post("/v1/cluster/time", Map.of("to", to.toString()), "time").path("time").asString());
    }

    private void reportUnconfirmed(String cause) {
        spec.commandLine().getErr().println("Could not confirm the date: " + cause
                + ". If writes wait for that, check the clock and run " + UncheckedStop.CHECK + ".");
    }

    private void requireValidCredentials() {
        if (apiKey != null && !Secrets.looksLikeApiKey(apiKey))
            throw new CommandFailure("--api-key must be plk_ and 48 hex digits", ExitCode.USAGE);
        try {
            if (webhookSecret != null) new WebhookVerifier(List.of(webhookSecret), InstantSource.system());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("--webhook-secret: " + e.getMessage(), ExitCode.USAGE);
        }
    }

    /** A private page that opens the console signed in. Printing such a link would put the key in logs. */
    private static Path writeConsoleLink(LocalCluster cluster) throws IOException {
        Path page = cluster.root().resolve("console.html");
        ConfigFiles.writePrivately(page, "<!doctype html><meta http-equiv=\"refresh\" content=\"0; url="
                + cluster.urls().getFirst() + "/#key=" + cluster.apiKey() + "\">\n");
        return page;
    }

    private void requireSameAs(ClusterMap map, ClusterDirectory directory) throws IOException {
        ledger.requireSameAs(map, directory.model());
        LedgerOptions.same("--nodes", nodes == null || nodes == map.present().size());
        LedgerOptions.same("--port", port == null || port == 0 || port == URI.create(map.member(0).url()).getPort());
        LedgerOptions.same("--tls", !tls || directory.access().ca() != null);
        LedgerOptions.same("--api-key", apiKey == null || apiKey.equals(directory.access().apiKey()));
        LedgerOptions.same("--webhook-secret",
                webhookSecret == null || webhookSecret.equals(directory.access().webhookSecret()));
        if (!map.present().getFirst().peer().isLoopback())
            throw new CommandFailure(directory.root() + " holds a cluster for other machines");
        for (int node : directory.nodes()) {
            if (PidFile.isHeld(directory.node(node)))
                throw new CommandFailure("node " + node + " of " + directory.root() + " is already running");
        }
    }

    private void reportEnd(int node, int status, LocalCluster cluster) {
        if (stopping) return;
        PrintWriter err = spec.commandLine().getErr();
        err.printf("Node %d ended with status %d (see %s): %s. To start it again: payledger node --dir %s%n", node,
                status,
                cluster.log(node), cluster.whyEnded(node),
                cluster.directory(node).root());
        err.flush();
    }

    /** A node that was started again with {@code payledger node} is no child of this process, but is part of the cluster. */
    private void cleanUp(ClusterDirectory directory) {
        stopping = true;
        Housekeeping.attempt("clean up", spec.commandLine().getErr()::println, () -> {
            List<ProcessHandle> running = new ArrayList<>();
            for (int node : directory.nodes()) {
                NodeDirectory home = directory.node(node);
                Optional<ProcessHandle> holder = PidFile.holder(home).filter(process -> !isChildOfAnother(process));
                if (holder.isPresent() && isOfThisCluster(home)) running.add(holder.get());
            }
            LocalCluster.stop(running);
            if (temporary) new TemporaryCluster(directory.root()).removeIfIdle();
        });
    }

    /** Once this command's nodes have ended, another {@code up} may take the directory. */
    private static boolean isChildOfAnother(ProcessHandle node) {
        return node.info().arguments().map(List::of).orElse(List.of()).contains(NodeCommand.CHILD)
                && !node.parent().equals(Optional.of(ProcessHandle.current()));
    }

    /** The directory may also have been deleted, and made again for another cluster. */
    private boolean isOfThisCluster(NodeDirectory node) throws IOException {
        ClusterMap own = opened;
        return own != null && Maps.read(node.firstMap()).cluster().equals(own.cluster());
    }
}
