package org.payledger.storage.lsm;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;

/**
 * Reads a file from any thread. It uses no channel, which one interrupted reader would close for all, and no mapping,
 * whose page faults would hold up the collector's safepoints. Readers that collide open a handle of their own.
 */
final class RunFile {
    private final Path path;
    private final AtomicReference<@Nullable RandomAccessFile> idle = new AtomicReference<>();

    RunFile(Path path) {
        this.path = path;
    }

    DamagedStore damaged(String problem) {
        return new DamagedStore(path, problem);
    }

    void read(long offset, byte[] into, int length) {
        try {
            RandomAccessFile handle = idle.getAndSet(null);
            if (handle == null) handle = new RandomAccessFile(path.toFile(), "r");
            try {
                handle.seek(offset);
                handle.readFully(into, 0, length);
            } finally {
                if (!idle.compareAndSet(null, handle)) handle.close();
            }
        } catch (EOFException _) {
            throw damaged("the file is cut short");
        } catch (IOException e) {
            if (e instanceof FileNotFoundException && Files.notExists(path)) throw damaged("the file is missing");
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }

    /** Closes the handle that is kept between reads. A later read opens the path again. */
    void closeIdle() throws IOException {
        RandomAccessFile handle = idle.getAndSet(null);
        if (handle != null) handle.close();
    }
}
