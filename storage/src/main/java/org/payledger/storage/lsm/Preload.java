package org.payledger.storage.lsm;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole table into its {@link RowCache} after a start, if it fits. Rows that are read but seldom written would
 * otherwise never get there. It runs before any flush.
 */
final class Preload implements Job {
    private final Tree tree;
    private final Layers layers;
    private final Memtable cache;
    private final long maxBytes;
    private @Nullable Cursor rows;

    Preload(Tree tree, ChunkPool pool, long maxBytes) {
        this.maxBytes = maxBytes;
        this.tree = tree;
        layers = tree.acquire();
        cache = new Memtable(pool, 0);
    }

    /** The newer runs mostly repeat the rows of the largest. */
    static boolean isWorthwhile(Tree tree, long maxBytes) {
        List<RunInfo> runs = tree.peek().infos();
        return tree.shape.use() == Shape.Use.REWRITTEN && !runs.isEmpty() && runs.stream().allMatch(
                run -> !run.compressed() && run.blockBytes() + run.rows() * Memtable.INDEX_BYTES_PER_KEY < maxBytes);
    }

    @Override
    public long step() {
        if (rows == null) {
            rows = new MergingCursor(
                    Stream.of(layers.runs).map(run -> run.cursor(Bytes.NONE, BlockCache.NONE)).toList());
        }
        for (int left = tree.shape.rowsPerStep(); left > 0; left--) {
            Row row = rows.next();
            if (row == null) {
                cache.wholeTable = true;
                tree.cache(cache);
                return Workers.DONE;
            }
            if (cache.bytes() > maxBytes || cache.crowded()) return Workers.DONE;
            if (!row.deleted()) cache.put(row.copyKey(), row.keyLength, row.value, row.valueOffset, row.valueLength);
        }
        return 0;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        cache.release();
        layers.release();
    }
}
