package org.payledger.storage.lsm.run;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.UnreadableFile;

/**
 * Reads a file from any thread. It uses no mapping, whose page faults would hold up the collector's safepoints. Readers
 * that collide open a channel of their own, since one that is interrupted would close a shared channel for all.
 */
public final class RunFile {
    /** The disk has failed a read. */
    public static final class Failure extends UncheckedIOException {
        private final transient RunFile file;
        private final long offset;

        private Failure(RunFile file, long offset, IOException cause) {
            super(cause);
            this.file = file;
            this.offset = offset;
        }

        /** Has the next read of that place fail in the same way, without waiting for the disk. */
        public void repeatOnce() {
            file.repeated.set(this);
        }
    }

    public final Path path;
    private final boolean staysOpen;
    private final Runnable whenMissing;
    private final AtomicReference<@Nullable FileChannel> idle = new AtomicReference<>();
    private final AtomicReference<@Nullable Failure> repeated = new AtomicReference<>();
    private @Nullable CacheComparison comparison;

    /** @param staysOpen false for the files that pile up with history, which must not each hold a descriptor */
    public RunFile(Path path, boolean staysOpen, Runnable whenMissing) {
        this.staysOpen = staysOpen;
        this.whenMissing = whenMissing;
        this.path = path;
    }

    /** Has it show the comparison all that it reads from now on. Only one thread may use it then. */
    public void compareWith(CacheComparison medium) {
        comparison = medium;
    }

    public DamagedStore damaged(String problem) {
        return new DamagedStore(path, problem);
    }

    public void requireSize(long bytes) throws IOException {
        if (Files.notExists(path)) throw damaged("the file is missing");
        if (Files.size(path) != bytes) throw damaged("it has " + Files.size(path) + " bytes, not " + bytes);
    }

    public void read(long offset, ByteBuffer into) {
        Failure known = repeated.get();
        if (known != null && known.offset == offset && repeated.compareAndSet(known, null)) throw known;
        int length = into.remaining();
        try {
            FileChannel handle = idle.getAndSet(null);
            if (handle == null) handle = FileChannel.open(path);
            try {
                readFully(handle, offset, into);
                if (comparison != null) comparison.compare(offset, into.slice(0, length));
            } finally {
                if (!staysOpen || !handle.isOpen() || !idle.compareAndSet(null, handle)) handle.close();
            }
        } catch (EOFException _) {
            throw damaged("the file is cut short");
        } catch (NoSuchFileException _) {
            whenMissing.run();
            throw damaged("the file is missing");
        } catch (IOException e) {
            throw new Failure(this, offset,
                    e instanceof UnreadableFile ? e : new UnreadableFile(path, offset, length, e));
        }
    }

    /** The buffer's position must be 0. */
    private void readFully(FileChannel file, long offset, ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            if (UnreadableFile.read(file, path, into, offset + into.position()) < 0) throw new EOFException();
        }
    }

    /** Closes the handle that is kept between reads. A later read opens the path again. */
    public void closeIdle() throws IOException {
        FileChannel handle = idle.getAndSet(null);
        if (handle != null) handle.close();
    }
}
