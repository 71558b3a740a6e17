package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Times;
import org.payledger.server.backup.RestoredShard;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.InitCommand;
import org.payledger.tools.cluster.JvmOptions;
import org.payledger.tools.cluster.LedgerOptions;
import org.payledger.tools.cluster.Site;
import org.payledger.tools.cluster.SiteOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger restore}. */
@Command(name = "restore", description = "Write a new cluster, as init does, that starts from a backup.")
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--from", required = true, paramLabel = "PATH", description = "A .backup file, or its directory for the newest.")
    private Path from;

    @Option(names = "--dir", paramLabel = "D", description = "Where to write the cluster. Default: .payledger")
    private Path dir = Path.of(".payledger");

    @Option(names = "--replicas", paramLabel = "N", description = LedgerOptions.REPLICAS)
    private @Nullable Integer replicas;

    @Mixin
    private SiteOptions nodes;

    @Override
    public Integer call() throws IOException {
        List<Site> sites = nodes.sites();
        Path file = Files.isDirectory(from) ? newest() : from;
        if (Files.notExists(file)) {
            throw new CommandFailure(Files.isSymbolicLink(file)
                    ? file + " is a link to a missing file"
                    : "no such file or directory: " + file);
        }
        if (!Vault.isBackup(file) && !Vault.isBackup(file.toRealPath()))
            throw new CommandFailure(from + " is not a .backup file or a directory of them");
        Backup backup = Vault.read(file);
        Vault vault = Vault.holding(file, backup);
        ClusterDirectory directory = new ClusterDirectory(dir);
        ClusterMap empty = ClusterMap.empty(LedgerOptions.replicas(replicas, sites.size()), backup.rules(),
                backup.genesis(), backup.slots());
        ClusterMap map;
        try (Progress progress = new Progress(spec.commandLine().getErr(), "bytes")) {
            map = directory.found(empty, sites, nodes.security(), JvmOptions.forSites(sites),
                    (shard, into) -> {
                        if (shard < backup.shards().size()) copy(vault, backup.shards().get(shard), into, progress);
                        RestoredShard.prepare(shard, into, backup.rules(), backup.timeMicros(), new SecureRandom());
                    });
        }
        spec.commandLine().getOut().println("Restored the ledger as of " + Times.format(backup.timeMicros()) + ".");
        InitCommand.report(spec.commandLine().getOut(), directory, map, nodes.security());
        spec.commandLine().getOut().println("The backup's API keys are off, since any may have been revoked after it."
                + " Review them with `payledger keys list`, and turn each on with `payledger keys enable ID`.");
        return 0;
    }

    private Path newest() throws IOException {
        List<Path> backups = new Vault(from).backups();
        if (backups.isEmpty()) throw new CommandFailure(from + " holds no finished backup");
        return backups.getLast();
    }

    /** Copies, since a link would let damage to the cluster reach the backup. */
    private static void copy(Vault vault, Backup.Part part, Path into, Progress progress) throws IOException {
        CheckpointFiles files = vault.filesOf(part);
        Disk.sync(Files.copy(vault.files().resolve(part.manifest()), into.resolve(part.manifest())));
        for (String name : files.names()) {
            files.verify(name, vault.files().resolve(name));
            Disk.sync(Files.copy(vault.files().resolve(name), into.resolve(name)));
            progress.add(files.bytesOf(name));
        }
    }
}
