package org.payledger.storage.lsm;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Recent rows of one table, under an open-addressing hash index. One thread writes. Others read it as it was at a
 * {@link Mark}: a row that a pinned mark can see is never changed in place, but gets a new version that leads back to
 * the old one.
 */
final class Memtable extends Counted {
    /** The memtable at one moment: the end of its entries, and the first version and prefix of each key. */
    record Mark(int end, int[] firstVersions, long[] prefixes, int keys) {}

    /** Stands for a mark's end where every version counts. */
    static final int LATEST = Integer.MAX_VALUE;

    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
    static final int INDEX_BYTES_PER_KEY = 40;

    final Entries entries;
    final KeyOrder order;
    /** For a {@link RowCache}: whether the runs hold no row that it lacks. It is set before the cache is published. */
    boolean wholeTable;

    private final IndexPool indexes;
    private final long scrambler;
    private final AtomicInteger pins = new AtomicInteger();
    /** Each holds 32 bits of the key's hash, whose highest bits choose its place, above its newest version's address. */
    private volatile long[] slots;
    private int[] firstVersions;
    private long[] prefixes;
    private int keys;
    private int pinnedEnd;
    private long lowestPrefix = Long.MAX_VALUE;
    private long highestPrefix = Long.MIN_VALUE;

    Memtable(ChunkPool pool, int expectedKeys) {
        entries = new Entries(pool);
        order = new KeyOrder(entries);
        indexes = pool.indexes;
        scrambler = pool.scrambler;
        IndexPool.Index index = indexes.take(2 * Integer.highestOneBit(Math.max(8, expectedKeys + expectedKeys / 2)));
        slots = index.slots();
        firstVersions = index.firstVersions();
        prefixes = index.prefixes();
    }

    int keys() {
        return keys;
    }

    long bytes() {
        return entries.bytes() + (long) keys * INDEX_BYTES_PER_KEY;
    }

    boolean crowded() {
        return entries.crowded();
    }

    /** Writes a row, or a tombstone if the value's length is given as {@link Row#DELETED}. */
    void put(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength) {
        if (keyLength > Entries.MAX_KEY_BYTES) throw new IllegalArgumentException("a key of " + keyLength + " bytes");
        if (keys == firstVersions.length) grow();
        long[] table = slots;
        int tag = tag(Bytes.hash(key, 0, keyLength));
        int place = place(table, tag, key, 0, keyLength);
        int previous = place < 0 ? Entries.NONE : (int) table[place];
        if (previous != Entries.NONE && (previous >= pinnedEnd || pins.get() == 0)
                && entries.overwrite(previous, value, valueOffset, valueLength)) {
            return;
        }
        int address = entries.append(previous, key, keyLength, value, valueOffset, valueLength);
        if (previous == Entries.NONE) {
            long prefix = Bytes.prefix(key, 0, keyLength);
            prefixes[keys] = prefix;
            firstVersions[keys++] = address;
            lowestPrefix = Math.min(lowestPrefix, prefix);
            highestPrefix = Math.max(highestPrefix, prefix);
        }
        SLOTS.setRelease(table, place < 0 ? ~place : place, (long) tag << Integer.SIZE | address);
    }

    /** Points the row at the key's newest version below a mark's end, if it has one. */
    boolean find(Probe probe, int end, Row row) {
        if (probe.prefix < lowestPrefix || probe.prefix > highestPrefix) return false;
        int address = newest(probe.hash, probe.key, 0, probe.length, end);
        if (address == Entries.NONE) return false;
        entries.point(row, address);
        return true;
    }

