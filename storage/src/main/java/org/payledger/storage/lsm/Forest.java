package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.StoreReader;
import org.payledger.storage.StoreUsage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's trees and active memtables, from an opening or a restore until the next. The shard's thread owns it. */
final class Forest {
    private static final Logger LOG = LoggerFactory.getLogger(Forest.class);
    private static final long MIN_BLOCK_CACHE_BYTES = 1 << 20;
    private static final long EXPIRY_INTERVAL_MICROS = 60_000_000;

    final LsmView reader;
    private final Path home;
    private final LsmStorage storage;
    private final Workers workers;
    private final Upkeep upkeep;
    private final BlockCache blocks;
    private final AtomicReference<@Nullable Runnable> awaitingRoom = new AtomicReference<>();
    private final Tree[] trees = new Tree[Shape.ALL.size()];
    private final Memtable[] active = new Memtable[trees.length];
    private final AtomicLong frozenBytes = new AtomicLong();
    private long activeBytes;
    private long maxActiveBytes;
    private long nowMicros;
    private long nextExpiryMicros = Long.MIN_VALUE;
    /** Set from when an entry's reads may have been checked or fetched until it begins, so that they stay in memory. */
    private boolean layersHeld;
    private byte[] page = Bytes.NONE;

    Forest(LsmStorage storage, Workers workers, Path home, StoreDirectory directory, Manifest manifest,
            List<Run> runs) {
        this.storage = storage;
        this.home = home;
        this.workers = workers;
        upkeep = new Upkeep(workers, this::wake);
        blocks = new BlockCache(() -> Math.max(MIN_BLOCK_CACHE_BYTES, storage.maxActiveBytes() / 2));
        maxActiveBytes = storage.maxActiveBytes();
        TreeReader[] readers = new TreeReader[trees.length];
        for (int i = 0; i < trees.length; i++) {
            Shape shape = Shape.ALL.get(i);
            List<Run> own = runs.stream().filter(run -> run.info.tree().equals(shape.name())).toList();
            trees[i] = new Tree(shape, own, directory, workers, upkeep);
            active[i] = new Memtable(storage.chunks, 0);
            readers[i] = TreeReader.following(active[i], trees[i], blocks::find);
        }
        reader = new LsmView(home, readers, new JournalTail(manifest.journalTail()), manifest.lastPosition());
        for (Tree tree : trees) {
            long maxBytes = storage.maxCacheBytes(tree.shape);
            if (Preload.isWorthwhile(tree, maxBytes)) upkeep.ordered.add(new Preload(tree, storage.chunks, maxBytes));
        }
    }

    void put(int tree, byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength) {
        reader.requireOpen();
        Memtable memtable = active[tree];
        long before = memtable.bytes();
        memtable.put(key, keyLength, value, valueOffset, valueLength);
        long after = memtable.bytes();
        activeBytes += after - before;
        if (memtable.crowded() || after > trees[tree].shape.maxMemtableBytes()) {
            freeze(tree);
        } else if (activeBytes > maxActiveBytes) {
            freeze(largest());
        }
    }

    long append(byte[] record, int offset, int length) {
        long position = reader.lastPosition + 1;
        JournalTail tail = reader.journalTail;
        tail.add(record, offset, length);
        if (tail.isFull()) {
            page = Bytes.atLeast(page, tail.maxPageBytes());
            put(Shape.JOURNAL, JournalPage.key(position), Long.BYTES, page, 0, tail.drainTo(page));
            if (Segment.endsWith(position) && active[Shape.JOURNAL].keys() > 0) freeze(Shape.JOURNAL);
        }
        reader.lastPosition = position;
        return position;
    }

    void advance(long micros, long expiredBeforeMicros, long lifeMicros) {
        reader.requireOpen();
        upkeep.throwIfFailed();
        nowMicros = Math.max(nowMicros, micros);
        maxActiveBytes = storage.maxActiveBytes();
        catchUp();
        layersHeld = false;
        if (micros >= nextExpiryMicros) {
            Retention retention = new Retention(micros, expiredBeforeMicros, lifeMicros);
            nextExpiryMicros = micros + Math.min(EXPIRY_INTERVAL_MICROS, retention.bucketMicros());
            upkeep.ordered.add(() -> {
                for (Tree tree : trees)
                    tree.expire(retention);
                return Workers.DONE;
            });
        }
    }

    /** Lets the reader see what background work has done. */
    private void catchUp() {
        if (layersHeld) return;
        layersHeld = true;
        for (int tree = 0; tree < trees.length; tree++) {
            if (reader.trees[tree].isBehind(trees[tree]))
                reader.replace(tree, TreeReader.following(active[tree], trees[tree], blocks::find));
        }
    }

