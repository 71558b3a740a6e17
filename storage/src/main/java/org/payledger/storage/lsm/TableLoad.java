package org.payledger.storage.lsm;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.memtable.UndoLog;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Upkeep;
import org.payledger.storage.lsm.work.Workers;

/**
 * Fills a resident memtable from a tree's runs, while the tree is read and written like one that does not fit in memory. It reads
 * the runs that the tree began with, and then each that a flush adds. The writer itself adds the rows that are not flushed yet.
 * No reader sees the memtable before that. The store's owner calls it, except for {@link #follow}.
 */
final class TableLoad {
    private static final int ROWS_PER_STEP = 1 << 14;

    private final Tree tree;
    private final LsmStorage storage;
    private final Upkeep.Lane lane;
    private final Memtable table;
    private final Probe key;
    private final Prefetch window = new Prefetch();
    /** While there are none, the owner may use the memtable. */
    private final AtomicInteger passes = new AtomicInteger();
    private volatile boolean hasFailed;
    private long countedBytes;
    private int mostUnflushedRows = ROWS_PER_STEP;

    TableLoad(Tree tree, Upkeep.Lane lane, Memtable empty) {
        this.tree = tree;
        this.lane = lane;
        storage = tree.storage;
        table = empty;
        key = new Probe(tree.placing);
        tree.load = this;
    }

    /** Reads the runs on the caller's thread. */
    void readNow() {
        Pass pass = new Pass(List.of(tree.peek().runs), true);
        try {
            for (long rest = 0; rest != Workers.DONE;)
                rest = pass.step();
        } finally {
            pass.end(null);
        }
    }

    /** Has workers read them. */
    void begin() {
        lane.add(new Pass(List.of(tree.peek().runs), true));
    }

    /** Takes the run of a flush, before that flush's changes leave the tree's layers. Any thread may call it. */
    void follow(Run flushed) {
        lane.add(new Pass(List.of(flushed), false));
    }

    boolean isReading() {
        return passes.get() > 0;
    }

    /** Whether the active memtable has all the rows that this lacks, or it has failed. */
    boolean canEnd() {
        return tree.peek().frozen.isEmpty() && !isReading();
    }

    /** Whether to flush so many rows first, rather than copy them. It allows more each time, or a busy table might never catch up. */
    boolean wantsFlushOf(int unflushedRows) {
        if (hasFailed || unflushedRows <= mostUnflushedRows) return false;
        mostUnflushedRows *= 2;
        return true;
    }

    /**
     * Hands over the whole table, unless it did not fit or could not be read.
     *
     * @param active has the rows that no run has, and must still be flushed
     */
    @Nullable
    Memtable end(Memtable active) {
        if (hasFailed) {
            abandon();
            return null;
        }
        tree.load = null;
        count(0);
        // The table inherits any difference between those rows and their sum.
        table.expectUnchanged(active.sum());
        Cursor rows = active.entries.inPlace(active.entries.lastAddress(), UndoLog.LATEST, true);
        for (Row row; (row = rows.next()) != null;) {
            table.expectUnchanged(-row.term());
            table.reload(row, key);
        }
        return table;
    }

    /** No pass may be under way. */
    void abandon() {
        tree.load = null;
        free();
    }

    private void free() {
        count(0);
        if (!table.unused()) table.release();
    }

    private void count(long bytes) {
        storage.addResidentBytes(bytes - countedBytes);
        countedBytes = bytes;
    }

    /** Reads some runs, which are listed newest first. */
    private final class Pass implements Job {
        private final List<Run> runs;
        private final boolean isFirst;
        private @Nullable Cursor rows;

        Pass(List<Run> runs, boolean isFirst) {
            this.runs = runs;
            this.isFirst = isFirst;
            runs.forEach(Run::retain);
            passes.incrementAndGet();
        }

        @Override
        public long step() {
            if (hasFailed) return Workers.DONE;
            try (var _ = tree.directory.readers.visit()) {
                if (rows == null) rows = Run.merged(runs, Bytes.NONE);
                if (!(isFirst ? addSome(rows) : replaceSome(rows))) return Workers.DONE;
            } catch (DamagedStore | UncheckedIOException failure) {
                tree.failedToLoad(failure);
                hasFailed = true;
                return Workers.DONE;
            }
            // Other stores may be loading too.
            count(table.bytes());
            storage.indexes.choose();
            hasFailed = storage.spareResidentBytes() < 0 || table.entries.crowded();
            return 0;
        }

        private boolean addSome(Cursor from) {
            for (int added = 0; added < ROWS_PER_STEP; added += Prefetch.ROWS) {
                if (!table.load(from, key, window)) return false;
            }
            return true;
        }

        private boolean replaceSome(Cursor from) {
            for (int replaced = 0; replaced < ROWS_PER_STEP; replaced++) {
                Row row = from.next();
                if (row == null) return false;
                table.reload(row, key);
            }
            return true;
        }

        @Override
        public void end(@Nullable RuntimeException failure) {
            if (failure != null) hasFailed = true;
            // Other stores would give up their tables for one that will never be used.
            if (hasFailed) free();
            runs.forEach(Run::release);
            passes.decrementAndGet();
        }
    }
}
