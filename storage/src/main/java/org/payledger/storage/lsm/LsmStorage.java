package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.payledger.runtime.Loop;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;

/** The memory that a node's stores share. */
public final class LsmStorage implements Storage {
    final ChunkPool chunks;
    final AtomicInteger openStores = new AtomicInteger();

    private final long memoryBytes;
    private final RandomGenerator random;

    public LsmStorage(long memoryBytes, RandomGenerator random) {
        if (memoryBytes <= 0) throw new IllegalArgumentException("a memory budget of " + memoryBytes + " bytes");
        this.memoryBytes = memoryBytes;
        this.random = random;
        chunks = new ChunkPool(memoryBytes / 4, random.nextLong() | 1);
    }

    synchronized UUID newName() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    /** A quarter of a store's share. Frozen memtables may take two more, and those kept as caches the last. */
    long maxActiveBytes() {
        return memoryBytes / 4 / Math.max(1, openStores.get());
    }

    @Override
    public DurableStore open(Path directory, Loop loop) {
        return open(directory, Workers.of(loop));
    }

    @Override
    public DurableStore open(Path directory) {
        return open(directory, Workers.INLINE);
    }

    private LsmStore open(Path directory, Workers workers) {
        try {
            return new LsmStore(this, directory, workers);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
