package org.payledger.storage.lsm;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes out a tree's oldest frozen memtable. */
final class Flush implements Job {
    private final Tree tree;
    private final Memtable memtable;
    private final long newestMicros;
    private final LsmStorage storage;
    private final Runnable whenFlushed;
    private final Cursor rows;
    private @Nullable RunDraft draft;
    private boolean oldest;

    Flush(Tree tree, Memtable memtable, long newestMicros, LsmStorage storage, Runnable whenFlushed) {
        this.tree = tree;
        this.memtable = memtable;
        this.newestMicros = newestMicros;
        this.storage = storage;
        this.whenFlushed = whenFlushed;
        rows = new MemtableCursor(memtable, memtable.mark(), Bytes.NONE, true);
    }

    @Override
    public long step() throws IOException {
        if (draft == null) {
            oldest = tree.peek().runs.length == 0;
            draft = new RunDraft(tree.directory, tree.shape, memtable.keys(), false, segment());
        }
        if (draft.copy(rows, tree.shape.rowsPerStep(), oldest)) return 0;
        Run run = draft.finish(newestMicros);
        // Only jobs of this lane drop a cache, so the old one stays alive meanwhile.
        Memtable cache = tree.shape.cachesFlushed()
                ? RowCache.after(memtable, tree.shape, tree.peek(), storage.chunks, storage.maxCacheBytes(tree.shape))
                : null;
        tree.flushed(run, cache);
        if (run != null) run.release();
        if (cache != null) cache.release();
        whenFlushed.run();
        return Workers.DONE;
    }

    /** A memtable of the journal never reaches across the end of a segment. */
    private @Nullable Segment segment() {
        return tree.shape.use() == Shape.Use.LOG && memtable.keys() == Segment.PAGES
                ? new Segment(Segment.pageOf(memtable.mark().prefixes()[0]), Segment.PAGES)
                : null;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        if (draft != null) draft.close();
    }
}
