package org.payledger.tools.backup;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.server.api.Times;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.Location;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.ClusterOptions;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cli.Output;
import org.payledger.tools.cli.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger backup}. */
@Command(name = "backup", description = "Copy one consistent snapshot of a running ledger. Later backups copy only new files.")
public final class BackupCommand implements Callable<Integer> {
    /** The exit code of a backup or a restore that is done, but lacks some old history. */
    static final int INCOMPLETE = 4;

    private record Report(String backup, String asOf, int shards, long bytes, long copiedBytes) {}

    @Option(names = "--to", required = true, paramLabel = "LOCATION", description = "Where this ledger's backups are kept: a directory, or s3://bucket/prefix. In the cluster's own archive, a backup copies nothing.")
    private Location to;

    @Option(names = "--keep", paramLabel = "N", description = "Afterwards, delete all but the newest N of this cluster's backups. Default: keep all")
    private @Nullable Integer keep;

    @Option(names = "--verify", description = "Also check the earlier backups that are kept, and fail if one is damaged.")
    private boolean verify;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keep != null && keep < 1) throw new CommandFailure("--keep must be at least 1");
        LedgerClient ledger = cluster.client();
        try (Vault vault = Vault.at(to); Closeable _ = vault.lock()) {
            String archive = ledger.get("/v1/status", "nodes").at("/archive/location").stringValue(null);
            RestorePoint backup;
            long copiedBytes = 0;
            if (to.text().equals(archive)) {
                backup = ArchivedPoint.take(ledger, vault, output.err()::println);
            } else {
                try (Progress progress = new Progress(output.err(), "bytes")) {
                    backup = copy(ledger, vault, archive, progress);
                    copiedBytes = progress.count();
                }
            }
            String name = vault.add(backup);
            output.fields(new Report(vault.store.describe(name), Times.format(backup.timeMicros()), backup.shards(),
                    bytesOf(vault, backup), copiedBytes));
            if (keep != null) {
                int newest = keep;
                Housekeeping.attempt("delete the old backups", output.err()::println,
                        () -> new Pruning(vault, output.err()::println).after(backup, newest));
            }
            if (verify) vault.verifyAll();
            Set<String> lacking = vault.lackingIn(backup);
            if (!lacking.isEmpty()) {
                throw new CommandFailure("the backup holds everything but some old history. Put a sound copy of each of"
                        + " these into the cluster's archive, and back up again:\n  " + String.join("\n  ", lacking),
                        INCOMPLETE);
            }
        }
        return 0;
    }

    private RestorePoint copy(LedgerClient ledger, Vault vault, @Nullable String archive, Progress progress)
            throws IOException, InterruptedException {
        try (CutClient client = new CutClient(HttpClients.direct(cluster.ca().orElse(null)), cluster.apiKey())) {
            return new BackupRun(ledger, new ShardCopier(client, vault, ShardCopier.REMIND_EVERY, progress::add),
                    vault.readable(output.err()::println), archive, output.err()::println).take();
        }
    }

    /** Those of its checkpoints' files. */
    private static long bytesOf(Vault vault, RestorePoint backup) throws IOException {
        Map<String, Long> sizes = vault.shared.sizes();
        long bytes = 0;
        for (RestorePoint.Cut cut : backup.cuts()) {
            CheckpointFiles files = vault.filesOf(cut);
            bytes += sizes.getOrDefault(cut.manifest(), 0L) + files.names().stream().mapToLong(files::bytesOf).sum();
        }
        RestorePoint.Replays replays = backup.replays();
        for (int shard = 0; replays != null && shard < replays.shards().size(); shard++) {
            RestorePoint.Route route = replays.shards().get(shard);
            bytes += new ClusterArchive(vault.store, replays.cluster()).shard(shard)
                    .checkpoint(route.stretch(), route.checkpoint()).files().stream().mapToLong(Checkpoint.File::bytes)
                    .sum();
        }
        return bytes;
    }
}
