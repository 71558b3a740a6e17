package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of one table's keys in which the writer's scans have found many tombstones and no row. Later scans jump over them, so a table
 * that is used as a queue does not get slower with every row that has left it. They are only in memory, and change no result. Only the
 * writer may change them, and a view gets a {@link #copy}.
 */
final class DeletedRanges {
    /** Fewer tombstones than this are passed as quickly as a cursor is opened. */
    static final int LEAST_TOMBSTONES = 256;
    private static final int MOST_RANGES = 64;

    /** From a key to just before another, with about so many tombstones. */
    static final class Range {
        final byte[] from;
        final byte[] to;
        final long tombstones;

        Range(byte[] from, byte[] to, long tombstones) {
            this.from = from;
            this.to = to;
            this.tombstones = tombstones;
        }
    }

    /** In order, and disjoint. It is replaced and never changed. */
    private List<Range> ranges = List.of();
    private long puts;
    /** How many tombstones scans have gone through one by one. */
    long passed;

    DeletedRanges copy() {
        var copy = new DeletedRanges();
        copy.ranges = ranges;
        return copy;
    }

    /** How many rows have been put. A scan may miss those that were put after it began. */
    long puts() {
        return puts;
    }

    @Nullable
    Range around(byte[] key, int length) {
        int low = 0;
        for (int high = ranges.size(); low < high;) {
            int middle = (low + high) >>> 1;
            Range range = ranges.get(middle);
            if (compare(key, length, range.from) < 0) high = middle;
            else if (compare(key, length, range.to) >= 0) low = middle + 1;
            else
                return range;
        }
        return null;
    }

    /** Must be told of every row that is put. */
    void put(byte[] key, int length) {
        puts++;
        Range range = ranges.isEmpty() ? null : around(key, length);
        if (range == null) return;
        byte[] live = Arrays.copyOf(key, length);
        replace(range, new Range(range.from, live, range.tombstones / 2),
                new Range(after(live), range.to, range.tombstones / 2));
    }

    /** Takes a range that has no row now. */
    void add(Range range) {
        replace(range, range);
    }

    /** The least key that is greater. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private void replace(Range old, Range... parts) {
        List<Range> next = new ArrayList<>(ranges);
        next.removeIf(range -> Arrays.compareUnsigned(range.from, old.to) < 0
                && Arrays.compareUnsigned(old.from, range.to) < 0);
        for (Range part : parts) {
            if (part.tombstones >= LEAST_TOMBSTONES && Arrays.compareUnsigned(part.from, part.to) < 0) next.add(part);
        }
        ranges = next.stream().sorted(Comparator.comparingLong(range -> -range.tombstones)).limit(MOST_RANGES)
                .sorted(Comparator.comparing(range -> range.from, Arrays::compareUnsigned)).toList();
    }

    private static int compare(byte[] key, int length, byte[] other) {
        return Arrays.compareUnsigned(key, 0, length, other, 0, other.length);
    }
}
