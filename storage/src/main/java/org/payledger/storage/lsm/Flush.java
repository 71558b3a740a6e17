package org.payledger.storage.lsm;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.memtable.Changes;
import org.payledger.storage.lsm.memtable.MemtableCursor;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Workers;

/** Writes out a tree's oldest frozen changes. */
final class Flush implements Job {
    /** What becomes of the tree's other layers. */
    enum Kind {
        PLAIN,
        /** The memtable stays, for reads. */
        CACHED,
        /** The rows are all of the table, so the older runs go. */
        WHOLE
    }

    private final Tree tree;
    private final Changes rows;
    private final Cursor cursor;
    private final long sum;
    private final Kind kind;
    private final long newestMicros;
    private final Runnable whenEnded;
    private @Nullable RunDraft draft;
    private boolean oldest;
    private boolean isCopied;

    /** @param sum what the rows should add up to */
    Flush(Tree tree, Changes rows, long mark, long sum, Kind kind, long newestMicros, Runnable whenEnded) {
        this.sum = sum;
        this.tree = tree;
        this.rows = rows.retain();
        this.kind = kind;
        this.newestMicros = newestMicros;
        this.whenEnded = whenEnded;
        cursor = new MemtableCursor(rows, mark, Bytes.NONE, true);
    }

    @Override
    public long step() throws IOException {
        if (draft == null) {
            // A load may have read rows from runs that have been dropped since, so it needs every tombstone.
            oldest = kind == Kind.WHOLE || (tree.peek().runs.length == 0 && tree.load == null);
            draft = new RunDraft(tree, rows.count(), kind == Kind.WHOLE, segment());
        }
        isCopied = isCopied || !draft.copy(cursor, tree.shape.rowsPerStep(), oldest);
        try (var _ = tree.directory.readers.visit()) {
            if (!isCopied || !draft.finish(newestMicros)) return 0;
        }
        judge(draft.excessOver(sum));
        tree.storage.flushedBytes.addAndGet(draft.fileBytes());
        tree.flushed(draft.run(), kind);
        return Workers.DONE;
    }

    /** A check of the memtable may have found the same. */
    private void judge(long excess) {
        if (kind == Kind.WHOLE || !rows.memtable().resident) rows.memtable().noteExcess(excess, tree.integrity::doubt);
        else if (excess != 0) tree.integrity.doubt();
    }

    /** A memtable of the journal never reaches across the end of a segment. */
    private @Nullable Segment segment() {
        return tree.shape.use() == Shape.Use.LOG && rows.count() == Segment.PAGES
                ? new Segment(Segment.pageOf(rows.memtable().lowestPrefix()), Segment.PAGES)
                : null;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        if (draft != null) draft.close();
        rows.release();
        whenEnded.run();
    }
}
