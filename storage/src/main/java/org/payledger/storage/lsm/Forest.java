package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.payledger.storage.StoreUsage;

/** A store's trees and active memtables, from an opening or a restore until the next. The shard's thread owns it. */
final class Forest {
    /** Larger memtables save little merging, and their flushes take the processor for longer. */
    private static final long MAX_MEMTABLE_BYTES = 24 << 20;
    private static final long EXPIRY_INTERVAL_MICROS = 60_000_000;

    final LsmView reader;
    private final Path home;
    private final LsmStorage storage;
    private final FlushQueue queue;
    private final Tree[] trees = new Tree[Shape.ALL.size()];
    private final Memtable[] active = new Memtable[trees.length];
    private final AtomicLong frozenBytes = new AtomicLong();
    private long activeBytes;
    private long maxActiveBytes;
    private long nowMicros;
    private long nextExpiryMicros = Long.MIN_VALUE;
    private byte[] page = Bytes.NONE;

    Forest(LsmStorage storage, Path home, StoreDirectory directory, Manifest manifest, List<Run> runs) {
        this.storage = storage;
        this.home = home;
        queue = new FlushQueue(storage.workers.flusher());
        maxActiveBytes = storage.maxActiveBytes();
        TreeReader[] readers = new TreeReader[trees.length];
        for (int i = 0; i < trees.length; i++) {
            Shape shape = Shape.ALL.get(i);
            List<Run> own = runs.stream().filter(run -> run.info.tree().equals(shape.name())).toList();
            trees[i] = new Tree(shape, own, directory, storage.workers, queue::fail);
            active[i] = new Memtable(storage.chunks, 0);
            readers[i] = TreeReader.following(active[i], trees[i]);
        }
        byte[][] tail = manifest.journalTail().toArray(new byte[JournalPage.RECORDS][]);
        reader = new LsmView(home, readers, tail, manifest.lastPosition());
    }

    void put(int tree, byte[] key, byte[] value, int valueLength) {
        reader.requireOpen();
        Memtable memtable = active[tree];
        long before = memtable.bytes();
        memtable.put(key, value, valueLength);
        long after = memtable.bytes();
        activeBytes += after - before;
        // A table that is rewritten gains from every row that stays in memory, so only the budget limits it.
        if (memtable.crowded() || (after > MAX_MEMTABLE_BYTES && trees[tree].shape.use() != Shape.Use.REWRITTEN)) {
            freeze(tree);
            awaitRoom();
        } else if (activeBytes > maxActiveBytes) {
            freeze(largest());
            awaitRoom();
        }
    }

    long append(byte[] record) {
        long position = reader.lastPosition + 1;
        reader.journalTail[JournalPage.indexOf(position)] = record;
        if (position % JournalPage.RECORDS == 0) {
            page = Bytes.atLeast(page, JournalPage.maxBytes(reader.journalTail));
            put(Shape.JOURNAL, JournalPage.key(position), page, JournalPage.pack(reader.journalTail, page));
        }
        reader.lastPosition = position;
        return position;
    }

    void advance(long micros, long expiredBeforeMicros, long lifeMicros) {
        reader.requireOpen();
        queue.throwIfFailed();
        nowMicros = Math.max(nowMicros, micros);
        maxActiveBytes = storage.maxActiveBytes();
        for (int tree = 0; tree < trees.length; tree++) {
            if (reader.trees[tree].isBehind(trees[tree])) refresh(tree);
        }
        if (micros >= nextExpiryMicros) {
            Retention retention = new Retention(micros, expiredBeforeMicros, lifeMicros);
            nextExpiryMicros = micros + Math.min(EXPIRY_INTERVAL_MICROS, retention.bucketMicros());
            queue.require(() -> Arrays.stream(trees).forEach(tree -> tree.expire(retention)));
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
        long newestMicros = nowMicros;
        trees[tree].freeze(full);
        active[tree] = new Memtable(storage.chunks, full.keys());
        full.release();
        refresh(tree);
        activeBytes -= bytes;
        frozenBytes.addAndGet(bytes);
        queue.require(() -> {
            trees[tree].flush(newestMicros, storage.chunks, storage.maxActiveBytes());
            frozenBytes.addAndGet(-bytes);
        });
    }

    private void refresh(int tree) {
        reader.replace(tree, TreeReader.following(active[tree], trees[tree]));
    }

    private void awaitRoom() {
        while (frozenBytes.get() > 2 * maxActiveBytes) {
            queue.throwIfFailed();
            LockSupport.parkNanos(200_000);
        }
    }

    /** Any thread may ask. */
    boolean congested() {
        if (frozenBytes.get() > storage.maxActiveBytes() * 3 / 2) return true;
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
        List<byte[]> tail = List.of(Arrays.copyOf(reader.journalTail, (int) (lastPosition % JournalPage.RECORDS)));
        return queue.submit(() -> {
            List<Layers> held = Arrays.stream(trees).map(Tree::acquire).toList();
            try {
                List<RunInfo> runs = new ArrayList<>();
                held.forEach(layers -> runs.addAll(layers.infos()));
                user.accept(new Manifest(logIndex, lastPosition, tail, runs));
            } finally {
                held.forEach(Layers::release);
            }
        });
    }

    LsmView view() {
        reader.requireOpen();
        TreeReader[] readers = new TreeReader[trees.length];
        Arrays.setAll(readers, tree -> TreeReader.pinned(active[tree], trees[tree]));
        return new LsmView(home, readers, reader.journalTail.clone(), reader.lastPosition);
    }

    /** Any thread may ask; the size of the active memtables may then be a little stale. */
    StoreUsage usage() {
        List<RunInfo> runs = Arrays.stream(trees).flatMap(tree -> tree.peek().infos().stream()).toList();
        return new StoreUsage(runs.stream().mapToLong(RunInfo::fileBytes).sum(),
                runs.stream().mapToLong(RunInfo::summaryBytes).sum(), activeBytes + frozenBytes.get());
    }

    /** Waits for the flushes and checkpoints that have been asked for. */
    void drain() {
        queue.drain();
    }

    /** Whether no merge is running or due. */
    boolean settled() {
        return Arrays.stream(trees).allMatch(Tree::settled);
    }

    void close() {
        drain();
        reader.close();
        for (Tree tree : trees)
            tree.close();
        for (Memtable memtable : active)
            memtable.release();
    }
}
