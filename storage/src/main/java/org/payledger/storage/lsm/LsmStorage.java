package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;

/** The memory and the threads that a node's stores share. */
public final class LsmStorage implements Storage {
    final Workers workers = Workers.start();
    final ChunkPool chunks;
    final AtomicInteger openStores = new AtomicInteger();
    private final long memoryBytes;

    public LsmStorage(long memoryBytes) {
        if (memoryBytes <= 0) throw new IllegalArgumentException("a memory budget of " + memoryBytes + " bytes");
        this.memoryBytes = memoryBytes;
        chunks = new ChunkPool(memoryBytes / 4);
    }

    /** A quarter of a store's share. Frozen memtables may take two more, and those kept as caches the last. */
    long maxActiveBytes() {
        return memoryBytes / 4 / Math.max(1, openStores.get());
    }

    @Override
    public DurableStore open(Path directory) {
        return open(directory, () -> {});
    }

    LsmStore open(Path directory, Runnable afterChange) {
        try {
            return new LsmStore(this, directory, afterChange);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        workers.close();
    }
}
