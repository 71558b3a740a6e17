package org.payledger.storage.lsm.memtable;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.run.Probe;

/**
 * Finds a memtable's entries by <b>tag</b>, which is 32 bits of a key's hash. It is an extendible hash table: a tag's
 * high bits choose a page, and a full page splits in two, so growing never holds up the writer for long. A slot holds a
 * tag above an address, or 0. One thread writes, and any may read.
 */
final class HashIndex {
    private static final int PAGE_BITS = 15;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int OFFSET_MASK = PAGE_BYTES - Long.BYTES;
    private static final int PAGE_SLOTS = PAGE_BYTES / Long.BYTES;
    private static final int SMALL_PAGES = ChunkPool.SMALL_UP_TO_BYTES / PAGE_BYTES;
    private static final byte[] EMPTY_PAGE = new byte[PAGE_BYTES];

    private final Chunks chunks;
    private final Entries entries;
    private final int fullPageKeys;
    /** For each value of a tag's high bits, its page's address in {@link Memory}. */
    private volatile long[] directory;
    /** Odd while a page is being split. */
    private volatile int splits;
    /** Beside the directory: each page's number. */
    private int[] numbers;
    private int[] keysInPage = {};
    /** For each page, how many high bits its tags share. */
    private byte[] depths = {};
    private int pages;
    private long nextPage;
    private long chunkEnd;
    private long[] moving = {};

    /** Where the writer's last search found that a key would go. */
    private long vacancy;

    /** @param isSparse whether most searches are for new keys, which would go through a dozen slots of a fuller page */
    HashIndex(ChunkPool pool, Entries entries, long expectedKeys, boolean isSparse) {
        fullPageKeys = isSparse ? PAGE_SLOTS * 5 / 8 : PAGE_SLOTS * 4 / 5;
        this.entries = entries;
        chunks = new Chunks(pool);
        int depth = Long.SIZE - Long.numberOfLeadingZeros(expectedKeys * 9 / 8 / fullPageKeys);
        long[] first = new long[1 << depth];
        Arrays.setAll(first, _ -> newPage(depth, first.length > SMALL_PAGES));
        numbers = IntStream.range(0, pages).toArray();
        directory = first;
    }

    long bytes() {
        return (long) pages * PAGE_BYTES;
    }

    /** The address of a key's entry, or {@link Entries#NONE}. */
    int find(int tag, Probe probe) {
        while (true) {
            int before = splits;
            long page = pageOf(tag);
            for (int at = home(tag);; at = next(at)) {
                long slot = Memory.getLong(page + at);
                if (slot == 0) break;
                if (tagIn(slot) != tag) continue;
                VarHandle.acquireFence();
                if (entries.hasKey((int) slot, probe)) return (int) slot;
            }
            VarHandle.acquireFence();
            if (before == splits && (before & 1) == 0) return Entries.NONE;
            Thread.onSpinWait();
        }
    }

    /** The address in {@link Memory} of the slot at which a tag's search begins. */
    long firstSlot(int tag) {
        return pageOf(tag) + home(tag);
    }

    /** The entry that a tag seems to lead to. Only for the writer is {@link Entries#NONE} certain. */
    int guess(int tag) {
        long page = pageOf(tag);
        for (int at = home(tag);; at = next(at)) {
            long slot = Memory.getLong(page + at);
            if (slot == 0 || tagIn(slot) == tag) return (int) slot;
        }
    }

    /** Like {@link #find}, for the writer. If the key is new, {@link #fill} may follow. */
    int findForWriting(int tag, Probe probe) {
        long page = pageOf(tag);
        for (int at = home(tag);; at = next(at)) {
            long slot = Memory.getLong(page + at);
            vacancy = page + at;
            if (slot == 0 || (tagIn(slot) == tag && entries.hasKey((int) slot, probe))) return (int) slot;
        }
    }

    /** Makes the tag that {@link #findForWriting} has just missed lead to an entry. */
    void fill(int tag, int address) {
        VarHandle.releaseFence();
        Memory.putLong(vacancy, slot(tag, address));
        count(tag);
    }

    /** Makes a tag lead to an entry in place of another, or of {@link Entries#NONE} for a new key. */
    void set(int tag, int old, int address) {
        VarHandle.releaseFence();
        replace(pageOf(tag), old == Entries.NONE ? 0 : slot(tag, old), slot(tag, address));
        if (old == Entries.NONE) count(tag);
    }

    private void count(int newTag) {
        int number = numbers[placeIn(directory, newTag)];
        if (++keysInPage[number] >= fullPageKeys) split(number, newTag);
    }

    private static void replace(long page, long old, long slot) {
        int at = home(tagIn(slot));
        while (Memory.getLong(page + at) != old)
            at = next(at);
        Memory.putLong(page + at, slot);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private void split(int number, int tag) {
        int depth = ++depths[number];
        if (directory.length < 1 << depth) doubleDirectory();
        long page = pageOf(tag);
        long sibling = newPage(depth, false);
        if (moving.length == 0) moving = new long[PAGE_BYTES / Long.BYTES];
        Arrays.setAll(moving, i -> Memory.getLong(page + (long) i * Long.BYTES));
        splits++;
        VarHandle.storeStoreFence();
        for (int at = 0; at < PAGE_BYTES; at += Long.BYTES)
            Memory.putLong(page + at, 0);
        keysInPage[number] = 0;
        for (long slot : moving) {
            if (slot == 0) continue;
            boolean leaves = slot << (depth - 1) < 0;
            replace(leaves ? sibling : page, 0, slot);
            keysInPage[leaves ? pages - 1 : number]++;
        }
        VarHandle.releaseFence();
        int span = directory.length >>> depth;
        int from = (placeIn(directory, tag) & -span) | span;
        Arrays.fill(numbers, from, from + span, pages - 1);
        for (int i = from; i < from + span; i++)
            directory[i] = sibling;
        splits++;
    }

    private void doubleDirectory() {
        long[] old = directory;
        int[] oldNumbers = numbers;
        numbers = IntStream.range(0, 2 * old.length).map(i -> oldNumbers[i / 2]).toArray();
        directory = IntStream.range(0, 2 * old.length).mapToLong(i -> old[i / 2]).toArray();
    }

    private long newPage(int depth, boolean manyFollow) {
        if (nextPage == chunkEnd) {
            ChunkPool.Chunk chunk = chunks
                    .add(manyFollow || pages >= SMALL_PAGES ? ChunkPool.LARGE_BYTES : ChunkPool.SMALL_BYTES);
            nextPage = chunk.address;
            chunkEnd = nextPage + chunk.size;
            keysInPage = Arrays.copyOf(keysInPage, pages + chunk.size / PAGE_BYTES);
            depths = Arrays.copyOf(depths, keysInPage.length);
        }
        Memory.put(nextPage, EMPTY_PAGE, 0, PAGE_BYTES);
        depths[pages++] = (byte) depth;
        nextPage += PAGE_BYTES;
        return nextPage - PAGE_BYTES;
    }

    void recycle() {
        directory = new long[0];
        chunks.recycle();
    }

    private long pageOf(int tag) {
        long[] all = directory;
        return all[placeIn(all, tag)];
    }

    private static int placeIn(long[] directory, int tag) {
        return (int) ((Integer.toUnsignedLong(tag) * directory.length) >>> Integer.SIZE);
    }

    private static int home(int tag) {
        return tag * Long.BYTES & OFFSET_MASK;
    }

    private static int next(int at) {
        return (at + Long.BYTES) & OFFSET_MASK;
    }

    private static int tagIn(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private static long slot(int tag, int address) {
        return (long) tag << Integer.SIZE | address;
    }
}
