package org.payledger.storage.lsm;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.DeletedRanges.Range;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;

/** One scan's rows without their tombstones. It jumps over the {@link DeletedRanges}, and adds those that it finds. */
final class LiveRows implements Cursor {
    private final DeletedRanges deleted;
    private final Function<byte[], Cursor> cursorFrom;
    private final boolean learns;
    private final long putsBefore;
    private Cursor rows;
    /** The stretch without a row that has been passed since the last one, if any. */
    private byte @Nullable [] from;
    private byte[] to;
    private long tombstones;
    private long visited;

    /** @param learns whether it is the writer's scan, and leaves out no run */
    LiveRows(DeletedRanges deleted, byte[] start, Function<byte[], Cursor> cursorFrom, boolean learns) {
        this.deleted = deleted;
        this.cursorFrom = cursorFrom;
        this.learns = learns;
        putsBefore = deleted.puts();
        from = start;
        to = start;
        Range known = deleted.around(start, start.length);
        rows = known == null ? cursorFrom.apply(start) : jumpOver(known);
    }

    @Override
    public @Nullable Row next() {
        Row row = rows.next();
        for (; row != null && row.deleted(); row = rows.next())
            pass(row.copyKey());
        if (from != null && visited >= DeletedRanges.LEAST_TOMBSTONES && learns && deleted.puts() == putsBefore)
            deleted.add(new Range(from, to, tombstones));
        from = null;
        tombstones = 0;
        visited = 0;
        return row;
    }

    private void pass(byte[] key) {
        if (from == null) from = key;
        Range known = deleted.around(key, key.length);
        if (known != null) {
            rows = jumpOver(known);
        } else {
            to = DeletedRanges.after(key);
            tombstones++;
            visited++;
            deleted.passed++;
        }
    }

    private Cursor jumpOver(Range known) {
        if (from == null || Arrays.compareUnsigned(known.from, from) < 0) from = known.from;
        to = known.to;
        tombstones += known.tombstones;
        return cursorFrom.apply(known.to);
    }
}
