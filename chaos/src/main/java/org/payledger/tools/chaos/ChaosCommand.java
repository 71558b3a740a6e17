package org.payledger.tools.chaos;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;
import org.payledger.tools.chaos.fault.ArchiveFaults;
import org.payledger.tools.chaos.fault.Fault;
import org.payledger.tools.chaos.fault.Nemesis;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.EventList;
import org.payledger.tools.chaos.load.Health;
import org.payledger.tools.chaos.load.PayoutTermsStory;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.scenario.ArchiveTrial;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.load.LoadSettings;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos} command. */
@Command(name = "chaos", showDefaultValues = true, sortOptions = false, subcommands = {OverloadCommand.class,
        CrowdCommand.class,
        ScenarioCommand.class}, description = {
                "Check every promise under faults. Exits with 1 if one is broken.",
                "Starts a cluster of its own and hurts it, or with --against only loads and checks one that you hurt."})
public final class ChaosCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--out", paramLabel = "D", description = "A new directory for the cluster, the report and the timeline. Default: a temporary one")
    private @Nullable Path out;

    @Option(names = "--seconds", description = "Go on for at least this long, and until each fault has happened.")
    private int seconds = 60;

    @Option(names = "--warm-up", description = "Seconds of traffic before the first fault.")
    private int warmUp = 5;

    @Option(names = "--faults", split = ",", paramLabel = "FAULT", description = "Any of ${COMPLETION-CANDIDATES}. Default: all but retry-storm")
    private @Nullable List<Fault> faults;

    @Option(names = "--seed", description = "Decides the faults and the traffic, but not how they interleave. Default: random", showDefaultValue = Visibility.NEVER)
    private long seed = PayoutTermsStory.FIRST_SEED + new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--rate", description = "Payments a second in the standard mix.")
    private int rate = 1000;

    @Option(names = "--races", description = "Races a second on a few nearly empty accounts.")
    private int races = 150;

    @Option(names = "--customers", description = "Customers in the standard mix. There is a merchant for every 25.")
    private int customers = 10_000;

    @Option(names = "--timeout-ms", description = "How long a client waits before it tries again.")
    private int timeoutMillis = 2000;

    @Option(names = "--nodes", description = "Nodes in its own cluster.")
    private int nodes = 3;

    @Option(names = "--shards", description = "Shards in its own cluster.")
    private int shards = 4;

    @Option(names = "--port", description = "The first of the loopback ports that its nodes use, up to 46 for three. Default: free ones")
    private @Nullable Integer port;

    @Option(names = "--default-settings", description = "Do not make its nodes checkpoint and retire sub-accounts unusually often.")
    private boolean defaultSettings;

    @Option(names = "--evict", description = "Have history leave its nodes for the archive after a second.")
    private boolean evict;

    @Option(names = "--against", paramLabel = "FILE", description = "The cluster.json of a new, disposable cluster.")
    private @Nullable Path against;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rate < 1 || customers < 1 || timeoutMillis < 1 || races < 0)
            throw new CommandFailure("--rate, --customers and --timeout-ms must be positive, and --races not negative");
        if (against == null && nodes < 3)
            throw new CommandFailure("--nodes must be at least 3, or no fault is survivable");
        if (against != null && faults != null)
            throw new CommandFailure("with --against, the faults are yours to cause");
        Path directory = newDirectory(out);
        spec.commandLine().getOut().printf("seed %d%n", seed);
        boolean passed = against == null
                ? onOwnCluster(directory)
                : run(against, null, null, directory, (_, _) -> Thread.sleep(Duration.ofSeconds(seconds)));
        return passed ? 0 : 1;
    }

    private boolean onOwnCluster(Path directory) throws IOException, InterruptedException {
        List<Fault> chosen = faults != null
                ? faults
                : Arrays.stream(Fault.values()).filter(fault -> fault != Fault.RETRY_STORM).toList();
        Path root = directory.resolve("cluster");
        try (var list = new EventList();
                var bed = new Testbed(root, nodes, shards,
                        port != null ? port : LocalCluster.freePorts(Testbed.ports(nodes)))) {
            if (!defaultSettings) bed.hurry();
            if (evict) Testbed.evictAtOnce(bed.cluster());
            bed.healFrom(list.url());
            bed.start(chosen);
            boolean passed = run(root.resolve("cluster.json"), bed.clientUrls(), list, directory, (trial, clients) -> {
                var nemesis = new Nemesis(bed, new SplittableRandom(seed), clients::setCutOff, clients::keepWritesFrom,
                        clients::newReadOnlyKey);
                trial.inflict(nemesis, chosen, Duration.ofSeconds(seconds));
            });
            if (passed) bed.discardData();
            return passed;
        }
    }

    private boolean run(Path clusterFile, @Nullable List<URI> through, @Nullable EventList list, Path directory,
            Trial.Ordeal ordeal)
            throws IOException, InterruptedException {
        ClusterOptions cluster = CommandLine.populateCommand(new ClusterOptions(), "--cluster=" + clusterFile);
        LoadSettings settings = LoadSettings.of(through != null ? through : cluster.urls(), cluster.apiKey())
                .trusting(cluster.ca().orElse(null)).withConnections(128, 4)
                .withTimeout(Duration.ofMillis(timeoutMillis));
        var recorder = new Recorder();
        var people = new Population(customers, Math.ceilDiv(customers, 25));
        try (var health = new Health(settings, clusterFile);
                var clients = new Clients(settings, cluster.webhookSecret(), people, rate, seed, recorder)) {
            if (evict) health.expectEviction();
            return new Trial(clients, recorder, health, spec.commandLine().getOut()).run(ordeal, races, list,
                    Duration.ofSeconds(warmUp), directory, against != null
                            ? null
                            : new ArchiveTrial(ArchiveFaults.locationIn(cluster.directory()),
                                    directory.resolve("restored"),
                                    directory.resolve("restore.log")));
        }
    }

    static Path newDirectory(@Nullable Path out) throws IOException {
        if (out == null) return Files.createTempDirectory("payledger-chaos");
        if (!Disk.list(Files.createDirectories(out)).isEmpty()) throw new CommandFailure(out + " is not empty");
        return out;
    }
}
