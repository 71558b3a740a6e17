package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.storage.DurableStore;
import org.payledger.storage.MemoryLimits;
import org.payledger.storage.RemoteFiles;
import org.payledger.storage.Storage;
import org.payledger.storage.StorageWork;
import org.payledger.storage.lsm.memtable.ChunkPool;
import org.payledger.storage.lsm.memtable.KeySort;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.PageSums;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;

import org.payledger.storage.lsm.work.Workers;

/** The memory that a node's stores share. */
public final class LsmStorage implements Storage {
    /** However much else there is, the buffers keep one part in so many of their budget. */
    private static final int LEAST_BUFFER_SHARE = 8;
    private static final int RESIDENT_BYTES_PER_BUFFER_BYTE = 4;
    private static final int HISTORY_SHARE = 16;
    private static final int AWAITED_SHARE = 64;
    private static final long MAX_AWAITED_BYTES = 8 << 20;
    /** Resident tables leave one part in so many to the filters and indexes that new requests read. */
    private static final int LEAST_INDEX_SHARE = 4;
    /** About what a {@code Segment}'s records take in memory. */
    private static final long JOURNAL_CACHE_BYTES = 24 << 20;
    private static final int MIN_CACHED_PAGES = 64;
    private static final long MIN_BLOCK_CACHE_BYTES = 1 << 20;

    final ChunkPool chunks;
    final IndexMemory indexes;
    final KeySort.Pool sorters = new KeySort.Pool();
    final AtomicInteger openStores = new AtomicInteger();
    /** How many are under way in all the stores. */
    final AtomicInteger merges = new AtomicInteger();
    final AtomicLong flushedBytes = new AtomicLong();
    final AtomicLong mergedBytes = new AtomicLong();
    final AtomicLong stalls = new AtomicLong();
    /** See {@code Probe.Placing}. */
    final long secret;
    final RemoteFiles remote;

    private final long bufferBytes;
    /** For filters, indexes and resident tables. The buffers may use what those leave. */
    private final long maxLastingBytes;
    private final RandomGenerator random;
    private final AtomicLong residentBytes = new AtomicLong();

    public LsmStorage(long bufferBytes, long maxIndexBytes, RandomGenerator random) {
        this(bufferBytes, maxIndexBytes, random, RemoteFiles.NONE);
    }

    public LsmStorage(long bufferBytes, long maxIndexBytes, RandomGenerator random, RemoteFiles remote) {
        this(bufferBytes, maxIndexBytes, Math.max(MemoryLimits.storeBytes() - bufferBytes / LEAST_BUFFER_SHARE,
                MemoryLimits.storeBytes() / 2), random, remote);
    }

    LsmStorage(long bufferBytes, long maxIndexBytes, long maxLastingBytes, RandomGenerator random, RemoteFiles remote) {
        if (bufferBytes <= 0) throw new IllegalArgumentException("a memory budget of " + bufferBytes + " bytes");
        this.bufferBytes = bufferBytes;
        this.maxLastingBytes = maxLastingBytes;
        this.random = random;
        this.remote = remote;
        chunks = new ChunkPool(bufferBytes / LEAST_BUFFER_SHARE);
        long pageBytes = Math.min(Math.min(maxIndexBytes, maxLastingBytes) / 8, Runtime.getRuntime().maxMemory() / 32);
        indexes = new IndexMemory(() -> Math.min(maxIndexBytes, Math.max(0, maxLastingBytes - residentBytes.get())),
                Math.clamp(pageBytes / PageSums.PAGE_BYTES, MIN_CACHED_PAGES, Integer.MAX_VALUE));
        secret = random.nextLong() | 1;
    }

    synchronized UUID newName() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    void addResidentBytes(long change) {
        residentBytes.addAndGet(change);
    }

    /** Negative if resident tables must give way. */
    long spareResidentBytes() {
        long indexBytes = Math.min(indexes.busyBytes(), maxLastingBytes / LEAST_INDEX_SHARE);
        return Math.min(RESIDENT_BYTES_PER_BUFFER_BYTE * bufferBytes, maxLastingBytes - indexBytes)
                - residentBytes.get();
    }

    /** Rows that pile up are resident only while they are few. */
    long maxResidentBytes(Shape shape) {
        if (!shape.pilesUp()) return Long.MAX_VALUE;
        return Math.max(Residents.SMALL_TABLE_BYTES, bufferBytes / HISTORY_SHARE / Math.max(1, openStores.get()));
    }

    /** A store waits for a table of this size as it opens. With the usual budget, that takes a tenth of a second or two. */
    long maxAwaitedBytes() {
        return Math.clamp(bufferBytes / AWAITED_SHARE, Residents.SMALL_TABLE_BYTES, MAX_AWAITED_BYTES);
    }

    /** Some resident table is at least this large. */
    long largeResidentBytes() {
        return residentBytes.get() / Table.values().length / Math.max(1, openStores.get());
    }

    /** A fifth of a store's share. Its {@link Backlog} may take three more, and its caches the last. */
    long maxActiveBytes() {
        long spare = Math.max(0, maxLastingBytes - indexes.heldBytes() - residentBytes.get());
        return Math.min(bufferBytes, bufferBytes / LEAST_BUFFER_SHARE + spare) / 5 / Math.max(1, openStores.get());
    }

    /**
     * How much of a tree's flushed memtables stays for reads. Retries, look-ups and refunds are mostly about the latest
     * payments, so their records and rows share whatever is beyond one segment of the journal.
     */
    long maxCacheBytes(Shape shape) {
        long share = maxActiveBytes();
        long spare = Math.max(0, share - JOURNAL_CACHE_BYTES);
        return switch (shape.use()) {
            case LOG -> share - spare / 3 * 2;
            case REWRITTEN -> shape.name().equals(Table.ACCOUNTS.name()) ? share : share / 8;
            case RANDOM -> spare / 3;
            case TIMED, RECENT -> spare / 6;
            case RANGES, PERIODIC -> 0;
        };
    }

    /** This cache is on the heap. */
    long maxBlockCacheBytes() {
        return Math.max(MIN_BLOCK_CACHE_BYTES,
                Math.min(bufferBytes, Runtime.getRuntime().maxMemory() / 2) / 8 / Math.max(1, openStores.get()));
    }

    @Override
    public DurableStore open(Path directory, Loop loop) {
        return open(directory, Workers.of(loop), null);
    }

    @Override
    public DurableStore openAt(Path checkpoint, Path directory, Loop loop) {
        return open(directory, Workers.of(loop), checkpoint);
    }

    @Override
    public DurableStore open(Path directory) {
        return open(directory, Workers.INLINE, null);
    }

    @Override
    public DurableStore openWithWorkers(Path directory, Executor workers) {
        return open(directory, Workers.on(workers), null);
    }

    @Override
    public StorageWork work() {
        return new StorageWork(flushedBytes.get(), mergedBytes.get(), merges.get(), stalls.get());
    }

    @Override
    public void verify(Path checkpoint, String file) throws IOException {
        for (RunInfo run : Manifest.ofCheckpoint(checkpoint).runs()) {
            if (run.file().equals(file)) Run.verify(checkpoint.resolve(file), run);

        }
    }

    @Override
    public byte @Nullable [] readJournal(Path checkpoint, long position) throws IOException {
        try (var files = new CheckpointReader(checkpoint)) {
            return position < 1 || position > files.lastPosition() ? null : files.read(position);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private LsmStore open(Path directory, Workers workers, @Nullable Path checkpoint) {
        try {
            return new LsmStore(this, directory, workers, checkpoint);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
