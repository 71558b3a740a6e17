package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.StoreUsage;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.memtable.Changes;
import org.payledger.storage.lsm.memtable.KeyList;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.memtable.StagedWrites;
import org.payledger.storage.lsm.memtable.UndoLog;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.Region;
import org.payledger.storage.lsm.run.Retention;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunFile;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Upkeep;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's trees and active memtables, from an opening or a restore until the next. The shard's thread owns it. */
final class Forest {
    private static final Logger LOG = LoggerFactory.getLogger(Forest.class);
    private static final long EXPIRY_INTERVAL_MICROS = 60_000_000;
    private static final long TENDING_INTERVAL_MICROS = 1_000_000;
    private static final long TENDED_BYTES = 16 << 10;
    /** How many times the active memtables' limit the {@link Backlog} may hold. */
    private static final int BACKLOG_SHARES = 3;
    /** Beyond this, flushes get the loop's priority. With only what a busy loop leaves, they would soon stop it for seconds. */
    private static final int HURRIED_SHARES = 2;

    final LsmView reader;
    final FaultCount integrity;
    private final Path home;
    private final LsmStorage storage;
    private final Workers workers;
    private final Upkeep upkeep;
    private final Reload reload;
    private final Backlog backlog;
    private final UndoLog undo;
    private final BlockCache blocks;
    private final Prefetch space = new Prefetch();
    private final Tree[] trees = new Tree[Shape.ALL.size()];
    private final Memtable[] active = new Memtable[trees.length];
    private final Probe[] written = new Probe[trees.length];
    /** For the trees that are written without being read first. */
    private final @Nullable StagedWrites[] staged = new StagedWrites[trees.length];
    /** The size of each active memtable's entries when it was last weighed. */
    private final long[] weighedBytes = new long[trees.length];
    private long activeBytes;
    private long maxActiveBytes;
    private long residentBytes;
    private long untendedBytes;
    private long nextTendingMicros = Long.MIN_VALUE;
    private long nextReloadMicros = Long.MIN_VALUE;
    private long seenChanges;
    private long nowMicros;
    private long nextExpiryMicros = Long.MIN_VALUE;
    /** Set from when an entry's reads may have been checked or fetched until it begins, so that they stay in memory. */
    private boolean layersHeld;
    /** Whether the owner calls {@link #hasRoom} before each entry. */
    private boolean asksForRoom;
    private boolean closed;
    private byte[] page = Bytes.NONE;

    /** It blocks while it loads the small resident tables, the filters and the indexes. */
    Forest(LsmStorage storage, Workers workers, Path home, StoreDirectory directory, Manifest manifest,
            List<Run> runs, boolean isProved) throws IOException {
        integrity = new FaultCount(isProved || (runs.isEmpty() && manifest.lastPosition() == 0));
        this.storage = storage;
        this.home = home;
        this.workers = workers;
        backlog = new Backlog(workers);
        upkeep = new Upkeep(workers, backlog::wake);
        undo = new UndoLog(storage.chunks);
        blocks = new BlockCache(storage::maxBlockCacheBytes);
        maxActiveBytes = storage.maxActiveBytes();
        TreeReader[] readers = new TreeReader[trees.length];
        List<Runnable> undone = new ArrayList<>(List.of(upkeep::stop));
        List<SummaryFile> summaries = directory.summaries.openAll();
        try {
            for (int i = 0; i < trees.length; i++) {
                Shape shape = Shape.ALL.get(i);
                List<Run> own = runs.stream().filter(run -> run.info.tree().equals(shape.name())).toList();
                Tree tree = new Tree(shape, storage, own,
                        summaries.stream().filter(file -> file.footer.tree().equals(shape.name())).toList(), directory,
                        workers, upkeep, integrity);
                undone.add(tree::close);
                if (!own.isEmpty()) storage.indexes.choose();
                trees[i] = tree;
                active[i] = firstMemtable(tree);
                tree.resident = active[i].resident || tree.load != null;
                written[i] = new Probe(tree.placing);
                if (shape.isWrittenUnread()) staged[i] = new StagedWrites(tree.placing);
                readers[i] = TreeReader.following(active[i], tree, blocks::find, space);
                undone.add(readers[i]::close);
                undone.add(active[i]::release);
            }
            undone.add(() -> storage.addResidentBytes(-residentBytes));
            countResidents();
            storage.indexes.choose();
            runs.forEach(run -> run.load(directory.readers));
            summaries.forEach(file -> file.load(directory.readers));
            undone.clear();
        } finally {
            undone.forEach(Runnable::run);
            summaries.forEach(SummaryFile::release);
        }
        reader = new LsmView(home, readers, new JournalTail(manifest.journalTail()), manifest.lastPosition());
        reload = new Reload(List.of(trees), storage.indexes);
    }

