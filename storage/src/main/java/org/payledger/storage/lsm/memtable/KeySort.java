package org.payledger.storage.lsm.memtable;

import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntToLongFunction;

/**
 * Sorts the items of a {@link KeyList} by their keys: by the four bytes that each holds, and then each tie by the next
 * four. It is a radix sort from the highest bits down, so only the first pass leaves the processor's caches.
 */
public final class KeySort {
    /** Lends out sorters, whose arrays would otherwise live long enough to fill the old generation. Thread-safe. */
    public static final class Pool {
        /** A sorter can hold 20 MB, so one is kept for each 400 MB of heap. */
        private final Queue<KeySort> idle = new LinkedBlockingQueue<>(
                Math.clamp(Runtime.getRuntime().maxMemory() / (400 << 20), 1, Integer.MAX_VALUE));

        /** Returns the items' addresses. */
        int[] sort(Entries entries, int count, IntToLongFunction item) {
            KeySort sorter = Objects.requireNonNullElseGet(idle.poll(), KeySort::new);
            int[] sorted = sorter.sort(entries, count, item);
            idle.offer(sorter);
            return sorted;
        }
    }

    private static final int FEW = 24;
    private static final int MAX_PASS_BITS = 10;
    private static final int DIGIT_SHIFT = KeyList.ADDRESS_BITS;

    private long[] items = {};
    private long[] scratch = {};
    private final int[] starts = new int[1 << MAX_PASS_BITS];

    private int[] sort(Entries entries, int count, IntToLongFunction item) {
        if (items.length < count) {
            items = new long[count + count / 4];
            scratch = new long[items.length];
        }
        long differing = 0;
        for (int i = 0; i < count; i++) {
            items[i] = item.applyAsLong(i);
            differing |= items[i] ^ items[0];
        }
        // Bytes that all keys share would leave ties, which are read at random. As yet the entries are in the order of memory.
        int shared = Long.numberOfLeadingZeros(differing >>> DIGIT_SHIFT << Integer.SIZE) / Byte.SIZE;
        int depth = shared < 2 ? 0 : Math.min(shared, Integer.BYTES);
        for (int i = 0; depth > 0 && i < count; i++)
            setDigit(i, entries.digit(KeyList.addressOf(items[i]), depth));
        sortKeys(entries, 0, count, depth);
        int[] sorted = new int[count];
        for (int i = 0; i < count; i++)
            sorted[i] = KeyList.addressOf(items[i]);
        return sorted;
    }

    /** Sorts items that hold their keys' bytes at a depth, before which the keys agree. */
    private void sortKeys(Entries entries, int from, int to, int depth) {
        sortDigits(from, to);
        for (int start = from, end; start < to; start = end) {
            end = endOfTie(start, to, DIGIT_SHIFT);
            if (end - start > 1) sortTie(entries, start, end, depth + Integer.BYTES);
        }
    }

    private void sortTie(Entries entries, int from, int to, int startDepth) {
        int longest = 0;
        for (int i = from; i < to; i++)
            longest = Math.max(longest, entries.keyLength(KeyList.addressOf(items[i])));
        for (int depth = startDepth; depth < longest; depth += Integer.BYTES) {
            for (int i = from; i < to; i++)
                setDigit(i, entries.digit(KeyList.addressOf(items[i]), depth));
            if (endOfTie(from, to, DIGIT_SHIFT) == to) continue;
            sortKeys(entries, from, to, depth);
            return;
        }
        // These keys differ only in how many zeros they end with.
        for (int i = from; i < to; i++)
            setDigit(i, entries.keyLength(KeyList.addressOf(items[i])));
        sortDigits(from, to);
    }

    private void setDigit(int index, long digit) {
        items[index] = digit << DIGIT_SHIFT | KeyList.addressOf(items[index]);
    }

    private int endOfTie(int start, int to, int shift) {
        int end = start + 1;
        while (end < to && (items[end] ^ items[start]) >>> shift == 0)
            end++;
        return end;
    }

    private void sortDigits(int from, int to) {
        if (to - from <= FEW) {
            insertEach(from, to);
            return;
        }
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        for (int i = from; i < to; i++) {
            lowest = Math.min(lowest, items[i]);
            highest = Math.max(highest, items[i]);
        }
        if ((lowest ^ highest) >>> DIGIT_SHIFT == 0) return;
        int bits = Math.min(MAX_PASS_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(DIGIT_SHIFT, Long.SIZE - Long.numberOfLeadingZeros(lowest ^ highest) - bits);
        int largest = distribute(from, to, shift, (1 << bits) - 1);
        if (largest <= FEW) {
            insertEach(from, to);
            return;
        }
        for (int start = from, end; start < to; start = end) {
            end = endOfTie(start, to, shift);
            sortDigits(start, end);
        }
    }

    /** Sorts by some bits, and returns the most items that agree in them. */
    private int distribute(int from, int to, int shift, int mask) {
        Arrays.fill(starts, 0, mask + 1, 0);
        for (int i = from; i < to; i++)
            starts[(int) (items[i] >>> shift) & mask]++;
        int largest = 0;
        for (int bucket = 0, next = 0; bucket <= mask; bucket++) {
            int count = starts[bucket];
            largest = Math.max(largest, count);
            starts[bucket] = next;
            next += count;
        }
        for (int i = from; i < to; i++)
            scratch[starts[(int) (items[i] >>> shift) & mask]++] = items[i];
        System.arraycopy(scratch, 0, items, from, to - from);
        return largest;
    }

    private void insertEach(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long item = items[i];
            int at = i;
            for (; at > from && items[at - 1] > item; at--)
                items[at] = items[at - 1];
            items[at] = item;
        }
    }
}
