package org.payledger.tools.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.SharedFiles;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.CommandFailure;

/** A place with a small object for each backup, which is written last, and the files that they share. */
abstract sealed class Vault implements AutoCloseable permits DirectoryVault, BucketVault {
    private static final long UNKNOWN_TIME = Long.MAX_VALUE;
    private static final DateTimeFormatter NAME = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSSSS'Z'")
            .withZone(ZoneOffset.UTC);

    /** @param own whether it has the name that it was given here, and so is no copy that someone wants kept */
    private record Listed(String name, long timeMicros, boolean own) {}

    final Location location;
    final ObjectStore store;
    final SharedFiles shared;
    private @Nullable Path scratch;

    Vault(Location location) {
        this.location = location;
        store = location.open();
        shared = SharedFiles.ofBackups(store);
    }

    static Vault at(Location location) {
        Path directory = location.directory();
        return directory == null ? new BucketVault(location) : new DirectoryVault(directory);
    }

    /** Creates the vault if need be, and keeps other writers out until the result is closed. */
    abstract Closeable lock() throws IOException;

    /** Where a shared file is written until it has been checked. */
    abstract Path draftOf(String name) throws IOException;

    /** Makes a draft a shared file, durably. */
    abstract void keep(Path draft, String name) throws IOException;

    /** Reads all of a shared file, which is durable afterwards. */
    abstract void check(CheckpointFiles files, String name) throws IOException;

    /** The place that has a backup's objects. */
    Location holding(String name, RestorePoint backup) throws IOException {
        return location;
    }

    /** The name that a link leads to, or else the name itself. */
    String targetOf(String name) throws IOException {
        return name;
    }

    /** Those of the vault's own backups that something else in it leads to. */
    Set<String> linkedAmong(List<String> own) throws IOException {
        return Set.of();
    }

    RestorePoint read(String name) throws IOException {
        return RestorePoint.read(store, name);
    }

    /** Oldest first, whatever they are named. One that is damaged goes by its name or its target's, and is last if that is no time. */
    final List<String> backups() throws IOException {
        return listed().stream().map(Listed::name).toList();
    }

    /** A damaged backup must not prevent a sound one. */
    final @Nullable RestorePoint newestReadable(Consumer<String> warn) throws IOException {
        for (String name : backups().reversed()) {
            try {
                return read(name);
            } catch (IOException e) {
                warn.accept("An earlier backup cannot be restored: " + CommandFailure.describe(e));
            }
        }
        return null;
    }

    /** Reads every object of every backup, each once. */
    final void verifyAll() throws IOException {
        Set<String> sound = new HashSet<>();
        for (String name : backups()) {
            try {
                RestorePoint backup = read(name);
                try (Vault holder = at(holding(name, backup))) {
                    holder.verify(backup, sound);
                }
            } catch (BadObject e) {
                throw new CommandFailure(store.describe(name) + " cannot be restored: " + e.getMessage());
            }
        }
    }

    final CheckpointFiles filesOf(RestorePoint.Cut cut) throws IOException {
        return shared.manifest(cut.manifest(), scratch().resolve(cut.manifest()));
    }

    /** Completes a backup whose objects are all here and durable, and returns its name. */
    String add(RestorePoint backup) throws IOException {
        String name = nameAt(backup.timeMicros());
        backup.write(store, name);
        return name;
    }

    /**
     * Deletes all but the newest backups and those that have been renamed or linked to, and then every shared file that no backup
     * needs. The cluster prunes its archive itself.
     */
    final void prune(int keep, Consumer<String> warn) throws IOException {
        List<Listed> all = listed();
        List<String> own = all.stream().filter(Listed::own).map(Listed::name).toList();
        Set<String> linked = linkedAmong(own);
        List<String> dropped = own.subList(0, Math.max(0, own.size() - keep)).stream()
                .filter(name -> !linked.contains(name)).toList();
        Set<String> needed = new HashSet<>();
        boolean known = true;
        for (Listed kept : all) {
            try {
                if (!dropped.contains(kept.name)) needed.addAll(sharedFilesOf(kept.name));
            } catch (BadObject e) {
                warn.accept(store.describe(kept.name) + " is damaged, so no shared file is deleted while it is kept: "
                        + e.getMessage());
                known = false;
            }
        }
        for (String name : dropped)
            store.delete(name);
        for (String name : shared.sizes().keySet()) {
            if (known && CheckpointFiles.couldHave(DirectoryStore.withoutDraft(name)) && !needed.contains(name))
                store.delete(shared.folder() + name);
        }
    }

    @Override
    public final synchronized void close() throws IOException {
        store.close();
        if (scratch != null) Disk.deleteTree(scratch);
    }

    /** A private directory on this machine, until the vault is closed. */
    final synchronized Path scratch() throws IOException {
        if (scratch == null) scratch = Files.createTempDirectory("payledger-backup");
        return scratch;
    }

    private void verify(RestorePoint backup, Set<String> sound) throws IOException {
        for (RestorePoint.Cut cut : backup.cuts()) {
            CheckpointFiles files = filesOf(cut);
            for (String name : files.names()) {
                if (sound.add(store.describe(shared.folder() + name))) check(files, name);
            }
        }
        backup.requireHistoryIn(store);
        for (VolumeFiles.Name volume : backup.volumesIn(store)) {
            if (sound.add(location + " " + volume))
                new VolumeFiles(store, backup.rules().ledgerId(), volume.shard()).verify(volume);
        }
        RestorePoint.Replays replays = backup.replays();
        for (int shard = 0; replays != null && shard < replays.shards().size(); shard++)
            new ClusterArchive(store, replays.cluster()).shard(shard).verify(replays.shards().get(shard), scratch(),
                    sound);
    }

    private List<String> sharedFilesOf(String name) throws IOException {
        RestorePoint backup = read(name);
        List<String> names = new ArrayList<>();
        try (Vault holder = at(holding(name, backup))) {
            for (RestorePoint.Cut cut : backup.cuts()) {
                names.add(cut.manifest());
                names.addAll(holder.filesOf(cut).names());
            }
        }
        return names;
    }

    private List<Listed> listed() throws IOException {
        List<Listed> all = new ArrayList<>();
        for (ObjectStore.Listed object : store.list("")) {
            if (!RestorePoint.isBackup(object.name())) continue;
            long time = timeOf(object.name());
            all.add(new Listed(object.name(), time, time != UNKNOWN_TIME && object.name().equals(nameAt(time))));
        }
        all.sort(Comparator.comparingLong(Listed::timeMicros));
        return all;
    }

    private long timeOf(String name) throws IOException {
        try {
            return RestorePoint.read(store, name).timeMicros();
        } catch (IOException _) {
            long time = timeInName(name);
            return time == UNKNOWN_TIME ? timeInName(targetOf(name)) : time;
        }
    }

    private static long timeInName(String name) {
        if (!RestorePoint.isBackup(name)) return UNKNOWN_TIME;
        try {
            return ChronoUnit.MICROS.between(Instant.EPOCH,
                    NAME.parse(name.substring(0, name.lastIndexOf('.')), Instant::from));
        } catch (DateTimeParseException | ArithmeticException _) {
            return UNKNOWN_TIME;
        }
    }

    private static String nameAt(long timeMicros) {
        return RestorePoint.backupName(NAME.format(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)));
    }
}