    /** A large table is read from its runs until workers have loaded it. A store without workers loads it here. */
    private Memtable firstMemtable(Tree tree) {
        Memtable empty = newMemtable(false, 0);
        if (!Residents.mayFit(tree)) return empty;
        var load = new TableLoad(tree, upkeep.loads, newMemtable(true, Residents.rowsOf(tree)));
        if (Residents.isLarge(tree)) load.begin();
        else
            load.readNow();
        Memtable whole = load.canEnd() ? load.end(empty) : null;
        if (whole == null) return empty;
        empty.release();
        return whole;
    }

    /** Makes a table resident once it has been loaded. */
    private void tendLoad(int tree) {
        TableLoad load = trees[tree].load;
        if (load == null || !load.canEnd()) return;
        if (load.wantsFlushOf(active[tree].keys())) {
            freeze(tree);
            return;
        }
        Memtable whole = load.end(active[tree]);
        if (whole == null) trees[tree].resident = false;
        else
            replace(tree, whole);
    }

    void hurryLoading() {
        upkeep.loads.setHurried(true);
    }

    /** Whether workers are still reading a table into memory. Any thread may ask. */
    boolean isLoading() {
        return Arrays.stream(trees).map(tree -> tree.load).anyMatch(load -> load != null && load.isReading());
    }

    /** Spares a store that has come without its summary from reading every filter for each new key. It blocks. */
    void sealWhatDoesNotFit() {
        for (Tree tree : trees)
            tree.sealWhatDoesNotFit();
        catchUp();
        layersHeld = false;
    }

    /** Any thread may ask. They are not retained. */
    List<SummaryFile> summaries() {
        return Arrays.stream(trees).flatMap(tree -> tree.peek().summary.files.stream()).toList();
    }

    private Memtable newMemtable(boolean resident, long expectedKeys) {
        return new Memtable(storage.chunks, storage.sorters, undo, resident, expectedKeys,
                unused -> workers.once(() -> {
                    long bytes = unused.frozenBytes;
                    unused.recycle();
                    backlog.freed(bytes);
                }));
    }

    /** @param term the row's {@linkplain Row#term term} as its writer made it */
    void put(int tree, byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength, long term,
            long place) {
        reader.requireOpen();
        untendedBytes += keyLength + valueLength;
        StagedWrites waiting = staged[tree];
        Memtable memtable = active[tree];
        memtable.expect(term);
        if (valueLength != Row.DELETED) trees[tree].deleted.put(key, keyLength);
        if (waiting == null || !waiting.offer(key, keyLength, value, valueOffset, valueLength, (int) term)) {
            drain(tree);
            memtable.put(written[tree].point(key, 0, keyLength), place, value, valueOffset, valueLength, (int) term);
        }
        // A memtable is weighed only once for each few kilobytes that it grows by.
        if (memtable.resident || (weighedBytes[tree] ^ memtable.entries.bytes()) >>> 12 == 0) return;
        weighedBytes[tree] = memtable.entries.bytes();
        keepWithinBudget(tree);
    }

    /** The reader, once it can see everything that was written to a table. */
    LsmView readerOf(Table table) {
        reader.requireOpen();
        drain(table.ordinal());
        return reader;
    }

    /** It freezes nothing, since a scan of another table may be under way. */
    private void drain(int tree) {
        StagedWrites waiting = staged[tree];
        if (waiting != null) waiting.drainTo(active[tree], space);
    }

    private void drainAll() {
        for (int tree = 0; tree < trees.length; tree++)
            drain(tree);
    }

