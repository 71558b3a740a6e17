package org.payledger.consensus.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.payledger.consensus.log.Damaged;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.files.UnreadableFile;

/** The directory of one replica's checkpoints. Every method but {@link #filesOf} blocks. */
public record Checkpoints(Path directory) {
    /** Reads the manifest of an earlier release. */
    @FunctionalInterface
    public interface Format {
        Manifest read(Path file) throws IOException;
    }

    static final String FILES = "files";
    private static final String MANIFEST = "manifest";
    private static final String DRAFT = "draft";
    private static final String OLD = "old";
    private static final String NEW = "new";
    private static final long SMALL_FILE_BYTES = 1 << 20;
    private static final SealedFile FORMAT = new SealedFile(0x504c4350, 2);

    /**
     * Finds the latest checkpoint, and checks that its files are there.
     *
     * @throws Damaged if they are not
     */
    public Manifest latest(Format earlier) throws IOException {
        if (Files.notExists(directory) && Files.exists(swap().resolve(OLD)) && Files.exists(swap().resolve(NEW)))
            commitReplacement();
        List<Long> indexes = indexes();
        if (indexes.isEmpty()) return Manifest.NONE;
        // A process that was killed may have left the rename in the page cache.
        Disk.sync(directory);
        return open(indexes.getLast(), earlier);
    }

    /**
     * Reads a checkpoint's manifest again, and checks its small files. The large ones are links to the state machine's
     * own, which are not worth reading twice.
     *
     * @throws Damaged if a start would
     */
    public void check(Manifest manifest, Format earlier) throws IOException {
        if (manifest.equals(Manifest.NONE)) return;
        verify(manifest, open(manifest.index(), earlier).files().stream()
                .filter(file -> file.bytes() <= SMALL_FILE_BYTES).toList());
    }

    private Manifest open(long index, Format earlier) throws IOException {
        Path file = directoryOf(index).resolve(MANIFEST);
        Manifest manifest;
        try {
            manifest = read(file, earlier);
        } catch (DamagedStore _) {
            throw new Damaged(file, "it is missing or fails its checksum");
        }
        if (manifest.index() != index) throw new Damaged(file, "it describes " + manifest.last());
        for (StoredFile stored : manifest.files()) {
            if (!stored.hasSizeIn(filesOf(manifest))) {
                throw new Damaged(filesOf(manifest).resolve(stored.name()), "it is missing or has the wrong size");
            }
        }
        return manifest;
    }

    /** The directory of the state machine's files. */
    public Path filesOf(Manifest manifest) {
        return directoryOf(manifest.index()).resolve(FILES);
    }

    /** Reads a range of one of a checkpoint's files. */
    public byte[] read(Manifest manifest, StoredFile file, long offset, int length) throws IOException {
        Path path = filesOf(manifest).resolve(file.name());
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try (FileChannel channel = FileChannel.open(path)) {
            while (bytes.hasRemaining()) {
                if (UnreadableFile.read(channel, path, bytes, offset + bytes.position()) < 0) {
                    throw new Damaged(path, "it is too short");
                }
            }
        } catch (NoSuchFileException _) {
            throw new Damaged(path, "it is missing");
        }
        return bytes.array();
    }

    /** Reads some of a checkpoint's files to check them. */
    public void verify(Manifest manifest, List<StoredFile> files) throws IOException {
        for (StoredFile file : files) {
            if (!file.isSoundIn(filesOf(manifest))) {
                throw new Damaged(filesOf(manifest).resolve(file.name()), "it fails its checksum");
            }
        }
    }

    /**
     * Returns an empty directory for the state machine to fill. Each draft has a name of its own, since a state machine
     * that was stopped may still be filling an earlier one.
     */
    public Path beginDraft(long nonce) throws IOException {
        Path draft = directory.resolve(DRAFT + "-" + Long.toHexString(nonce)).resolve(FILES);
        Disk.createDirectories(directory);
        return Files.createDirectories(draft);
    }

