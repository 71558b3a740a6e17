package org.payledger.storage.lsm;

import java.util.Arrays;

/**
 * Sorts a memtable's keys when a scan or a flush first needs them, and after that only the new ones. Thread-safe: a
 * race repeats work.
 */
final class KeyOrder {
    private static final long ADDRESS_MASK = (1L << Entries.ADDRESS_BITS) - 1;

    private final Entries entries;
    private volatile int[] known = {};

    KeyOrder(Entries entries) {
        this.entries = entries;
    }

    /** At least the first {@code count} of the addresses, in key order. Their keys differ, and the list only grows. */
    int[] of(int[] addresses, int count) {
        int[] old = known;
        if (old.length >= count) return old;
        int[] fresh = sorted(addresses, old.length, count);

        if (old.length == 0) {
            known = fresh;
            return fresh;
        }
        int[] merged = new int[count];
        Row row = new Row();
        int taken = 0;
        for (int i = 0; i < fresh.length; i++) {
            int address = fresh[i];
            if (taken < old.length) {
                entries.point(row, address);
                int below = lowerBound(old, taken, row.copyKey());
                System.arraycopy(old, taken, merged, taken + i, below - taken);
                taken = below;
            }
            merged[taken + i] = address;
        }
        System.arraycopy(old, taken, merged, taken + fresh.length, old.length - taken);
        known = merged;
        return merged;
    }

    /** How many of the first {@code count} addresses {@link #of} has yet to sort. */
    int unsorted(int count) {
        return count - known.length;
    }

    /** A range of addresses whose keys differ, in key order. */
    int[] sorted(int[] addresses, int from, int to) {
        long[] items = new long[to - from];
        Arrays.setAll(items, i -> addresses[from + i]);
        sort(items, 0, items.length, 0, new RadixSort(items.length));
        int[] sorted = new int[items.length];
        Arrays.setAll(sorted, i -> (int) (items[i] & ADDRESS_MASK));
        return sorted;
    }

    /** The index of the first sorted address, at {@code from} or later, whose key is at least the given one. */
    int lowerBound(int[] sorted, int from, byte[] key) {
        Row row = new Row();
        int low = from;
        for (int high = sorted.length; low < high;) {
            int middle = (low + high) >>> 1;
            entries.point(row, sorted[middle]);
            if (row.compareKey(key, 0, key.length) < 0) low = middle + 1;
            else
                high = middle;
        }
        return low;
    }

    /** Sorts numbers that hold four bytes of the key above the address, and then each tie by the next four bytes. */
    private void sort(long[] items, int from, int to, int startDepth, RadixSort sorter) {
        int depth = startDepth;
        if (to - from < 2) return;
        long differences = loadDigits(items, from, to, depth);
        while (differences == 0) {
            depth += Integer.BYTES;
            differences = loadDigits(items, from, to, depth);
        }
        sorter.sort(items, from, to, differences);
        for (int start = from, end; start < to; start = end) {
            end = start + 1;
            while (end < to && (items[end] ^ items[start]) >>> Entries.ADDRESS_BITS == 0)
                end++;
            if (end - start > 1) sort(items, start, end, depth + Integer.BYTES, sorter);
        }
    }

    /** Returns the bits in which the digits differ. */
    private long loadDigits(long[] items, int from, int to, int depth) {
        long differences = 0;
        for (int i = from; i < to; i++) {
            long address = items[i] & ADDRESS_MASK;
            items[i] = entries.digit((int) address, depth) << Entries.ADDRESS_BITS | address;
            differences |= items[i] ^ items[from];
        }
        return differences & ~ADDRESS_MASK;
    }
}