    private void keepWithinBudget(int grown) {
        int largest = grown;
        activeBytes = 0;
        for (int tree = 0; tree < trees.length; tree++) {
            if (active[tree].resident) continue;
            activeBytes += active[tree].bytes();
            if (active[tree].bytes() > active[largest].bytes()) largest = tree;
        }
        Memtable memtable = active[grown];
        if (memtable.keys() >= Residents.MAX_CHANGED_KEYS || memtable.entries.crowded()
                || memtable.bytes() > trees[grown].shape.maxMemtableBytes()) {
            freeze(grown);
        } else if (activeBytes > maxActiveBytes) {
            freeze(largest);
        }
    }

    long append(byte[] record, int offset, int length) {
        long position = reader.lastPosition + 1;
        JournalTail tail = reader.journalTail;
        tail.add(record, offset, length);
        if (tail.isFull()) {
            page = Bytes.atLeast(page, tail.maxPageBytes());
            put(Shape.JOURNAL, JournalPage.key(position), Long.BYTES, page, 0, tail.drainTo(page), 0, Slice.NOWHERE);
            page = Bytes.unlessLarge(page);
            if (Segment.endsWith(position) && active[Shape.JOURNAL].keys() > 0) freeze(Shape.JOURNAL);
        }
        reader.lastPosition = position;
        return position;
    }

