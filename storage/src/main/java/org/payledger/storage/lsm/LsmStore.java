package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.StoreUsage;
import org.payledger.storage.StoreView;

/** A directory, and the {@link Forest} that now lives in it. */
final class LsmStore implements DurableStore {
    private final LsmStorage storage;
    private final Path home;
    private final StoreDirectory directory;
    private volatile Forest forest;
    private volatile long checkpointIndex;
    private boolean closed;

    LsmStore(LsmStorage storage, Path home, Runnable afterChange) throws IOException {
        this.storage = storage;
        this.home = home;
        directory = new StoreDirectory(home, afterChange);
        Manifest manifest = directory.recover();
        List<Run> runs = directory.openAll(manifest, home);
        storage.openStores.incrementAndGet();
        forest = new Forest(storage, home, directory, manifest, runs);
        checkpointIndex = manifest.logIndex();
        runs.forEach(Run::release);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return forest.reader.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        forest.reader.scan(table, from, visitor);
    }

    @Override
    public void prefetch(Table table, List<byte[]> keys) {
        forest.reader.prefetch(table, keys);
    }

    @Override
    public long lastPosition() {
        return forest.reader.lastPosition();
    }

    @Override
    public byte[] read(long position) {
        return forest.reader.read(position);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        forest.put(table.ordinal(), key, value, value.length);
    }

    @Override
    public void delete(Table table, byte[] key) {
        forest.put(table.ordinal(), key, Bytes.NONE, Row.DELETED);
    }

    @Override
    public long append(byte[] record) {
        return forest.append(record);
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        forest.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }

    @Override
    public long checkpointIndex() {
        return checkpointIndex;
    }

    @Override
    public CompletableFuture<Void> checkpoint(long logIndex, Path target) {
        return forest.capture(logIndex, manifest -> {
            directory.publish(manifest, target);
            directory.commit(manifest);
            checkpointIndex = logIndex;
        });
    }

    @Override
    public CompletableFuture<Void> export(Path target) {
        return forest.capture(0, manifest -> directory.publish(manifest, target));
    }

    @Override
    public void restore(Path source) {
        forest.reader.requireOpen();
        forest.drain();
        try {
            Manifest manifest = Manifest.ofCheckpoint(source);
            List<Run> runs = directory.openAll(manifest, source);
            try {
                directory.commit(manifest);
                Forest old = forest;
                forest = new Forest(storage, home, directory, manifest, runs);
                checkpointIndex = manifest.logIndex();
                old.close();
            } finally {
                runs.forEach(Run::release);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public StoreView view() {
        return forest.view();
    }

    @Override
    public FileCheck checkFiles() {
        return new DirectoryCheck(directory);
    }

    @Override
    public boolean congested() {
        return forest.congested();
    }

    @Override
    public StoreUsage usage() {
        return forest.usage();
    }

    /** Waits until no flush or merge is running or due. */
    void settle() {
        forest.drain();
        while (!forest.settled())
            LockSupport.parkNanos(1_000_000);
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        forest.drain();
        directory.close();
        forest.close();
        storage.openStores.decrementAndGet();
    }
}
