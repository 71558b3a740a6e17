package org.payledger.storage.lsm.memtable;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;

/**
 * The rows of a list of keys, as they were at a mark. Sorting them all would hold up the shard's thread for milliseconds,
 * and most scans stop early. So it sorts a <b>window</b> of keys after the start, and a wider one each time that runs out.
 */
public final class MemtableCursor implements Cursor {
    private static final int FIRST_WINDOW_KEYS = 64;
    private static final int WIDENING = 4;

    private final Entries entries;
    private final KeyList keys;
    /** It leaves out the list's keys before this one. */
    private final int first;
    private final int count;
    private final long mark;
    private final byte[] from;
    private final Row row = new Row();
    private @Nullable Prefetch space;
    private int[] window = {};
    private int index;
    private int loaded;
    private int wantedKeys = FIRST_WINDOW_KEYS;
    private boolean whole;
    private int lastAddress = Entries.NONE;

    /** @param toTheEnd whether every row will be read, so that windows would be wasted work */
    public MemtableCursor(Changes rows, long mark, byte[] from, boolean toTheEnd) {
        this(rows, 0, mark, from);
        if (toTheEnd || keys.unsorted(count) <= FIRST_WINDOW_KEYS) wantedKeys = count;
    }

    /**
     * For a thread that has the time to sort the list now and then: one cursor on the keys that have been sorted, and one on the
     * newer ones. Choosing a window goes through every key, which would make a listing's time grow with their square.
     */
    public static List<Cursor> forView(Changes rows, long mark, byte[] from) {
        int[] sorted = rows.keys().mostlySorted(rows.count());
        MemtableCursor older = new MemtableCursor(rows, 0, mark, from);
        older.whole = true;
        older.enter(sorted);
        return List.of(older, new MemtableCursor(rows, Math.min(sorted.length, rows.count()), mark, from));
    }

    private MemtableCursor(Changes rows, int first, long mark, byte[] from) {
        this.first = first;
        this.mark = mark;
        this.from = from;
        entries = rows.memtable().entries;
        keys = rows.keys();
        count = rows.count();
    }

    @Override
    public @Nullable Row next() {
        while (true) {
            while (index == window.length) {
                if (whole) return null;
                widen();
            }
            if (index >= loaded) prefetch();
            lastAddress = window[index++];
            if (!entries.readValue(lastAddress, mark, row)) continue;
            entries.readKey(lastAddress, row);
            return row;
        }
    }

    private void prefetch() {
        loaded = Math.min(index + Prefetch.ROWS, window.length);
        if (space == null) space = new Prefetch();
        entries.prefetch(window, index, loaded, mark, space);
    }

    private void widen() {
        int[] some = wantedKeys < (count - first) / WIDENING ? select() : null;
        whole |= some == null;
        wantedKeys *= WIDENING;
        enter(some != null ? some : first == 0 ? keys.sorted(count) : keys.sorted(first, count));
    }

    private void enter(int[] sorted) {
        window = sorted;
        loaded = 0;
        if (lastAddress == Entries.NONE) {
            index = keys.lowerBound(window, 0, from);
        } else {
            entries.readKey(lastAddress, row);
            index = keys.lowerBound(window, 0, row.copyKey()) + 1;
        }
    }

    /**
     * The keys whose first bytes lie between the start's and the lowest in a sample, which makes about as many as wanted.
     * Null if there are so many that it pays to sort all.
     */
    private int @Nullable [] select() {
        long low = KeyList.digitOf(Bytes.prefix(from, 0, from.length));
        long high = Long.MAX_VALUE;
        for (int i = first + wantedKeys - 1; i < count; i += wantedKeys) {
            if (keys.item(i) >= low) high = Math.min(high, keys.item(i) | Integer.MAX_VALUE);
        }
        long[] chosen = new long[wantedKeys];
        int taken = 0;
        for (int i = first; i < count; i++) {
            long item = keys.item(i);
            if (Long.compareUnsigned(item - low, high - low) > 0) continue;
            if (taken > (count - first) / WIDENING) return null;
            if (taken == chosen.length) chosen = Arrays.copyOf(chosen, 2 * taken);
            chosen[taken++] = item;
        }
        whole = high == Long.MAX_VALUE;
        return keys.sorted(chosen, taken);
    }
}
