package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link SummaryFile}s in a store's directory. Each can be made again, so one that cannot be used is deleted. Thread-safe. */
final class SummaryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SummaryFiles.class);

    private final Path home;
    private final LsmStorage storage;
    private boolean closed;

    SummaryFiles(Path home, LsmStorage storage) {
        this.home = home;
        this.storage = storage;
    }

    Path newPath(Shape shape) {
        return home.resolve(shape.name().toLowerCase(Locale.ROOT) + "-" + storage.newName() + SummaryFile.SUFFIX);
    }

    /** Links in those of a checkpoint that it lacks. Their pages are checked when they are read. */
    void adopt(Path checkpoint) throws IOException {
        for (Path source : in(checkpoint)) {
            Path own = home.resolve(source.getFileName().toString());
            if (Files.notExists(own)) Files.createLink(own, source);
        }
    }

    /** Links the sound ones into a checkpoint. */
    static void publish(List<SummaryFile> files, Path checkpoint) throws IOException {
        for (SummaryFile summary : files) {
            Path path = summary.file.path;
            try {
                if (!summary.isCondemned()) Files.createLink(checkpoint.resolve(path.getFileName().toString()), path);
            } catch (NoSuchFileException _) {
                summary.condemn(summary.file.damaged("the file is missing"));
            }
        }
    }

    /** Opens every one, while none is being written. The caller releases them. */
    List<SummaryFile> openAll() throws IOException {
        List<SummaryFile> files = new ArrayList<>();
        for (Path path : in(home)) {
            try {
                // Its writer may have been killed just before it synced it, and the next checkpoint will count on it.
                Disk.sync(path);
                files.add(open(path));
            } catch (IOException e) {
                delete(path);
                LOG.info("Passing over {}: {}", path, e.getMessage());
            }
        }
        return files;
    }

    /** The caller releases it. */
    SummaryFile open(Path path) throws IOException {
        try {
            return new SummaryFile(path, storage.indexes, this::discard);
        } catch (IOException | UncheckedIOException | DamagedStore e) {
            delete(path);
            throw new IOException("it is unfinished or unreadable: " + e.getMessage());
        }
    }

    private static List<Path> in(Path directory) throws IOException {
        return Disk.list(directory).stream().filter(file -> file.toString().endsWith(SummaryFile.SUFFIX)).toList();
    }

    private void discard(SummaryFile summary) {
        storage.indexes.remove(summary.firstPrints);
        try {
            summary.file.closeIdle();
        } catch (IOException e) {
            LOG.warn("Could not close {}: {}", summary.file.path, e.toString());
        }
        if (summary.isReplaced()) delete(summary.file.path);
    }

    private synchronized void delete(Path path) {
        try {
            if (!closed) Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Could not remove {}; the next start will: {}", path, e.toString());
        }
    }

    /** See {@link StoreDirectory#close}. */
    synchronized void close() {
        closed = true;
    }
}
