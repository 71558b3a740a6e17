package org.payledger.consensus.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Damaged;
import org.payledger.consensus.log.Entry;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Position;
import org.payledger.ledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;

/** The checkpoints of one replica: the latest, and older ones for as long as they are pinned. */
public final class Checkpoints {
    static final String FILES = "files";
    private static final String MANIFEST = "manifest";
    private static final String DRAFT = "draft";
    private static final long BETWEEN_REQUESTS_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHECKING_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final SealedFile FORMAT = new SealedFile(0x504c4350, 1);
    private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

    /** Keeps a checkpoint from being deleted. */
    public final class Pin implements AutoCloseable {
        private final Manifest manifest;

        private Pin(Manifest manifest) {
            this.manifest = manifest;
        }

        public Manifest manifest() {
            return manifest;
        }

        /** The directory of the state machine's files. */
        public Path files() {
            return directoryOf(manifest.index()).resolve(FILES);
        }

        /** Reads a range of one of the files. */
        public byte[] read(int file, long offset, int length) throws IOException {
            Path path = files().resolve(manifest.files().get(file).name());
            ByteBuffer bytes = ByteBuffer.allocate(length);
            try (FileChannel channel = FileChannel.open(path)) {
                while (bytes.hasRemaining()) {
                    if (channel.read(bytes, offset + bytes.position()) < 0) throw new Damaged(path, "it is too short");
                }
            }
            return bytes.array();
        }

        /** Reads one of the files to check it. */
        public void verify(StoredFile file) throws IOException {
            if (!file.isSoundIn(files())) throw new Damaged(files().resolve(file.name()), "it fails its checksum");
        }

        @Override
        public void close() {
            synchronized (Checkpoints.this) {
                pins.remove(this);
            }
        }
    }

    private final Path directory;
    private final List<Pin> pins = new ArrayList<>();
    private final List<Long> superseded = new ArrayList<>();
    private volatile Manifest latest = Manifest.NONE;
    private long copiedAtNanos = System.nanoTime() - CHECKING_NANOS;

    /**
     * Finds the latest checkpoint, and checks that its files are there.
     *
     * @throws Damaged if they are not
     */
    public Checkpoints(Path directory) throws IOException {
        this.directory = directory;
        Disk.createDirectories(directory);
        for (Path found : Disk.list(directory)) {
            String name = found.getFileName().toString();
            if (name.matches("\\d{1,18}")) superseded.add(Long.parseLong(name));
        }
        if (superseded.isEmpty()) return;
        superseded.sort(null);
        Path newest = directoryOf(superseded.removeLast());
        try {
            latest = CODEC.decode(FORMAT.read(newest.resolve(MANIFEST)));
        } catch (DamagedStore _) {
            throw new Damaged(newest.resolve(MANIFEST), "it is missing or fails its checksum");
        }
        for (StoredFile file : latest.files()) {
            if (!file.hasSizeIn(newest.resolve(FILES))) {
                throw new Damaged(newest.resolve(FILES).resolve(file.name()), "it is missing or has the wrong size");
            }
        }
    }

