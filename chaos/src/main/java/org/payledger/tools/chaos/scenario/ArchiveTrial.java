package org.payledger.tools.chaos.scenario;

import static org.payledger.tools.chaos.check.Promise.ARCHIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.payledger.server.cluster.Maps;
import org.payledger.storage.files.Disk;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.Health;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.load.LoadSettings;

/**
 * Restores a running cluster from its archive alone, onto one node, and compares the two feeds.
 *
 * @param work a directory for the restored cluster, which is deleted
 * @param log gets what the commands print
 */
public record ArchiveTrial(Path location, Path work, Path log) {
    /** The trial of one of the clusters that share the location. A restore that names none of them must refuse to choose. */
    ArchiveTrial of(LocalCluster cluster, Findings findings)
            throws IOException, InterruptedException, TimeoutException {
        var commands = new Commands(log);
        int exitCode = commands
                .exitCode(commands.start(List.of("restore", "--from=" + location, "--dir=" + work, "127.0.0.1:1")));
        findings.expect(ARCHIVE, exitCode == 1, () -> "a restore chose between two clusters: see " + log);
        return new ArchiveTrial(location.resolve("cluster-" + Maps.read(cluster.directory(0).firstMap()).cluster()),
                work, log);
    }

    /** @param health of the running cluster, whose whole feed this is */
    public void run(Health health, List<List<Transaction>> feed, Findings findings)
            throws IOException, InterruptedException, TimeoutException {
        Instant last = feed.stream().flatMap(List::stream).map(Transaction::time).max(Comparator.naturalOrder())
                .orElse(Instant.EPOCH);
        health.awaitArchived(last, Stage.PATIENCE);
        var commands = new Commands(log);
        Path archive = work.resolveSibling(work.getFileName() + "-archive");
        int exitCode = commands.exitCode(commands.start(
                List.of("restore", "--from=" + location, "--archive=" + archive, "--dir=" + work,
                        "127.0.0.1:" + LocalCluster.freePorts(2))));
        if (!findings.expect(ARCHIVE, exitCode == 0, () -> "the restore failed: see " + log)) return;
        var cluster = new LocalCluster(work);
        LoadSettings settings = LoadSettings.of(cluster.urls(), cluster.apiKey());
        try (var restoredHealth = new Health(settings, work.resolve("cluster.json"));
                var clients = new Clients(settings, cluster.webhookSecret(), new Population(0, 0), 1, 0,
                        new Recorder())) {
            cluster.startAll();
            List<List<Transaction>> restored = clients.readBack(Stage.PATIENCE);
            for (int shard = 0; shard < feed.size(); shard++)
                compare(shard, feed.get(shard), shard < restored.size() ? restored.get(shard) : List.of(), findings);
            restoredHealth.audit(findings);
        } finally {
            cluster.destroy();
            Disk.deleteTree(archive);
        }
    }

    /** What follows is the janitors' work. */
    private static void compare(int shard, List<Transaction> expected, List<Transaction> found, Findings findings) {
        findings.expect(ARCHIVE, found.size() >= expected.size() && found.subList(0, expected.size()).equals(expected),
                () -> "the restored shard " + shard + " does not begin with the " + expected.size()
                        + " transactions of the original");
    }
}
