package org.payledger.storage.lsm;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A memtable's rows as they were at a mark. Sorting them all would hold up the shard's thread for milliseconds, and most
 * scans stop early. So it sorts a <b>window</b> of keys after the start, and a wider one each time that runs out.
 */
final class MemtableCursor implements Cursor {
    private static final int FIRST_WINDOW_KEYS = 64;
    private static final int WIDENING = 4;

    private final Memtable memtable;
    private final Entries entries;
    private final KeyOrder order;
    private final Memtable.Mark mark;
    private final byte[] from;
    private final Row row = new Row();
    private final long[] hashes = new long[Prefetch.ROWS];
    private final int[] addresses = new int[Prefetch.ROWS];
    private int[] window = {};
    private int index;
    private int wantedKeys;
    private boolean whole;
    private int lastAddress = Entries.NONE;

    /** @param toTheEnd whether every row will be read, so that windows would be wasted work */
    MemtableCursor(Memtable memtable, Memtable.Mark mark, byte[] from, boolean toTheEnd) {
        this.memtable = memtable;
        this.mark = mark;
        this.from = from;
        entries = memtable.entries;
        order = memtable.order;
        wantedKeys = toTheEnd || order.unsorted(mark.keys()) <= FIRST_WINDOW_KEYS ? mark.keys() : FIRST_WINDOW_KEYS;
    }

    @Override
    public @Nullable Row next() {
        while (true) {
            while (index == window.length) {
                if (whole) return null;
                widen();
            }
            if (index % Prefetch.ROWS == 0) prefetch();
            int address = window[index++];
            if (address >= mark.end()) continue;
            lastAddress = address;
            memtable.point(row, address, mark.end());
            return row;
        }
    }

    private void prefetch() {
        int to = Math.min(index + Prefetch.ROWS, window.length);
        memtable.prefetch(window, index, to, hashes, addresses);
    }

    private void widen() {
        int[] some = wantedKeys < mark.keys() / WIDENING ? select() : null;
        whole |= some == null;
        window = some == null ? order.of(mark.firstVersions(), mark.keys()) : order.sorted(some, 0, some.length);
        wantedKeys *= WIDENING;
        if (lastAddress == Entries.NONE) {
            index = order.lowerBound(window, 0, from);
        } else {
            entries.point(row, lastAddress);
            index = order.lowerBound(window, 0, row.copyKey()) + 1;
        }
    }

    /**
     * The keys whose prefixes lie between the start's and the lowest in a sample, which makes about as many as wanted.
     * Null if there are so many that it pays to sort all, since that order is kept.
     */
    private int @Nullable [] select() {
        long[] prefixes = mark.prefixes();
        long low = Bytes.prefix(from, 0, from.length);
        long high = Long.MAX_VALUE;
        for (int i = 0; i < mark.keys(); i += wantedKeys) {
            if (prefixes[i] >= low) high = Math.min(high, prefixes[i]);
        }
        int[] chosen = new int[wantedKeys];
        int count = 0;
        for (int i = 0; i < mark.keys(); i++) {
            if (Long.compareUnsigned(prefixes[i] - low, high - low) > 0) continue;
            if (count > mark.keys() / WIDENING) return null;
            if (count == chosen.length) chosen = Arrays.copyOf(chosen, 2 * count);
            chosen[count++] = mark.firstVersions()[i];
        }
        whole = high == Long.MAX_VALUE;
        return Arrays.copyOf(chosen, count);
    }
}
