package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of the store's files, which several checkpoints share. A file's name fixes its contents. */
public record SharedFiles(ObjectStore store, String folder) {
    private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);

    /** The files of the backups that were copied from the nodes. It is named so that no folder of the user's is pruned. */
    public static SharedFiles ofBackups(ObjectStore store) {
        return new SharedFiles(store, "payledger-files/");
    }

    /** Each file's size, by name, but for those in cold storage. */
    public Map<String, Long> sizes() throws IOException {
        return store.sizes(folder);
    }

    /** Throws unless the {@link #sizes} have each of a checkpoint's files, or it has been thawed. */
    void requireListed(Checkpoint checkpoint, Map<String, Long> sizes) throws IOException {
        for (Checkpoint.File file : checkpoint.files()) {
            Long size = sizes.get(file.name());
            if (size == null) store.read(folder + file.name(), 1);
            else if (size != file.bytes()) throw damaged(file.name());
        }
    }

    /** Copies a manifest to a file, and reads it. */
    public CheckpointFiles manifest(String name, Path copy) throws IOException {
        store.download(folder + name, copy);
        try {
            return new CheckpointFiles(copy);
        } catch (DamagedStore _) {
            throw damaged(name);
        }
    }

    /** Copies one of a checkpoint's files, and checks all of it. */
    public void fetch(CheckpointFiles checkpoint, String name, Path copy) throws IOException {
        store.download(folder + name, copy);
        verify(checkpoint, name, copy);
    }

    /** Checks a copy of one of a checkpoint's files, and blames the object. */
    public void verify(CheckpointFiles checkpoint, String name, Path copy) throws IOException {
        if (Files.notExists(copy)) throw BadObject.missing(store, folder + name);
        try {
            checkpoint.verify(name, copy);
        } catch (DamagedStore _) {
            throw damaged(name);
        }
    }

    /** Copies a checkpoint into a directory, durably, with several files at once if it has threads. */
    void fetchAll(String manifest, Path directory, Executor threads, LongConsumer copied) throws IOException {
        CheckpointFiles checkpoint = manifest(manifest, directory.resolve(manifest));
        List<String> names = checkpoint.names();

        var hasFailed = new AtomicBoolean();
        AllAtOnce.runToTheEnd(IntStream.range(0, names.size()).boxed().toList(), threads, number -> {
            if (hasFailed.get()) return false;
            String name = names.get(number);
            try {

                fetch(checkpoint, name, directory.resolve(name));
                copied.accept(checkpoint.bytesOf(name));
                return true;
            } catch (IOException e) {
                hasFailed.set(true);
                throw e;
            }
        });
        Disk.syncTree(directory);
    }

    /** Makes a directory that only this method writes hold a checkpoint, durably. It fetches only the files that are not there. */
    public void update(Path directory, String manifest) throws IOException {
        Disk.createDirectories(directory);
        CheckpointFiles checkpoint = manifest(manifest, directory.resolve(manifest));
        Set<String> wanted = new HashSet<>(checkpoint.names());
        for (Path file : Disk.list(directory)) {
            if (!wanted.remove(file.getFileName().toString()) && !file.endsWith(manifest)) Files.delete(file);
        }
        Path draft = directory.resolve("draft");
        for (String name : wanted) {
            fetch(checkpoint, name, draft);
            Disk.sync(draft);
            Files.move(draft, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        }
        Disk.sync(directory.resolve(manifest));
        Disk.sync(directory);
    }

    /** Adds those of a checkpoint's files that it lacks, each after a check, and then the manifest, whose name it returns. */
    public String addAll(Path directory) throws IOException {
        Path manifest = Disk.list(directory).stream().filter(file -> CheckpointFiles.isManifest(file.toString()))
                .findAny()
                .orElseThrow(() -> new DamagedStore(directory, "the checkpoint has no manifest"));
        var checkpoint = new CheckpointFiles(manifest);
        Map<String, Long> held = sizes();
        for (String name : checkpoint.names()) {
            if (held.getOrDefault(name, -1L) == checkpoint.bytesOf(name)) continue;
            checkpoint.verify(name, directory.resolve(name));
            add(directory.resolve(name));
        }
        add(manifest);
        return manifest.getFileName().toString();
    }

    /**
     * Reads back a checkpoint that {@link #addAll} has added, and adds again whatever is damaged or missing.
     *
     * @param scratch a file that it may write and delete
     */
    public void repair(Path directory, String manifest, Path scratch) throws IOException {
        var checkpoint = new CheckpointFiles(directory.resolve(manifest));
        for (String name : checkpoint.names()) {
            if (isSound(checkpoint, name, scratch)) continue;
            checkpoint.verify(name, directory.resolve(name));
            add(directory.resolve(name));
        }
        add(directory.resolve(manifest));
    }

    /** Reads one of a checkpoint's files back, through a file that it may write and delete. The caller replaces a bad one. */
    boolean isSound(CheckpointFiles checkpoint, String name, Path scratch) throws IOException {
        try {
            fetch(checkpoint, name, scratch);
            return true;
        } catch (BadObject e) {
            LOG.error("{}. It will be uploaded again", e.getMessage());
            return false;
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    /** Adds a file under its own name. */
    void add(Path file) throws IOException {
        store.upload(folder + file.getFileName(), file);
    }

    BadObject damaged(String name) {
        return BadObject.damaged(store, folder + name, "it fails its checksum, or has the wrong size");
    }
}