    /**
     * Loads the slots of some hashes.
     *
     * @param prefetched gets the addresses that the other hashes seem to lead to
     * @return how many hashes lead to no entry; these are moved to the front, and so are their keys' prefixes
     */
    int sift(long[] hashes, long[] keyPrefixes, int count, int[] prefetched) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++)
            sum += table[home(table, tag(hashes[i]))];
        Prefetch.keep(sum);
        int missing = 0;
        for (int i = 0; i < count; i++) {
            int tag = tag(hashes[i]);
            int at = home(table, tag);
            long slot = (long) SLOTS.getAcquire(table, at);
            while (slot != 0 && (int) (slot >>> Integer.SIZE) != tag) {
                at = (at + 1) & (table.length - 1);
                slot = (long) SLOTS.getAcquire(table, at);
            }
            if (slot == 0) {
                keyPrefixes[missing] = keyPrefixes[i];
                hashes[missing++] = hashes[i];
            } else {
                prefetched[i - missing] = (int) slot;
            }
        }
        return missing;
    }

    /** Like {@link #sift}, and loads the entries too. */
    int prefetch(long[] hashes, int count, int[] scratch) {
        int missing = sift(hashes, hashes, count, scratch);
        entries.prefetch(scratch, 0, count - missing);
        return missing;
    }

    boolean reaches(long prefix) {
        return prefix <= highestPrefix;
    }

    /** Points the row at the newest version, below a mark's end, of the key whose first version is given. */
    void point(Row row, int firstVersion, int end) {
        entries.point(row, firstVersion);
        if (!entries.replaced(firstVersion)) return;
        long hash = Bytes.hash(row.key, row.keyOffset, row.keyLength);
        entries.point(row, newest(hash, row.key, row.keyOffset, row.keyLength, end));
    }

    /** Loads what {@link #point} will need for some first versions. */
    void prefetch(int[] versions, int from, int to, long[] hashes, int[] prefetched) {
        entries.prefetch(versions, from, to);
        Row row = new Row();
        int replaced = 0;
        for (int i = from; i < to; i++) {
            if (!entries.replaced(versions[i])) continue;
            entries.point(row, versions[i]);
            hashes[replaced++] = Bytes.hash(row.key, row.keyOffset, row.keyLength);
        }
        prefetch(hashes, replaced, prefetched);
    }

    private int newest(long hash, byte[] key, int offset, int length, int end) {
        long[] table = slots;
        int place = place(table, tag(hash), key, offset, length);
        if (place < 0) return Entries.NONE;
        int address = (int) (long) SLOTS.getAcquire(table, place);
        while (address >= end)
            address = entries.previous(address);
        return address;
    }

    /** The key's slot, or the complement of the empty slot where it would go. */
    private int place(long[] table, int tag, byte[] key, int offset, int length) {
        for (int at = home(table, tag);; at = (at + 1) & (table.length - 1)) {
            long slot = (long) SLOTS.getAcquire(table, at);
            if (slot == 0) return ~at;
            if ((int) (slot >>> Integer.SIZE) == tag && entries.hasKey((int) slot, key, offset, length)) return at;
        }
    }

    private int tag(long hash) {
        return (int) ((hash * scrambler) >>> Integer.SIZE);
    }

    private static int home(long[] table, int tag) {
        return tag >>> (Integer.numberOfLeadingZeros(table.length) + 1);
    }

    /** The old arrays are not recycled, since a reader or a mark may still have them. */
    private void grow() {
        IndexPool.Index index = indexes.take(2 * slots.length);
        long[] larger = index.slots();
        for (long slot : slots) {
            if (slot == 0) continue;
            int at = home(larger, (int) (slot >>> Integer.SIZE));
            while (larger[at] != 0)
                at = (at + 1) & (larger.length - 1);
            larger[at] = slot;
        }
        System.arraycopy(firstVersions, 0, index.firstVersions(), 0, keys);
        System.arraycopy(prefixes, 0, index.prefixes(), 0, keys);
        firstVersions = index.firstVersions();
        prefixes = index.prefixes();
        slots = larger;
    }

    /** Good until the next write. Only the writer may ask, unless the memtable is frozen. */
    Mark mark() {
        return new Mark(entries.end(), firstVersions, prefixes, keys);
    }

    /** A mark that stays good until {@link #unpin}. Only the writer may ask. */
    Mark pin() {
        retain();
        pins.incrementAndGet();
        pinnedEnd = entries.end();
        return mark();
    }

    void unpin() {
        pins.decrementAndGet();
        release();
    }

    @Override
    void dispose() {
        entries.recycle();
        indexes.give(new IndexPool.Index(slots, firstVersions, prefixes));
    }
}
