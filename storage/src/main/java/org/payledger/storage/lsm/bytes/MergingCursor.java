package org.payledger.storage.lsm.bytes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The union of several cursors. Of rows with the same key, it gives only the one from the earliest cursor. */
public final class MergingCursor implements Cursor {
    private final Cursor[] sources;
    private final Row[] rows;
    private final long[] prefixes;
    /** A binary heap of the numbers of the sources that have a row. */
    private final int[] heap;
    private int size;
    private boolean started;

    public MergingCursor(List<Cursor> newestFirst) {
        sources = newestFirst.toArray(Cursor[]::new);
        rows = new Row[sources.length];
        prefixes = new long[sources.length];
        heap = new int[sources.length];
        for (int source = 0; source < sources.length; source++) {
            if (load(source)) heap[size++] = source;
        }
        for (int at = size / 2 - 1; at >= 0; at--)
            sink(at);
    }

    @Override
    public @Nullable Row next() {
        if (started && size > 0) {
            // Shadowed rows go first, while the row last given is still there to compare with.
            for (int at = 1; at <= 2; at++) {
                while (at < size && compareKeys(heap[0], heap[at]) == 0)
                    step(at);
            }
            step(0);
        }
        started = true;
        return size == 0 ? null : rows[heap[0]];
    }

    private void step(int at) {
        if (!load(heap[at])) heap[at] = heap[--size];
        sink(at);
    }

    private boolean load(int source) {
        Row row = sources[source].next();
        if (row == null) return false;
        rows[source] = row;
        prefixes[source] = row.prefix();
        return true;
    }

    private void sink(int from) {
        int source = heap[from];
        int at = from;
        for (int child = 2 * at + 1; child < size; child = 2 * at + 1) {
            if (child + 1 < size && precedes(heap[child + 1], heap[child])) child++;
            if (!precedes(heap[child], source)) break;
            heap[at] = heap[child];
            at = child;
        }
        heap[at] = source;
    }

    private boolean precedes(int a, int b) {
        if (prefixes[a] != prefixes[b]) return prefixes[a] < prefixes[b];
        int order = compareKeys(a, b);
        return order < 0 || (order == 0 && a < b);
    }

    private int compareKeys(int a, int b) {
        if (prefixes[a] != prefixes[b]) return Long.compare(prefixes[a], prefixes[b]);
        return rows[a].compareKey(rows[b].key, rows[b].keyOffset, rows[b].keyLength);
    }
}
