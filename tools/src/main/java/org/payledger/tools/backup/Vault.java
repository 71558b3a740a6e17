package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
import org.payledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LockFile;

/** A directory with a small file for each backup, which is written last, and the files that they share. */
record Vault(Path root) {
    /** Ends the name of a shared file until it has been checked. */
    static final String DRAFT = ".draft";

    private static final String SUFFIX = ".backup";
    private static final long UNKNOWN_TIME = Long.MAX_VALUE;
    private static final SealedFile FORMAT = new SealedFile(0x504c424b, 1);
    private static final Codec<Backup> CODEC = Codec.of(Backup.class);
    private static final DateTimeFormatter NAME = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSSSS'Z'")
            .withZone(ZoneOffset.UTC);

    /** Creates the vault if need be, and keeps other writers out until the result is closed. */
    FileChannel lock() throws IOException {
        if (Files.notExists(root)) {
            Disk.createDirectories(root);
            Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
        }
        if (!Files.isDirectory(root)) throw new CommandFailure(root + " is not a directory");
        Disk.createDirectories(files());
        FileChannel channel = LockFile.tryLock(root.resolve("lock"));
        if (channel == null) throw new CommandFailure("another backup is writing to " + root);
        return channel;
    }

    /** Named so that no directory of the user's is mistaken for it, and pruned. */
    Path files() {
        return root.resolve("payledger-files");
    }

    /** The vault that has a backup's shared files. For a link, that may be at either end. */
    static Vault holding(Path file, Backup backup) throws IOException {
        Vault beside = new Vault(file.toAbsolutePath().resolveSibling("."));
        boolean here = backup.shards().stream().allMatch(part -> Files.exists(beside.files().resolve(part.manifest())));
        return here || !Files.isSymbolicLink(file) ? beside : new Vault(file.toRealPath().resolveSibling("."));
    }

    /**
     * Oldest first, whatever they are named. One that is damaged goes by its name, or by its target's if it is a link, and is last if that
     * is no time.
     */
    List<Path> backups() throws IOException {
        return listed().stream().map(Listed::file).toList();
    }

    /** @param own whether it has the name that it was given here, and so is no copy that someone wants kept */
    private record Listed(Path file, long timeMicros, boolean own) {}

    private List<Listed> listed() throws IOException {
        List<Listed> all = new ArrayList<>();
        for (Path file : Disk.list(root)) {
            if (!isBackup(file) || Files.isDirectory(file)) continue;
            long time = timeOf(file);
            all.add(new Listed(file, time, time != UNKNOWN_TIME && file.equals(fileAt(time))));
        }
        all.sort(Comparator.comparingLong(Listed::timeMicros));
        return all;
    }

    private static long timeOf(Path file) throws IOException {
        try {
            return read(file).timeMicros();
        } catch (DamagedStore | IOException _) {
            long time = timeInName(file);
            return time == UNKNOWN_TIME && Files.isSymbolicLink(file) ? timeInName(Files.readSymbolicLink(file)) : time;
        }
    }

    private static long timeInName(Path file) {
        if (!isBackup(file)) return UNKNOWN_TIME;
        String name = file.getFileName().toString();
        try {
            return ChronoUnit.MICROS.between(Instant.EPOCH,
                    NAME.parse(name.substring(0, name.length() - SUFFIX.length()), Instant::from));
        } catch (DateTimeParseException | ArithmeticException _) {
            return UNKNOWN_TIME;
        }
    }

    private Path fileAt(long timeMicros) {
        return root.resolve(NAME.format(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)) + SUFFIX);
    }

    /** A damaged backup must not prevent a sound one. */
    @Nullable
    Backup newestReadable(Consumer<String> warn) throws IOException {
        for (Path file : backups().reversed()) {
            try {
                return read(file);
            } catch (DamagedStore | IOException e) {
                warn.accept("An earlier backup cannot be restored: " + CommandFailure.describe(e));
            }
        }
        return null;
    }

    /** Reads every file of every backup, each once. */
    void verifyAll() throws IOException {
        Set<Path> sound = new HashSet<>();
        for (Path file : backups()) {
            try {
                Backup backup = read(file);
                Vault holder = holding(file, backup);
                for (Backup.Part part : backup.shards()) {
                    CheckpointFiles cut = holder.filesOf(part);
                    for (String name : cut.names()) {
                        Path shared = holder.files().resolve(name);
                        if (sound.add(shared)) cut.verify(name, shared);
                    }
                }
            } catch (DamagedStore e) {
                throw new CommandFailure(file + " cannot be restored: " + e.getMessage());
            }
        }
    }

    static boolean isBackup(Path file) {
        return file.toString().endsWith(SUFFIX);
    }

    static Backup read(Path file) throws IOException {
        return CODEC.decode(FORMAT.read(file));
    }

    CheckpointFiles filesOf(Backup.Part part) throws IOException {
        return new CheckpointFiles(files().resolve(part.manifest()));
    }

    /** Completes a backup whose files are all here and synced. */
    Path add(Backup backup) throws IOException {
        Path file = fileAt(backup.timeMicros());
        Disk.sync(files());
        FORMAT.write(file, CODEC.encode(backup));
        return file;
    }

    /** Deletes all but the newest backups and those that have been renamed or linked to, and then every file that no backup needs. */
    void prune(int keep, Consumer<String> warn) throws IOException {
        List<Listed> all = listed();
        List<Path> own = all.stream().filter(Listed::own).map(Listed::file).toList();
        Set<Path> linked = targetsOfLinks(own);
        List<Path> dropped = new ArrayList<>();
        for (Path file : own.subList(0, Math.max(0, own.size() - keep))) {
            if (!Files.exists(file) || !linked.contains(file.toRealPath())) dropped.add(file);
        }
        List<Path> kept = new ArrayList<>(all.stream().map(Listed::file).toList());
        kept.removeAll(Set.copyOf(dropped));
        Set<String> needed = new HashSet<>();
        boolean known = true;
        for (Path file : kept) {
            try {
                Backup backup = read(file);
                for (Backup.Part part : backup.shards()) {
                    needed.add(part.manifest());
                    needed.addAll(holding(file, backup).filesOf(part).names());
                }
            } catch (DamagedStore e) {
                warn.accept(file + " is damaged, so no shared file is deleted while it is kept: " + e.getMessage());
                known = false;
            }
        }
        for (Path file : dropped)
            Files.delete(file);
        Disk.sync(root);
        for (Path file : Disk.list(files())) {
            String name = file.getFileName().toString();
            boolean ours = CheckpointFiles.couldHave(name.replace(DRAFT, "")) && !Files.isDirectory(file);
            if (known && ours && !needed.contains(name)) Files.delete(file);
        }
    }

    /** A link that has a backup's own name only stands in for it. */
    private Set<Path> targetsOfLinks(List<Path> own) throws IOException {
        Set<Path> targets = new HashSet<>();
        for (Path entry : Disk.list(root)) {
            if (Files.isSymbolicLink(entry) && Files.exists(entry) && !own.contains(entry))
                targets.add(entry.toRealPath());
        }
        return targets;
    }
}
