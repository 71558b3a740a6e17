package org.payledger.storage.lsm.memtable;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.RowHash;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.Probe;

/**
 * Rows of one table in memory, under a hash index. One thread writes. Others read it as it was at a mark of the
 * {@link UndoLog}. Most memtables are frozen when full, and go once they are flushed. A <b>resident</b> one holds its
 * whole table and stays: only its {@link Changes} are flushed.
 */
public final class Memtable extends Counted {
    /** Rows that are written once more would otherwise move, since their varints grow. */
    private static final int RESIDENT_ROOM_BYTES = 4;
    private static final int MAX_LISTED_KEYS = 1 << 20;

    private static final AtomicInteger MADE = new AtomicInteger();

    public final Entries entries;
    public final boolean resident;
    /** Its size when it was frozen for good, or 0. */
    public volatile long frozenBytes;

    /** A row's <b>place</b> is this number above the address of its entry. */
    private final int number = MADE.incrementAndGet();
    private final ChunkPool chunks;
    private final KeySort.Pool sorters;
    private final UndoLog undo;
    private final HashIndex index;
    private final Consumer<Memtable> whenUnused;
    private KeyList changed;
    /** The rows with lower stamps are not among the changed ones. */
    private long changedSince = UndoLog.LOADED + 1;
    private @Nullable KeyList all;
    private final Row replaced = new Row();
    /** What the {@linkplain Row#term terms} of all its rows and tombstones should add up to, and those of the changed ones. */
    private long sum;
    private long changedSum;
    /** By how much the rows were last seen to differ from the sum. */
    private long excess;
    private int keys;
    private long lowestPrefix = Long.MAX_VALUE;
    private long highestPrefix = Long.MIN_VALUE;

    /** @param whenUnused sees to it that {@link #recycle} is called */
    public Memtable(ChunkPool chunks, KeySort.Pool sorters, UndoLog undo, boolean resident, long expectedKeys,
            Consumer<Memtable> whenUnused) {
        this.chunks = chunks;
        this.sorters = sorters;
        this.undo = undo;
        this.resident = resident;
        this.whenUnused = whenUnused;
        entries = new Entries(chunks, undo, resident ? RESIDENT_ROOM_BYTES : 0);
        index = new HashIndex(chunks, entries, expectedKeys, !resident);
        changed = newList();
        all = resident && expectedKeys <= MAX_LISTED_KEYS ? newList() : null;
    }

    private KeyList newList() {
        return new KeyList(chunks, sorters, entries);
    }

    public int keys() {
        return keys;
    }

    /** It counts the index as no emptier than a growing one, so that one made for many keys is not full at once. */
    public long bytes() {
        return entries.bytes() + Math.min(index.bytes(), 26L * keys)
                + (long) Long.BYTES * (changed.size() + (all == null ? 0 : keys));
    }

    /** The keys that were written since the last {@link #takeChanges}. */
    public KeyList changed() {
        return changed;
    }

    /** Every key of a resident memtable, unless they are very many. */
    @Nullable
    public KeyList all() {
        return all;
    }

    public long lowestPrefix() {
        return lowestPrefix;
    }

    public long sum() {
        return sum;
    }

    public long changedSum() {
        return changedSum;
    }

    /** Takes the {@linkplain Row#term term} of a row that is about to be put. */
    public void expect(long term) {
        sum += term;
        changedSum += term;
    }

    /** Takes the term of a row that it should have been loaded with, but was not. */
    public void expectUnchanged(long term) {
        sum += term;
    }

    /** Takes the difference between its rows and their sum. Any thread may call it. */
    public synchronized void noteExcess(long difference, Runnable ifChanged) {
        if (difference != excess) ifChanged.run();
        excess = difference;
    }

    /** Starts a new list of changes at a mark that has just been opened. The caller releases the old one. */
    public KeyList takeChanges(long mark) {
        KeyList taken = changed;
        changed = newList();
        changedSince = mark;
        changedSum = 0;
        return taken;
    }

