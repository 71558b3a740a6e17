package org.payledger.storage.lsm;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;

/**
 * Reads a file from any thread. It uses no mapping, whose page faults would hold up the collector's safepoints. Readers
 * that collide open a channel of their own, since one that is interrupted would close a shared channel for all.
 */
final class RunFile {
    /** The disk failed a read. */
    static final class Unreadable extends UncheckedIOException {
        Unreadable(Path path, IOException cause) {
            super("cannot read " + path, cause);
        }
    }

    private final Path path;
    private final boolean staysOpen;
    private final Runnable whenMissing;
    private final AtomicReference<@Nullable FileChannel> idle = new AtomicReference<>();

    /** @param staysOpen false for the files that pile up with history, which must not each hold a descriptor */
    RunFile(Path path, boolean staysOpen, Runnable whenMissing) {
        this.staysOpen = staysOpen;
        this.whenMissing = whenMissing;
        this.path = path;
    }

    DamagedStore damaged(String problem) {
        return new DamagedStore(path, problem);
    }

    void read(long offset, ByteBuffer into) {
        try {
            FileChannel handle = idle.getAndSet(null);
            if (handle == null) handle = FileChannel.open(path);
            try {
                readFully(handle, offset, into);
            } finally {
                if (!staysOpen || !handle.isOpen() || !idle.compareAndSet(null, handle)) handle.close();
            }
        } catch (EOFException _) {
            throw damaged("the file is cut short");
        } catch (NoSuchFileException _) {
            whenMissing.run();
            throw damaged("the file is missing");
        } catch (IOException e) {
            throw new Unreadable(path, e);
        }
    }

    /** The buffer's position must be 0. */
    static void readFully(FileChannel file, long offset, ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            if (file.read(into, offset + into.position()) < 0) throw new EOFException();
        }
    }

    /** Closes the handle that is kept between reads. A later read opens the path again. */
    void closeIdle() throws IOException {
        FileChannel handle = idle.getAndSet(null);
        if (handle != null) handle.close();
    }
}
