package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.server.api.Times;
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
    private record Report(String backup, String asOf, int shards, long bytes, long copiedBytes) {}

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "The directory of this ledger's backups.")
    private Path to;

    @Option(names = "--keep", paramLabel = "N", description = "Afterwards, delete all but the newest N. Default: keep all")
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
        Vault vault = new Vault(to);
        try (FileChannel _ = vault.lock();
                CutClient client = new CutClient(HttpClients.direct(cluster.ca().orElse(null)), cluster.apiKey())) {
            Backup previous = vault.newestReadable(output.err()::println);
            Backup backup;
            long copiedBytes;
            try (Progress progress = new Progress(output.err(), "bytes")) {
                backup = new BackupRun(ledger, new ShardCopier(client, vault, ShardCopier.REMIND_EVERY, progress::add),
                        previous,
                        output.err()::println).take();
                copiedBytes = progress.count();
            }
            Path file = vault.add(backup);
            output.fields(new Report(file.toString(), Times.format(backup.timeMicros()), backup.shards().size(),
                    bytesOf(vault, backup), copiedBytes));
            if (keep != null) {
                int newest = keep;
                Housekeeping.attempt("delete the old backups", output.err()::println,
                        () -> vault.prune(newest, output.err()::println));
            }
            if (verify) vault.verifyAll();
        }
        return 0;
    }

    private static long bytesOf(Vault vault, Backup backup) throws IOException {
        long bytes = 0;
        for (Backup.Part part : backup.shards()) {
            CheckpointFiles files = vault.filesOf(part);
            bytes += vault.files().resolve(part.manifest()).toFile().length()
                    + files.names().stream().mapToLong(files::bytesOf).sum();
        }
        return bytes;
    }
}