    /** The directories of files under a directory of checkpoints, whatever state they are in. */
    public static List<Path> filesUnder(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) return List.of();
        return Disk.list(directory).stream().map(checkpoint -> checkpoint.resolve(FILES)).toList();
    }

    public Manifest latest() {
        return latest;
    }

    /** Where a replica's history ends, in the latest checkpoint or in its log. */
    public Position lastWith(Log log) {
        Position logged = log.last();
        Position saved = latest.last();
        return logged.index() > saved.index() && saved.isBehind(logged) ? logged : saved;
    }

    /** The members as of an index that is not below the latest checkpoint. */
    public Configuration configurationWith(Log log, long index) {
        Entry.Members logged = log.membersAt(index);
        Manifest saved = latest;
        return logged != null && logged.index() > saved.index() ? logged.configuration() : saved.configuration();
    }

    /** Pins the latest checkpoint, if there is one. */
    public synchronized @Nullable Pin pin() {
        return pin(latest.index());
    }

    /** Pins a checkpoint that is the latest or is pinned already. */
    public synchronized @Nullable Pin pin(long index) {
        Manifest manifest = Stream.concat(Stream.of(latest), pins.stream().map(Pin::manifest))
                .filter(held -> held.index() == index && index > 0).findFirst().orElse(null);
        if (manifest == null) return null;
        pins.add(new Pin(manifest));
        return pins.getLast();
    }

    /** Pins a checkpoint for one request of a peer that is copying it. */
    public synchronized @Nullable Pin pinForPeer(long index) {
        Pin pin = pin(index);
        if (pin != null) copiedAtNanos = System.nanoTime();
        return pin;
    }

    /** Whether a peer has asked for a file just now, or is still being offered one and may be checking its own. */
    public synchronized boolean isBeingCopied() {
        return System.nanoTime() - copiedAtNanos < (pins.isEmpty() ? BETWEEN_REQUESTS_NANOS : CHECKING_NANOS);
    }

    /** Reads every file of the latest checkpoint to check it. */
    public void verify() throws IOException {
        try (Pin pin = pin()) {
            if (pin == null) return;
            for (StoredFile file : pin.manifest().files())
                pin.verify(file);
        }
    }

    /** Returns an empty directory for the state machine to fill. */
    public Path beginDraft() throws IOException {
        Disk.deleteTree(directory.resolve(DRAFT));
        return Files.createDirectories(directory.resolve(DRAFT).resolve(FILES));
    }

    /** Makes the filled directory the latest checkpoint. Only the files that the one before lacks are read. */
    public void commitDraft(Position last, Configuration configuration) throws IOException {
        Path root = directory.resolve(DRAFT).resolve(FILES);
        List<StoredFile> files = new ArrayList<>();
        try (Pin before = pin(); Stream<Path> paths = Files.walk(root)) {
            Map<String, StoredFile> known = new HashMap<>();
            if (before != null) before.manifest().files().forEach(file -> known.put(file.name(), file));
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                String name = root.relativize(path).toString().replace(path.getFileSystem().getSeparator(), "/");
                StoredFile old = known.get(name);
                boolean same = before != null && old != null && old.hasSizeIn(root)
                        && Files.isSameFile(path, before.files().resolve(name));
                files.add(same && old != null ? old : StoredFile.of(root, name));
            }
        }
        commit(directory.resolve(DRAFT), new Manifest(last, configuration, files));
    }

    /** Moves a directory of synced files in as the latest checkpoint, unless a later one is there. */
    void commit(Path staged, Manifest manifest) throws IOException {
        if (manifest.index() <= latest.index()) return;
        try (Stream<Path> paths = Files.walk(staged.resolve(FILES))) {
            for (Path folder : paths.filter(Files::isDirectory).toList())
                Disk.sync(folder);
        }
        FORMAT.write(staged.resolve(MANIFEST), CODEC.encode(manifest));
        Files.move(staged, directoryOf(manifest.index()), StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(directory);
        synchronized (this) {
            boolean newer = manifest.index() > latest.index();
            superseded.add(newer ? latest.index() : manifest.index());
            if (newer) latest = manifest;
        }
    }

    /** Deletes the older checkpoints that are not pinned. */
    public void sweep() throws IOException {
        List<Long> unwanted;
        synchronized (this) {
            unwanted = superseded.stream()
                    .filter(index -> pins.stream().noneMatch(pin -> pin.manifest().index() == index)).toList();
            superseded.removeAll(unwanted);
        }
        for (long index : unwanted)
            Disk.deleteTree(directoryOf(index));
    }

    Path directory() {
        return directory;
    }

    private Path directoryOf(long index) {
        return directory.resolve(Long.toString(index));
    }
}