    /** Writes a row, or a tombstone if the value's length is given as {@link Row#DELETED}. */
    public void put(Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        int address = index.findForWriting(key.tag, key);
        if (address == Entries.NONE) {
            int added = add(undo.position(), key, value, valueOffset, valueLength, checksum);
            index.fill(key.tag, added);
            changed.add(key.prefix, added);
        } else {
            overwrite(address, key, value, valueOffset, valueLength, checksum);
        }
    }

    /** The same for a key that has not been hashed, and need not be if its row lies at the given place. */
    public void put(Probe key, long place, byte[] value, int valueOffset, int valueLength, int checksum) {
        if ((int) (place >>> Integer.SIZE) == number && isAt((int) place, key))
            overwrite((int) place, key, value, valueOffset, valueLength, checksum);
        else
            put(key.hashed(), value, valueOffset, valueLength, checksum);
    }

    public long placeOf(int address) {
        return (long) number << Integer.SIZE | address;
    }

    /** Whether a key's entry has an address, which may be that of any entry or {@link Entries#NONE}, and has not moved from it. */
    public boolean isAt(int address, Probe key) {
        return address != Entries.NONE && entries.isHomeOf(address, key);
    }

    private void overwrite(int address, Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        long stamp = entries.stamp(address);
        long gone = termAt(address, key);
        sum -= gone;
        if (stamp < changedSince) changed.add(key.prefix, address);
        else
            changedSum -= gone;
        if (stamp < Math.max(changedSince, undo.newestMark())) entries.restamp(address);
        int moved = entries.overwrite(address, key, value, valueOffset, valueLength, checksum);
        if (moved != address) index.set(key.hashed().tag, address, moved);
    }

    private long termAt(int address, Probe key) {
        entries.readValue(address, UndoLog.LATEST, replaced);
        long hash = RowHash.of(key.bytes, key.offset, key.length, replaced.value, 0, replaced.valueLength);
        replaced.value = Bytes.unlessLarge(replaced.value);
        return RowHash.term(hash);
    }

    /**
     * The sum of its rows at a mark, each as a look-up finds it.
     *
     * @param lastAddress that of its entries at the mark
     * @param eachWindow may throw to end it
     */
    public long addUp(int lastAddress, long mark, Probe.Placing placing, Runnable eachWindow) {
        Probe[] probes = new Probe[Prefetch.ROWS];
        Row[] rows = new Row[Prefetch.ROWS];
        Arrays.setAll(probes, _ -> new Probe(placing));
        Arrays.setAll(rows, _ -> new Row());
        long[] slots = new long[Prefetch.ROWS];
        long total = 0;
        int address = Entries.NONE;
        for (int count = Prefetch.ROWS; count == Prefetch.ROWS;) {
            eachWindow.run();
            for (count = 0; count < Prefetch.ROWS
                    && (address = entries.rowAfter(address, lastAddress)) != Entries.NONE; count++) {
                entries.readKey(address, rows[count]);
                slots[count] = index.firstSlot(probes[count].set(rows[count].key, 0, rows[count].keyLength).tag);
            }
            Memory.prefetch(slots, count);
            for (int i = 0; i < count; i++) {
                if (find(probes[i], mark, rows[i])) total += rows[i].term();
            }
        }
        return total;
    }

    /**
     * Adds some rows that the runs hold too, under keys that are new here, before any reader sees the memtable.
     *
     * @return whether any may be left
     */
    public boolean load(Cursor rows, Probe key, Prefetch window) {
        int count = 0;
        for (Row row; count < Prefetch.ROWS && (row = rows.next()) != null;) {
            if (row.deleted()) continue;
            long term = row.term();
            sum += term;
            key.set(row.key, row.keyOffset, row.keyLength);
            window.addresses[count] = add(UndoLog.LOADED, key, row.value, row.valueOffset, row.valueLength,
                    checksumOf(row, term));
            window.places[count] = index.firstSlot(key.tag);
            window.tags[count++] = key.tag;
        }
        Memory.prefetch(window.places, count);
        for (int i = 0; i < count; i++)
            index.set(window.tags[i], Entries.NONE, window.addresses[i]);
        return count == Prefetch.ROWS;
    }

