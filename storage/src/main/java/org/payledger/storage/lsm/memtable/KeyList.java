package org.payledger.storage.lsm.memtable;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.Row;

/**
 * Some of a memtable's keys, each once, in the order of their writing. An <b>item</b> is a key's first four bytes above
 * an address of its entry. The keys are sorted when a scan or a flush first needs them, and after that only the new ones.
 * One thread adds. Others may use as many items as it has told them of; a race between them repeats work.
 */
public final class KeyList extends Counted {
    static final int ADDRESS_BITS = 31;

    private static final int CHUNK_ITEMS = ChunkPool.SMALL_BYTES / Long.BYTES;
    /** Placing a new key among sorted ones costs about as much as sorting this many afresh. */
    private static final int INSERTION_COST = 16;
    private static final int VISITS_PER_SORTED_KEY = 16;

    private final Chunks chunks;
    private final Entries entries;
    private final KeySort.Pool sorters;
    private final AtomicLong unsortedVisits = new AtomicLong();
    private int size;
    private volatile int[] known = {};

    KeyList(ChunkPool pool, KeySort.Pool sorters, Entries entries) {
        this.entries = entries;
        this.sorters = sorters;
        chunks = new Chunks(pool);
    }

    /** The first four bytes of a key that has a {@linkplain Bytes#prefix prefix}, in an item's place for them. */
    static long digitOf(long prefix) {
        return (prefix ^ Long.MIN_VALUE) >>> Integer.SIZE << ADDRESS_BITS;
    }

    static int addressOf(long item) {
        return (int) item & Integer.MAX_VALUE;
    }

    /** Only the writer may ask, unless it has finished with the list. */
    public int size() {
        return size;
    }

    void add(long prefix, int address) {
        if (size % CHUNK_ITEMS == 0) chunks.add(ChunkPool.SMALL_BYTES);
        Memory.putLong(placeOf(size++), digitOf(prefix) | address);
    }

    long item(int index) {
        return Memory.getLong(placeOf(index));
    }

    private long placeOf(int index) {
        return chunks.address(index / CHUNK_ITEMS, (long) (index % CHUNK_ITEMS) * Long.BYTES, Long.BYTES);
    }

    /** How many of the first {@code count} keys {@link #sorted(int)} has yet to sort. */
    int unsorted(int count) {
        return count - known.length;
    }

    /** The addresses of at least the first {@code count} keys, in key order. */
    public int[] sorted(int count) {
        int[] old = known;
        if (old.length >= count) return old;
        int from = count - old.length > count / INSERTION_COST ? 0 : old.length;
        int[] fresh = sorted(from, count);
        int[] all = from == 0 ? fresh : merge(old, fresh);
        known = all;
        return all;
    }

    /**
     * The addresses of the first keys, in key order, for a scan that will go through the rest of {@code count} itself. All
     * are sorted once such scans have taken about as long as that would.
     */
    int[] mostlySorted(int count) {
        int[] old = known;
        if (unsortedVisits.addAndGet(Math.max(0, count - old.length)) <= (long) VISITS_PER_SORTED_KEY * count)
            return old;
        unsortedVisits.set(0);
        return sorted(count);
    }

    /** The addresses of the keys from one index to just before another, in key order. */
    public int[] sorted(int from, int to) {
        return sorters.sort(entries, to - from, i -> item(from + i));
    }

    /** The addresses of some items, in key order. */
    public int[] sorted(long[] items, int count) {
        return sorters.sort(entries, count, i -> items[i]);
    }

    private int[] merge(int[] old, int[] fresh) {
        int[] merged = new int[old.length + fresh.length];
        Row row = new Row();
        int taken = 0;
        for (int i = 0; i < fresh.length; i++) {
            entries.readKey(fresh[i], row);
            int below = lowerBound(old, taken, Arrays.copyOf(row.key, row.keyLength));
            System.arraycopy(old, taken, merged, taken + i, below - taken);
            taken = below;
            merged[taken + i] = fresh[i];
        }
        System.arraycopy(old, taken, merged, taken + fresh.length, old.length - taken);
        return merged;
    }

    /** The index of the first sorted address, at {@code from} or later, whose key is at least the given one. */
    int lowerBound(int[] sorted, int from, byte[] key) {
        Row row = new Row();
        int low = from;
        for (int high = sorted.length; low < high;) {
            int middle = (low + high) >>> 1;
            entries.readKey(sorted[middle], row);
            if (row.compareKey(key, 0, key.length) < 0) low = middle + 1;
            else
                high = middle;
        }
        return low;
    }

    @Override
    protected void dispose() {
        chunks.recycle();
    }
}
