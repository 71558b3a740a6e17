package org.payledger.storage.lsm;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The memory that a node's stores share. */
public final class LsmStorage implements Storage {
    private static final Logger LOG = LoggerFactory.getLogger(LsmStorage.class);

    final ChunkPool chunks;
    final AtomicInteger openStores = new AtomicInteger();

    private final long memoryBytes;
    private final long maxIndexBytes;
    private final RandomGenerator random;
    private volatile long indexBytes;

    public LsmStorage(long memoryBytes, RandomGenerator random) {
        this(memoryBytes, spareMemoryBytes(), random);
    }

    LsmStorage(long memoryBytes, long maxIndexBytes, RandomGenerator random) {
        if (memoryBytes <= 0) throw new IllegalArgumentException("a memory budget of " + memoryBytes + " bytes");
        this.memoryBytes = memoryBytes;
        this.maxIndexBytes = maxIndexBytes;
        this.random = random;
        chunks = new ChunkPool(memoryBytes / 4, random.nextLong() | 1);
    }

    /** Two thirds of what the heap leaves of the machine or container. The rest is for the JVM and the page cache. */
    private static long spareMemoryBytes() {
        long total = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(total / 8, (total - Runtime.getRuntime().maxMemory()) / 3 * 2);
    }

    /** Counts the filters and indexes of runs as they are opened and closed. */
    synchronized void addIndexBytes(long change) {
        boolean before = indexesAreFull();
        indexBytes += change;
        if (indexesAreFull() && !before) {
            LOG.error("Filters and indexes have filled their {} MB, so the shards that this node leads refuse new "
                    + "requests. Add nodes or memory.", maxIndexBytes >> 20);
        }
    }

    boolean indexesAreFull() {
        return indexBytes > maxIndexBytes;
    }

    synchronized UUID newName() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    /** A quarter of a store's share. Frozen memtables may take two more, and those kept as caches the last. */
    long maxActiveBytes() {
        return memoryBytes / 4 / Math.max(1, openStores.get());
    }

    long maxCacheBytes(Shape shape) {
        return maxActiveBytes() / (shape.name().equals(Table.ACCOUNTS.name()) || shape.use() == Shape.Use.LOG ? 1 : 4);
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
