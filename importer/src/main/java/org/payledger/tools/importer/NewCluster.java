package org.payledger.tools.importer;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.shard.ImportedShard;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ImportedStates;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LockFile;
import org.payledger.tools.cluster.ClusterDirectory;

/** The cluster that {@code init --import} has written, and its archive. */
record NewCluster(ClusterDirectory directory, ClusterMap map, ImportedStates imported) implements AutoCloseable {
    private static final SealedFile KEYS = new SealedFile(0x504c494b, 1);

    static NewCluster open(Path dir) throws IOException {
        var directory = new ClusterDirectory(dir);
        if (Files.notExists(directory.importKeys()))
            throw new CommandFailure(
                    dir + " holds no cluster that awaits an import: write one with `payledger init --import`");
        ClusterMap map = Maps.read(directory.mapFile());
        if (map.clusterVersion() != ImportedShard.CLUSTER_VERSION)
            throw new CommandFailure(
                    "another release wrote " + dir + ": import with that one, or write the cluster again");
        return new NewCluster(directory, map, new ImportedStates(new ClusterArchive(
                Objects.requireNonNull(map.archive()).from(directory.node(0).root()).openAsGuest(), map.cluster())));
    }

    static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** Begins the cluster's part of the archive, as its nodes otherwise would, so that the import's files are in no nameless folder. */
    void beginArchive() throws IOException {
        imported.archive().requireFitStore();
        imported.archive().begin(
                new ClusterArchive.Origin(new SecureRandom().nextLong(), nowMicros(), map.rules(), map.genesis()));
        Files.write(begunMark(), new byte[0]);
        Disk.syncParents(begunMark());
    }

    /** Whether an import has finished. It throws if the archive is not mounted. */
    boolean hasFinished() throws IOException {
        if (Files.exists(begunMark())) imported.requireBegun();
        return imported.finished().isPresent();
    }

    /** Once this file exists, an archive with nothing in it is not the cluster's. */
    private Path begunMark() {
        return directory.importKeys().resolveSibling("import-begun");
    }

    /** Hold it from reading the keys until the final states have them, or while adding one. */
    FileChannel lockApiKeys() throws IOException, InterruptedException {
        for (Path file = directory.importKeys().resolveSibling("import-keys.lock");; Thread.sleep(Importer.POLL)) {
            FileChannel lock = LockFile.tryLock(file);
            if (lock != null) return lock;
        }
    }

    KeyTable apiKeys() throws IOException {
        byte[] file = Disk.read(directory.importKeys());
        return KeyTable
                .of(file.length == 0 ? Register.UNSET : new Register(1, KEYS.open(directory.importKeys(), file)));
    }

    void add(ApiKey key) throws IOException, InterruptedException {
        try (FileChannel _ = lockApiKeys()) {
            if (hasFinished())
                throw new CommandFailure("the import has finished, so use `payledger keys create`");
            List<ApiKey> keys = Stream.concat(apiKeys().created().stream(), Stream.of(key)).toList();
            if (keys.size() > KeyTable.MAX_KEYS)
                throw new CommandFailure("there may be at most " + KeyTable.MAX_KEYS + " API keys");
            KEYS.write(directory.importKeys(), new KeyTable(keys, List.of(), List.of(), List.of(), 0).encode());
        }
    }

    @Override
    public void close() {
        imported.archive().store().close();
    }
}