    /**
     * Makes a filled draft the latest checkpoint. It reads only the files that neither the one before nor its own
     * {@link CheckedFiles} have.
     *
     * @param described the manifest, but for its files
     */
    public Manifest commitDraft(Path draft, Manifest described, Manifest before) throws IOException {
        Map<String, StoredFile> known = new HashMap<>();
        before.files().forEach(file -> known.put(file.name(), file));
        CheckedFiles checked = CheckedFiles.in(draft);
        List<StoredFile> files = new ArrayList<>();
        for (Path path : Disk.filesUnder(draft)) {
            String name = draft.relativize(path).toString().replace(path.getFileSystem().getSeparator(), "/");
            if (name.equals(CheckedFiles.NAME)) continue;
            OptionalLong checksum = checked.checksumOf(draft, name);
            if (checksum.isPresent()) {
                files.add(new StoredFile(name, Files.size(path), checksum.getAsLong()));
                continue;
            }
            StoredFile old = known.get(name);
            boolean same = old != null && old.hasSizeIn(draft) && old.hasSizeIn(filesOf(before))
                    && Files.isSameFile(path, filesOf(before).resolve(name));
            files.add(same && old != null ? old : StoredFile.of(draft, name));
        }
        var manifest = new Manifest(described.last(), described.members(), files, described.termStarts(),
                described.trails(), described.landmarks());
        commit(Objects.requireNonNull(draft.getParent()), manifest);
        return manifest;
    }

    /** Returns an empty set of checkpoints, which is to take the place of all these. */
    public Checkpoints beginReplacement() throws IOException {
        dropReplacement();
        return new Checkpoints(swap().resolve(NEW));
    }

    /** It takes two renames. After a crash between them, {@link #latest} makes the second. */
    public void commitReplacement() throws IOException {
        if (Files.exists(directory)) {
            Files.move(directory, swap().resolve(OLD), StandardCopyOption.ATOMIC_MOVE);
            Disk.sync(swap());
        }
        Files.move(swap().resolve(NEW), directory, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(Objects.requireNonNull(directory.getParent()));
        dropReplacement();
    }

    /** Call it before these checkpoints are given up, or one that a crash has left could take their place. */
    public void dropReplacement() throws IOException {
        if (Files.notExists(swap())) return;
        Disk.deleteTree(swap());
        Disk.sync(Objects.requireNonNull(directory.getParent()));
    }

    private Path swap() {
        return directory.resolveSibling("swap");
    }

    /** Deletes every draft, and the checkpoints that are not listed. No draft may be in use. */
    public void sweep(Set<Long> kept) throws IOException {
        if (!Files.isDirectory(directory)) return;
        for (long index : indexes()) {
            if (!kept.contains(index)) Disk.deleteTree(directoryOf(index));
        }
        for (Path found : Disk.list(directory)) {
            if (found.getFileName().toString().startsWith(DRAFT)) Disk.deleteTree(found);
        }
    }

    /** The directories of files here, whatever state they are in. A draft's files may not be synced, and are left out. */
    List<Path> allFiles() throws IOException {
        if (!Files.isDirectory(directory)) return List.of();
        return Disk.list(directory).stream().filter(found -> !found.getFileName().toString().startsWith(DRAFT))
                .map(checkpoint -> checkpoint.resolve(FILES)).filter(Files::isDirectory)
                .toList();
    }

    /** Moves a directory of synced files in as a checkpoint. */
    void commit(Path staged, Manifest manifest) throws IOException {
        try (Stream<Path> paths = Files.walk(staged.resolve(FILES))) {
            for (Path folder : paths.filter(Files::isDirectory).sorted().toList())
                Disk.sync(folder);
        }
        FORMAT.write(staged.resolve(MANIFEST), manifest.encode());
        Files.move(staged, directoryOf(manifest.index()), StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(directory);
    }

    private static Manifest read(Path file, Format earlier) throws IOException {
        try {
            return Manifest.decode(FORMAT.read(file));
        } catch (UnknownFormat _) {
            return earlier.read(file);
        }
    }

    private List<Long> indexes() throws IOException {
        if (Files.notExists(directory)) return List.of();
        return Disk.list(directory).stream().map(found -> found.getFileName().toString())
                .filter(name -> name.matches("\\d{1,18}")).map(Long::valueOf).sorted().toList();
    }

    public Path directoryOf(long index) {
        return directory.resolve(Long.toString(index));
    }
}