    /** Loads a later row or tombstone, in place of any that was loaded under its key. No reader may have seen the memtable. */
    public void reload(Row row, Probe key) {
        key.set(row.key, row.keyOffset, row.keyLength);
        int address = index.findForWriting(key.tag, key);
        if (address == Entries.NONE && row.deleted()) return;
        long term = row.term();
        int checksum = checksumOf(row, term);
        sum += term;
        if (address == Entries.NONE) {
            index.fill(key.tag, add(UndoLog.LOADED, key, row.value, row.valueOffset, row.valueLength, checksum));
            return;
        }
        sum -= termAt(address, key);
        int moved = entries.overwrite(address, key, row.value, row.valueOffset, row.valueLength, checksum);
        if (moved != address) index.set(key.tag, address, moved);
    }

    private static int checksumOf(Row row, long term) {
        return (int) (row.checksum == Row.NO_CHECKSUM ? term : row.checksum);
    }

    private int add(long stamp, Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        int address = entries.add(stamp, key, value, valueOffset, valueLength, checksum);
        if (key.prefix < lowestPrefix) lowestPrefix = key.prefix;
        if (key.prefix > highestPrefix) highestPrefix = key.prefix;
        keys++;
        if (all != null) list(all, key, address);
        return address;
    }

    private void list(KeyList list, Probe key, int address) {
        list.add(key.prefix, address);
        if (keys <= MAX_LISTED_KEYS) return;
        list.release();
        all = null;
    }

    /** An address of a key's entry, or {@link Entries#NONE}. */
    public int locate(Probe key) {
        return key.prefix < lowestPrefix || key.prefix > highestPrefix ? Entries.NONE : index.find(key.tag, key);
    }

    /** Copies a key's value or tombstone at a mark to a row, if it has one. */
    public boolean find(Probe key, long mark, Row row) {
        int address = locate(key);
        return address != Entries.NONE && entries.readValue(address, mark, row);
    }

    /** Whether a key that was not found may have an entry, whose own copy of the key has changed. It overwrites the row. */
    public boolean hasMislaid(Probe key, long mark, Row row) {
        int address = index.guess(key.tag);
        VarHandle.acquireFence();
        if (address == Entries.NONE || !entries.readValue(address, mark, row)) return false;
        entries.readKey(address, row);
        return !row.isAsWritten(row.key, 0, row.keyLength);
    }

    /**
     * Loads the slots of the keys in a window, and the entries that they lead to.
     *
     * @param wanted a bit for each key to look for
     * @return those of the bits whose keys are not here; a few others may not be either
     */
    public long sift(Prefetch window, long wanted) {
        int count = 0;
        for (long left = wanted; left != 0; left &= left - 1)
            window.places[count++] = index.firstSlot(window.tags[Long.numberOfTrailingZeros(left)]);
        Memory.prefetch(window.places, count);
        long missing = 0;
        int found = 0;
        for (long left = wanted; left != 0; left &= left - 1) {
            int address = index.guess(window.tags[Long.numberOfTrailingZeros(left)]);
            if (address == Entries.NONE) missing |= Long.lowestOneBit(left);
            else
                window.addresses[found++] = address;
        }
        VarHandle.acquireFence();
        entries.prefetch(window.addresses, 0, found, window.mark, window);
        return missing;
    }

    public boolean reaches(long prefix) {
        return prefix <= highestPrefix;
    }

    @Override
    protected void dispose() {
        whenUnused.accept(this);
    }

    public void recycle() {
        entries.recycle();
        index.recycle();
        changed.release();
        if (all != null) all.release();
    }
}
