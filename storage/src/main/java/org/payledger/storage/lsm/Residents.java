package org.payledger.storage.lsm;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.memtable.Entries;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.memtable.UndoLog;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;

/** Decides which tables are {@linkplain Memtable resident}. */
final class Residents {
    /** A table's changes are flushed before they are so many that sorting them would take much memory. */
    static final int MAX_CHANGED_KEYS = 1 << 20;
    /** A resident table that is smaller than this is never worth giving up. */
    static final long SMALL_TABLE_BYTES = 1 << 18;

    /** The writer copies no more rows than this to be rid of garbage. */
    private static final int MAX_COPIED_BYTES = 4 << 20;
    private static final int MIN_GARBAGE_BYTES = 1 << 18;
    private static final int LEAST_ROW_BYTES = 40;

    private Residents() {}

    /** The newer runs mostly repeat the rows of the largest. */
    static long rowsOf(Tree tree) {
        return tree.peek().infos().stream().mapToLong(RunInfo::rows).max().orElse(0);
    }

    /** Whether a table is of a kind that may be resident, and may fit in what is left. */
    static boolean mayFit(Tree tree) {
        long room = Math.min(tree.storage.spareResidentBytes(), tree.storage.maxResidentBytes(tree.shape));
        return tree.shape.use() == Shape.Use.REWRITTEN && (rowsOf(tree) == 0 || rowsOf(tree) * LEAST_ROW_BYTES <= room);
    }

    /** Whether its store should open without waiting for it to be loaded. */
    static boolean isLarge(Tree tree) {
        return rowsOf(tree) * LEAST_ROW_BYTES > tree.storage.maxAwaitedBytes();
    }

    /** Every row may move once, as those of earlier releases do, without making it so. */
    static boolean isMostlyGarbage(Memtable table) {
        return table.entries.garbageBytes() > Math.max(MIN_GARBAGE_BYTES, table.entries.bytes() / 3 * 2);
    }

    /** A copy of a table without its garbage, or null if making one would take too long. */
    static @Nullable Memtable compact(Memtable table, Probe key, Supplier<Memtable> empty) {
        Entries entries = table.entries;
        if (entries.bytes() - entries.garbageBytes() > MAX_COPIED_BYTES) return null;
        Memtable copy = empty.get();
        Cursor all = entries.inPlace(entries.lastAddress(), UndoLog.LATEST, true);
        // The copy inherits any difference between the rows and their sum.
        copy.expectUnchanged(table.sum());
        Cursor rows = () -> {
            Row row = all.next();
            if (row != null) copy.expectUnchanged(-row.term());
            return row;
        };
        Prefetch window = new Prefetch();
        for (boolean more = true; more;)
            more = copy.load(rows, key, window);
        return copy;
    }
}
