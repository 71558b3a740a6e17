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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.SharedFiles;
import org.payledger.server.objects.BadObject;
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

    /**
     * A {@code .backup} object, with what it holds or why that cannot be read.
     *
     * @param timeMicros for one that cannot be read, that of its name or its target's, and the greatest if that is no time
     */
    record Listed(String name, long timeMicros, @Nullable RestorePoint point, @Nullable IOException failure) {
        /** One with another name is a copy that someone wants kept. */
        boolean hasItsFirstName() {
            return timeMicros != UNKNOWN_TIME && name.equals(nameAt(timeMicros));
        }

        boolean isOf(String history) {
            return point != null && point.history().equals(history);
        }
    }

    final Location location;
    final ObjectStore store;
    final SharedFiles shared;
    final Deletions deletions;
    /** What has been read, so that nothing is checked twice. */
    private final Set<String> soundFiles = new HashSet<>();
    private final Map<VolumeFiles.Name, List<BadObject>> faultsByVolume = new HashMap<>();
    private @Nullable Path scratch;

    Vault(Location location, ObjectStore store) {
        this.location = location;
        this.store = store;
        shared = SharedFiles.ofBackups(store);
        deletions = new Deletions(store);
    }

    static Vault at(Location location) {
        Path directory = location.directory();
        return directory == null ? new BucketVault(location) : new DirectoryVault(directory);
    }

    /** Creates the vault if need be, and keeps other writers out until the result is closed. */
    abstract Closeable lock() throws IOException;

    /** Fails if the lock has passed to another command. */
    void requireLock() throws IOException {}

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

    /** Oldest first, whatever they are named. */
    final List<Listed> listed() throws IOException {
        List<Listed> all = new ArrayList<>();
        for (ObjectStore.Listed object : store.list("")) {
            String name = object.name();
            if (!RestorePoint.isBackup(name)) continue;
            try {
                RestorePoint point = read(name);
                all.add(new Listed(name, point.timeMicros(), point, null));
            } catch (IOException e) {
                long time = timeInName(name);
                all.add(new Listed(name, time == UNKNOWN_TIME ? timeInName(targetOf(name)) : time, null, e));
            }
        }
        all.sort(Comparator.comparingLong(Listed::timeMicros));
        return all;
    }

    final List<String> backups() throws IOException {
        return listed().stream().map(Listed::name).toList();
    }

    /** Oldest first. A damaged backup must not prevent a sound one. */
    final List<RestorePoint> readable(Consumer<String> warn) throws IOException {
        List<Listed> all = listed();
        all.stream().map(Listed::failure).filter(Objects::nonNull)
                .forEach(e -> warn.accept("An earlier backup cannot be restored: " + CommandFailure.describe(e)));
        return all.stream().map(Listed::point).filter(Objects::nonNull).toList();
    }

    /** Reads every object of every backup. */
    final void verifyAll() throws IOException {
        for (String name : backups()) {
            try {
                RestorePoint backup = read(name);
                Location holder = holding(name, backup);
                try (Vault other = holder.equals(location) ? null : at(holder)) {
                    Objects.requireNonNullElse(other, this).verify(backup);
                }
            } catch (BadObject e) {
                throw new CommandFailure(store.describe(name) + " cannot be restored whole: " + e.getMessage());
            }
        }
    }

    /** Reads every object that a backup's shards start from, and throws {@link BadObject} for the first that is bad. */
    final void verifyShards(RestorePoint backup) throws IOException {
        for (RestorePoint.Cut cut : backup.cuts()) {
            CheckpointFiles files = filesOf(cut);
            for (String name : files.names()) {
                if (soundFiles.add(store.describe(shared.folder() + name))) check(files, name);
            }
        }
        RestorePoint.Replays replays = backup.replays();
        for (int shard = 0; replays != null && shard < replays.shards().size(); shard++)
            new ClusterArchive(store, replays.cluster()).shard(shard).verify(replays.shards().get(shard), scratch(),
                    soundFiles);
    }

    /** A sentence for each part of a backup's old history that is missing or damaged. One that was copied whole is not read again. */
    final Set<String> lackingIn(RestorePoint backup) throws IOException {
        Set<String> lacking = new TreeSet<>();
        if (backup.replays() != null || !backup.neverCopied().isEmpty())
            faultsOfHistory(backup).forEach(fault -> lacking.add(fault.getMessage()));
        return lacking;
    }

    /** Reads all of a backup's old history, and returns what has no sound copy. */
    final List<BadObject> faultsOfHistory(RestorePoint backup) throws IOException {
        List<BadObject> all = new ArrayList<>(backup.gapsIn(store));
        for (VolumeFiles.Name volume : backup.volumesIn(store)) {
            List<BadObject> faults = faultsByVolume.get(volume);
            if (faults == null)
                faults = lostOf(new VolumeFiles(store, backup.rules().ledgerId(), volume.shard()), volume);
            faultsByVolume.put(volume, faults);
            all.addAll(faults);
        }
        return all;
    }

    /** No node learns of damage that is found here, so it is mended at once. */
    private List<BadObject> lostOf(VolumeFiles files, VolumeFiles.Name volume) throws IOException {
        if (files.faultsOf(volume).isEmpty()) return List.of();
        try {
            if (files.mend(volume, scratch().resolve("piece"))) return List.of();
        } catch (IOException _) {
            // This user may not write there. The backup is whole all the same, if the spares are sound.
        }
        return files.lostOf(volume);
    }

    final CheckpointFiles filesOf(RestorePoint.Cut cut) throws IOException {
        return shared.manifest(cut.manifest(), scratch().resolve(cut.manifest()));
    }

    final Set<String> sharedFilesOf(RestorePoint backup) throws IOException {
        Set<String> names = new HashSet<>();
        for (RestorePoint.Cut cut : backup.cuts()) {
            names.add(cut.manifest());
            names.addAll(filesOf(cut).names());
        }
        return names;
    }

    /** Completes a backup whose objects have all been made durable here, and returns its name. It fails if they may not stay. */
    String add(RestorePoint backup) throws IOException {
        String name = nameAt(backup.timeMicros());
        requireLock();
        if (!backup.write(store, name)) throw runAgain(store.describe(name) + " exists already");
        try {
            requireFilesToStay(backup);
        } catch (CommandFailure e) {
            store.delete(name);
            throw e;
        }
        return name;
    }

    static CommandFailure runAgain(String why) {
        return new CommandFailure(why + "; run the backup again", CommandFailure.UNKNOWN);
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

    /** The notices are read first, since one that has been withdrawn has had its effect. */
    private void requireFilesToStay(RestorePoint backup) throws IOException {
        try {
            Set<String> files = sharedFilesOf(backup);
            Optional<String> threat = deletions.threatTo(files);
            if (threat.isPresent()) throw new CommandFailure(threat.get(), CommandFailure.UNKNOWN);
            files.removeAll(shared.sizes().keySet());
            if (!files.isEmpty()) throw BadObject.missing(store, shared.folder() + files.iterator().next());
        } catch (BadObject e) {
            throw runAgain(e.getMessage() + ", though it had been copied");
        }
    }

    private void verify(RestorePoint backup) throws IOException {
        verifyShards(backup);
        List<BadObject> faults = faultsOfHistory(backup);
        if (!faults.isEmpty()) throw faults.getFirst();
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

    static String nameAt(long timeMicros) {
        return RestorePoint.backupName(NAME.format(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)));
    }
}
