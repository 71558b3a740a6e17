package org.payledger.storage.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.StoreUsage;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** The store's directory holds its last checkpoint, and RocksDB works on a copy of that. Rows never expire. */
final class RocksStore implements DurableStore {
    private static final int ROW_OVERHEAD_BYTES = 32;

    private final RocksStorage storage;
    private final Path home;
    private final Path manifest;
    private final ReadOptions reads = new ReadOptions();
    private final WriteOptions writes = new WriteOptions().setDisableWAL(true);
    private final ExecutorService background = Executors
            .newSingleThreadExecutor(Thread.ofPlatform().name("store-checkpoint").daemon().factory());
    private Database database;
    private long lastPosition;
    private long bufferedBytes;
    private CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
    private volatile long checkpointIndex;
    private volatile boolean congested;
    private volatile StoreUsage usage = new StoreUsage(0, 0, 0);

    RocksStore(RocksStorage storage, Path home) throws IOException {
        this.storage = storage;
        this.home = home;
        manifest = home.resolve("manifest");
        Disk.createDirectories(home);
        if (Disk.list(home).stream().allMatch(file -> file.toString().endsWith(".draft"))) {
            new FileList(0, List.of()).write(manifest);
        }
        FileList files = FileList.read(manifest);
        for (Path entry : Disk.list(home)) {
            if (Files.isDirectory(entry)) Disk.deleteTree(entry);
        }
        database = new Database(storage, home, files);
        lastPosition = database.lastPosition();
        checkpointIndex = files.logIndex();
        measure();
        storage.openStores.incrementAndGet();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return database.get(reads, database.family(table), key);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        database.scan(reads, table, from, visitor);
    }

    @Override
    public long lastPosition() {
        return lastPosition;
    }

    @Override
    public byte[] read(long position) {
        return database.read(reads, position, lastPosition);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        write(database.family(table), key, value);
    }

    @Override
    public void delete(Table table, byte[] key) {
        try {
            database.db.delete(database.family(table), writes, key);
        } catch (RocksDBException e) {
            throw database.failure(e);
        }
    }

    @Override
    public long append(byte[] record) {
        write(database.journal(), Database.journalKey(lastPosition + 1), record);
        return ++lastPosition;
    }

    private void write(ColumnFamilyHandle family, byte[] key, byte[] value) {
        try {
            database.db.put(family, writes, key, value);
        } catch (RocksDBException e) {
            throw database.failure(e);
        }
        bufferedBytes += key.length + value.length + ROW_OVERHEAD_BYTES;
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros) {
        long limit = storage.bufferBytesPerStore();
        if (bufferedBytes < limit) return;
        if (flush.isDone() || bufferedBytes > 3 * limit) flushThen(() -> {});
        else if (bufferedBytes > 2 * limit) congested = true;
    }

    @Override
    public CompletableFuture<Void> checkpoint(long logIndex, Path directory) {
        return flushThen(() -> {
            FileList files = database.capture(logIndex, home);
            files.publish(home, directory);
            commit(files);
        });
    }

    @Override
    public CompletableFuture<Void> export(Path directory) {
        return flushThen(() -> database.capture(0, home).publish(home, directory));
    }

    private interface Step {
        void run() throws IOException, RocksDBException;
    }

    private CompletableFuture<Void> flushThen(Step step) {
        awaitBackground();
        database.startFlush();
        bufferedBytes = 0;
        flush = CompletableFuture.runAsync(() -> {
            try {
                database.awaitFlush();
                step.run();
                measure();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (RocksDBException e) {
                throw database.failure(e);
            } finally {
                congested = false;
            }
        }, background);
        return flush.copy();
    }

    private void awaitBackground() {
        flush.exceptionally(_ -> null).join();
    }

    private void commit(FileList files) throws IOException {
        files.write(manifest);
        checkpointIndex = files.logIndex();
        Set<String> kept = new HashSet<>(files.names());
        for (Path entry : Disk.list(home)) {
            String name = entry.getFileName().toString();
            if (name.contains("_") && !kept.contains(name)) Files.delete(entry);
        }
    }

    private void measure() {
        usage = new StoreUsage(database.total("live-sst-files-size"), database.total("estimate-table-readers-mem"),
                database.total("size-all-mem-tables"));
    }

    @Override
    public void restore(Path directory) {
        awaitBackground();
        try {
            FileList files = FileList.ofCheckpoint(directory);
            files.link(directory, home);
            Database restored = new Database(storage, home, files);
            try {
                restored.db.verifyChecksum();
            } catch (RocksDBException e) {
                restored.release();
                commit(FileList.read(manifest));
                throw restored.failure(e);
            }
            commit(files);
            database.release();
            database = restored;
            lastPosition = restored.lastPosition();
            bufferedBytes = 0;
            measure();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public StoreView view() {
        return new RocksView(database, lastPosition);
    }

    @Override
    public long checkpointIndex() {
        return checkpointIndex;
    }

    @Override
    public boolean congested() {
        return congested;
    }

    @Override
    public StoreUsage usage() {
        return usage;
    }

    @Override
    public void close() {
        if (background.isShutdown()) return;
        background.close();
        database.release();
        reads.close();
        writes.close();
        storage.openStores.decrementAndGet();
    }
}