    private int largest() {
        int largest = 0;
        for (int tree = 1; tree < trees.length; tree++) {
            if (active[tree].bytes() > active[largest].bytes()) largest = tree;
        }
        return largest;
    }

    private void freeze(int tree) {
        Memtable full = active[tree];
        long bytes = full.bytes();
        trees[tree].freeze(full);
        active[tree] = new Memtable(storage.chunks, full.keys());
        reader.replace(tree, reader.trees[tree].followingOn(active[tree]));
        full.release();
        activeBytes -= bytes;
        frozenBytes.addAndGet(bytes);
        upkeep.ordered.add(new Flush(trees[tree], full, nowMicros, storage, () -> {
            frozenBytes.addAndGet(-bytes);
            wake();
        }));
    }

    boolean hasRoom(Runnable wake) {
        reader.requireOpen();
        upkeep.throwIfFailed();
        if (frozenBytes.get() <= 2 * maxActiveBytes) {
            catchUp();
            return true;
        }
        awaitingRoom.set(wake);
        // The last flush may have ended, or failed, before it could see the request.
        if (frozenBytes.get() <= 2 * maxActiveBytes) wake();
        upkeep.throwIfFailed();
        return false;
    }

    private void wake() {
        Runnable waiting = awaitingRoom.getAndSet(null);
        if (waiting != null) workers.onOwner(waiting);
    }

    void fetch(Consumer<StoreReader> reads, Runnable wake) {
        reader.requireOpen();
        catchUp();
        LsmView view = view(blocks.filling);
        workers.urgently(() -> {
            try (view) {
                reads.accept(view);
            } catch (RuntimeException e) {
                LOG.debug("A fetch from {} failed", home, e);
            }
        }, wake);
    }

    /** Any thread may ask. */
    boolean congested() {
        if (storage.indexesAreFull()) return true;
        for (Tree tree : trees) {
            if (tree.backlogged()) return true;
        }
        return false;
    }

    /** Uses a manifest while its runs are sure to exist. */
    interface ManifestUser {
        void accept(Manifest manifest) throws IOException;
    }

    /** Flushes everything written so far, and then hands over its manifest in the background. */
    CompletableFuture<Void> capture(long logIndex, ManifestUser user) {
        reader.requireOpen();
        for (int tree = 0; tree < trees.length; tree++) {
            if (active[tree].keys() > 0) freeze(tree);
        }
        long lastPosition = reader.lastPosition;
        List<byte[]> tail = reader.journalTail.records();
        var done = new CompletableFuture<Void>();
        upkeep.ordered.add(new Job() {
            @Override
            public long step() throws IOException {
                List<Layers> held = Arrays.stream(trees).map(Tree::acquire).toList();
                try {
                    user.accept(new Manifest(logIndex, lastPosition, tail,
                            held.stream().flatMap(layers -> layers.infos().stream()).toList()));
                } finally {
                    held.forEach(Layers::release);
                }
                return Workers.DONE;
            }

            @Override
            public boolean isFatal(RuntimeException failure) {
                return false;
            }

            @Override
            public void end(@Nullable RuntimeException failure) {
                workers.onOwner(() -> {
                    if (failure == null) done.complete(null);
                    else
                        done.completeExceptionally(failure);
                });
            }
        });
        return done;
    }

    LsmView view(BlockCache.Access cache) {
        reader.requireOpen();
        TreeReader[] readers = new TreeReader[trees.length];
        Prefetch space = new Prefetch();
        Arrays.setAll(readers, tree -> reader.trees[tree].pin(cache, space));
        return new LsmView(home, readers, new JournalTail(reader.journalTail.records()), reader.lastPosition);
    }

    /** Any thread may ask; the size of the active memtables may then be a little stale. */
    StoreUsage usage() {
        List<RunInfo> runs = Arrays.stream(trees).flatMap(tree -> tree.peek().infos().stream()).toList();
        return new StoreUsage(runs.stream().mapToLong(RunInfo::fileBytes).sum(),
                runs.stream().mapToLong(RunInfo::summaryBytes).sum(), activeBytes + frozenBytes.get());
    }

    /** Abandons all background work. */
    void stop() {
        upkeep.stop();
    }

    /** Whether no background work is running or due. */
    boolean settled() {
        return upkeep.isIdle();
    }

    void close() {
        stop();
        reader.close();
        for (Tree tree : trees)
            tree.close();
        for (Memtable memtable : active)
            memtable.release();
    }
}