    void advance(long micros, long expiredBeforeMicros, long lifeMicros) {
        reader.requireOpen();
        upkeep.throwIfFailed();
        nowMicros = Math.max(nowMicros, micros);
        // The time may move in the middle of an entry, whose rows must stay in memory to its end.
        if (!asksForRoom) catchUp();
        layersHeld = false;
        space.entries++;
        if (untendedBytes >= TENDED_BYTES || micros >= nextTendingMicros) tend();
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

    void evict(Function<Shape, byte[]> firstKept) {
        reader.requireOpen();
        upkeep.ordered.add(() -> {
            for (Tree tree : trees)
                tree.evict(firstKept.apply(tree.shape));
            return Workers.DONE;
        });
    }

    /** Lets the reader see what background work has done. */
    private void catchUp() {
        if (layersHeld) return;
        layersHeld = true;
        long changes = upkeep.layerChanges.get();
        if (changes == seenChanges) return;
        seenChanges = changes;
        for (int tree = 0; tree < trees.length; tree++) {
            if (reader.trees[tree].isBehind())
                reader.replace(tree, TreeReader.following(active[tree], trees[tree], blocks::find, space));
        }
    }

    /** This visits every table, which would cost a small entry more cache misses than its own rows do. */
    private void tend() {
        if (nowMicros >= nextReloadMicros && reload.becomesDue()) {
            nextReloadMicros = nowMicros + TENDING_INTERVAL_MICROS;
            upkeep.merges.add(reload);
        }
        untendedBytes = 0;
        nextTendingMicros = nowMicros + TENDING_INTERVAL_MICROS;
        undo.trim();
        tendResidents();
        for (int tree = 0; tree < trees.length; tree++)
            trees[tree].countActive(active[tree].changed().size());
        storage.chunks.restock(workers);
        maxActiveBytes = storage.maxActiveBytes();
    }

    private void tendResidents() {
        for (int tree = 0; tree < trees.length; tree++)
            tendLoad(tree);
        countResidents();
        for (int tree = 0; tree < trees.length; tree++) {
            Memtable table = active[tree];
            if (!table.resident) continue;
            if (table.bytes() > storage.maxResidentBytes(trees[tree].shape)) {
                replace(tree, newMemtable(false, 0));
                countResidents();
            } else if (Residents.isMostlyGarbage(table)) {
                Memtable copy = Residents.compact(table, written[tree], () -> newMemtable(true, 0));
                replace(tree, copy != null ? copy : newMemtable(false, 0));
            } else if (table.entries.crowded() || (storage.spareResidentBytes() < 0
                    && table.bytes() > Math.max(Residents.SMALL_TABLE_BYTES, storage.largeResidentBytes()))) {
                LOG.warn("{} in {} no longer fits in memory, and is read from disk until the next start",
                        trees[tree].shape.name(), home);
                replace(tree, newMemtable(false, 0));
                countResidents();
            } else if (table.changed().size() >= Residents.MAX_CHANGED_KEYS) {
                freeze(tree);
            }
        }
    }

    private void countResidents() {
        long bytes = 0;
        for (Memtable memtable : active)
            bytes += memtable.resident && !closed ? memtable.bytes() : 0;
        if (bytes != residentBytes) storage.addResidentBytes(bytes - residentBytes);
        residentBytes = bytes;
    }

    /** Has everything that was written to a tree so far flushed. */
    private void freeze(int tree) {
        drain(tree);
        Memtable table = active[tree];
        if (!table.resident) {
            activeBytes = Math.max(0, activeBytes - table.bytes());
            replace(tree, newMemtable(false, table.keys()));
            return;
        }
        long mark = undo.openMark();
        long changedSum = table.changedSum();
        Changes changes = Changes.of(table, table.takeChanges(mark));
        KeyList all = table.all();
        // Writing all of it, in the order that is already known, saves sorting these rows and merging them later.
        boolean whole = all != null && changes.count() >= all.size() / 3;
        trees[tree].freeze(changes);
        reader.replace(tree, reader.trees[tree].followingOn(changes, table));
        upkeep.ordered.add(new Flush(trees[tree], all != null && whole ? Changes.of(table, all) : changes, mark,
                whole ? table.sum() : changedSum,
                whole ? Flush.Kind.WHOLE : Flush.Kind.PLAIN, nowMicros, () -> {
                    undo.closeMark(mark);
                    backlog.wake();
                }));
        changes.keys().release();
    }

    /** Has a tree's active memtable flushed for the last time. */
    private void replace(int tree, Memtable next) {
        Memtable full = active[tree];
        Changes changes = Changes.of(full, full.changed());
        long bytes = full.bytes();
        full.frozenBytes = bytes;
        backlog.frozen(bytes);
        boolean cached = !full.resident && bytes <= storage.maxCacheBytes(trees[tree].shape);
        trees[tree].freeze(changes);
        active[tree] = next;
        weighedBytes[tree] = 0;
        trees[tree].resident = next.resident || trees[tree].load != null;
        reader.replace(tree, reader.trees[tree].followingOn(changes, next));
        upkeep.ordered.add(new Flush(trees[tree], changes, UndoLog.LATEST, full.changedSum(),
                cached ? Flush.Kind.CACHED : Flush.Kind.PLAIN, nowMicros, () -> backlog.flushed(bytes)));
        full.release();
    }

    boolean hasRoom(Runnable wake) {
        reader.requireOpen();
        upkeep.throwIfFailed();
        asksForRoom = true;
        catchUp();
        boolean behind = holdsMoreThan(HURRIED_SHARES);
        upkeep.ordered.setHurried(behind);
        if (!behind || !holdsMoreThan(BACKLOG_SHARES)) return true;
        storage.stalls.incrementAndGet();
        backlog.await(wake);
        // The reader's own layers may be what keeps memtables alive.
        layersHeld = false;
        catchUp();
        layersHeld = false;
        // The last flush may have ended, or failed, before it could see the request.
        if (holdsMoreThan(BACKLOG_SHARES)) backlog.relieve(heldBytes());
        else
            backlog.wake();
        upkeep.throwIfFailed();
        return false;
    }

    private boolean holdsMoreThan(int shares) {
        if (backlog.frozenBytes() + undo.bytes() <= shares * maxActiveBytes) return false;
        undo.trim();
        return heldBytes() > shares * maxActiveBytes;
    }

    /** What waiting can free: so not the caches, nor the chunk that the undo log is filling. */
    private long heldBytes() {
        long bytes = backlog.frozenBytes() + undo.sealedBytes();
        for (Tree tree : trees) {
            for (Memtable cached : tree.peek().cached)
                bytes -= cached.frozenBytes;
        }
        return bytes;
    }

    StoreView cachingView() {
        reader.requireOpen();
        catchUp();
        return view(blocks.filling, true);
    }

    void fetch(Consumer<StoreReader> reads, Runnable wake) {
        StoreView view = cachingView();
        workers.urgently(() -> {
            try (view) {
                readTwiceIfNeeded(reads, view);
            } catch (RuntimeException e) {
                if (e instanceof RunFile.Failure failure) failure.repeatOnce();
                LOG.debug("A fetch from {} failed", home, e);
            }
        }, wake);
    }

    /** An error that passes must not reach the owner, which would halt. */
    private static void readTwiceIfNeeded(Consumer<StoreReader> reads, StoreView view) {
        try {
            reads.accept(view);
        } catch (RunFile.Failure _) {
            reads.accept(view);
        }
    }

    long layerChanges() {
        catchUp();
        return seenChanges;
    }

    /** Any thread may ask. */
    boolean congested() {
        for (Tree tree : trees) {
            if (tree.backlogged()) return true;
        }
        return false;
    }

    @Nullable
    RuntimeException mergeFailure() {
        RuntimeException found = null;
        for (Tree tree : trees) {
            RuntimeException failure = tree.mergeFailure();
            if (failure instanceof DamagedStore) return failure;
            if (failure != null) found = failure;
        }
        return found;
    }

    /** Checks the memtables as they are now, before any later capture. One that is cut short counts as a failure. */
    BooleanSupplier checkMemoryInTurn() {
        PinnedView check = view(BlockCache.NONE, false);
        AtomicBoolean ended = new AtomicBoolean();
        upkeep.ordered.add(new Job() {
            @Override
            public long step() {
                check.run();
                ended.set(true);
                return Workers.DONE;
            }

            @Override
            public boolean isFatal(RuntimeException failure) {
                return !(failure instanceof ViewTakenBack);
            }

            @Override
            public void end(@Nullable RuntimeException failure) {
                check.close();
            }
        });
        return ended::get;
    }

    /** Flushes everything written so far, and then hands over its manifest in the background. */
    CompletableFuture<Void> capture(long logIndex, Capture.ManifestUser user) {
        reader.requireOpen();
        drainAll();
        // Resident tables go first, since what changes in them until their flush must be undone for it.
        for (boolean resident : new boolean[]{true, false}) {
            for (int tree = 0; tree < trees.length; tree++) {
                if (active[tree].resident == resident && active[tree].changed().size() > 0) freeze(tree);
            }
        }
        Capture capture = new Capture(List.of(trees), workers, user,
                new Manifest(logIndex, reader.lastPosition, reader.journalTail.records(), List.of()));
        upkeep.ordered.add(capture);
        return capture.done;
    }

    PinnedView view(BlockCache.Access cache, boolean isChecked) {
        reader.requireOpen();
        drainAll();
        long mark = undo.openMark();
        TreeReader[] readers = new TreeReader[trees.length];
        Prefetch own = new Prefetch();
        own.mark = mark;
        Arrays.setAll(readers, tree -> reader.trees[tree].pin(mark, cache, own, isChecked));
        PinnedView view = new PinnedView(new LsmView(home, readers, reader.journalTail.copy(), reader.lastPosition),
                released -> {
                    undo.closeMark(mark);
                    backlog.released(released);
                });
        backlog.opened(view);
        return view;
    }

    /** Any thread may ask; the sizes of the active memtables may then be a little stale. */
    StoreUsage usage() {
        List<Run> runs = Arrays.stream(trees).flatMap(tree -> Arrays.stream(tree.peek().runs)).toList();
        List<SummaryFile> summaries = summaries();
        Map<Boolean, Long> held = Stream
                .concat(runs.stream().flatMap(run -> Stream.of(run.filterRegion, run.indexRegion)),
                        summaries.stream().map(file -> file.firstPrints))
                .collect(Collectors.partitioningBy(Region::isHeld, Collectors.summingLong(Region::bytes)));
        return new StoreUsage(
                runs.stream().mapToLong(run -> run.info.fileBytes()).sum()
                        + summaries.stream().mapToLong(file -> file.fileBytes).sum(),
                held.getOrDefault(true, 0L), held.getOrDefault(false, 0L), residentBytes,
                activeBytes + backlog.frozenBytes() + undo.bytes());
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
        if (closed) return;
        closed = true;
        stop();
        countResidents();
        reader.close();
        for (Tree tree : trees)
            tree.close();
        for (Memtable memtable : active)
            memtable.release();
        undo.trim();
    }
}
