package org.payledger.storage.lsm.memtable;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BloomFilter;
import org.payledger.storage.lsm.run.Probe;

/**
 * A memtable's rows, packed into chunks. An entry is overwritten in place, after its old value has gone to the
 * {@link UndoLog} if a mark needs it. One that no longer fits moves, and leaves its new <b>address</b> behind. One thread
 * writes; others may read the entries whose addresses were safely published to them.
 *
 * <pre>
 * int64 header:  48 bits stamp, or the new address | 2 bits state | 14 bits key length
 * int32 lengths: 27 bits value length + 1 | 5 bits spare bytes
 * int32 checksum: see Row
 * key | value | spare bytes
 * </pre>
 */
public final class Entries {
    public static final int NONE = 0;

    private static final int MAX_VALUE_BYTES = 1 << 26;
    private static final int STAMP_SHIFT = 16;
    /** The state of a row that no open mark knows an earlier value of. */
    private static final long FIRST = 1 << 14;
    private static final long MOVED = 1 << 15;
    private static final int SPARE_BITS = 5;
    private static final int MAX_SPARE = (1 << SPARE_BITS) - 1;
    private static final int LENGTHS = Long.BYTES;
    private static final int CHECKSUM = LENGTHS + Integer.BYTES;
    private static final int KEY = CHECKSUM + Integer.BYTES;
    private static final int ALIGNMENT = 8;
    private static final int SMALL_CHUNKS = ChunkPool.SMALL_UP_TO_BYTES / ChunkPool.SMALL_BYTES;
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(ChunkPool.LARGE_BYTES / ALIGNMENT);
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    private static final int FIRST_ADDRESS = 1;
    /** A chunk ends with at least this much, for a header of 0, and so that loading ahead stays within it. */
    private static final int TAIL_BYTES = 2 * BloomFilter.LINE_BYTES;

    private final Chunks chunks;
    private final UndoLog undo;
    private final int room;
    private ChunkPool.Chunk last;
    private int used = FIRST_ADDRESS * ALIGNMENT;
    private int lastAddress;
    /** That of the last entry, from which any thread guesses the others'. */
    private int lastSize = ALIGNMENT;
    private long bytes;
    private long garbageBytes;

    /** @param room how many bytes a value may grow by before its entry must move */
    public Entries(ChunkPool pool, UndoLog undo, int room) {
        this.undo = undo;
        this.room = room;
        chunks = new Chunks(pool);
        last = chunks.add(ChunkPool.SMALL_BYTES);
    }

    public long bytes() {
        return bytes;
    }

    /** About how much is taken by tombstones, and by entries that have moved. */
    public long garbageBytes() {
        return garbageBytes;
    }

    /** Whether most of the addresses are taken. */
    public boolean crowded() {
        return chunks.count() > (Integer.MAX_VALUE >>> OFFSET_BITS) * 7 / 8;
    }

    /** The highest address so far, or {@link #NONE}. */
    public int lastAddress() {
        return lastAddress;
    }

    public int add(long stamp, Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        if (key.length > Row.MAX_KEY_BYTES) throw new IllegalArgumentException("a key of " + key.length + " bytes");
        return append(stamp << STAMP_SHIFT | FIRST | key.length, key, value, valueOffset, valueLength, checksum);
    }

    private int append(long header, Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        if (valueLength > MAX_VALUE_BYTES) throw new IllegalArgumentException("a value of " + valueLength + " bytes");
        int stored = Math.max(valueLength, 0);
        int needed = KEY + key.length + stored;
        int size = (needed + room + ALIGNMENT - 1) & -ALIGNMENT;
        if (used + size + TAIL_BYTES > last.size) addChunk(size + TAIL_BYTES);
        long at = chunks.address(chunks.count() - 1, used, size);
        Memory.putLong(at, header);
        Memory.putInt(at + LENGTHS, lengths(valueLength, size - needed));
        Memory.putInt(at + CHECKSUM, checksum);
        Memory.put(at + KEY, key.bytes, key.offset, key.length);
        Memory.put(at + KEY + key.length, value, valueOffset, stored);
        lastAddress = (chunks.count() - 1) << OFFSET_BITS | used / ALIGNMENT;
        used += size;
        lastSize = size;
        bytes += size;
        if (valueLength == Row.DELETED) garbageBytes += size;
        return lastAddress;
    }

    /** One above the usual size holds a single entry. */
    private void addChunk(int minBytes) {
        Memory.putLong(chunks.address(chunks.count() - 1, used, Long.BYTES), 0);
        bytes += last.size - used;
        last = chunks.add(chunks.count() < SMALL_CHUNKS ? minBytes : Math.max(minBytes, ChunkPool.LARGE_BYTES));
        used = 0;
    }

    public long stamp(int address) {
        return Memory.getLong(place(address)) >>> STAMP_SHIFT;
    }

    /** Gives an entry the present stamp, and keeps its value for the marks that are open. */
    void restamp(int address) {
        long at = place(address);
        long header = Memory.getLong(at);
        int keyLength = keyLength(header);
        int valueLength = valueLength(Memory.getInt(at + LENGTHS));
        long next = undo.newestMark() == UndoLog.LOADED
                ? undo.position() << STAMP_SHIFT | FIRST
                : undo.append(header, place(address, KEY + keyLength, valueLength), valueLength) << STAMP_SHIFT;
        VarHandle.releaseFence();
        Memory.putLong(at, next | keyLength);
        VarHandle.storeStoreFence();
    }

    /** Changes the value of an entry that no open mark sees, and returns the address that it has then. */
    public int overwrite(int address, Probe key, byte[] value, int valueOffset, int valueLength, int checksum) {
        long at = place(address);
        int lengths = Memory.getInt(at + LENGTHS);
        int capacity = capacity(lengths);
        int stored = Math.max(valueLength, 0);
        boolean fits = stored <= capacity && capacity - stored <= MAX_SPARE;
        boolean wasDeleted = valueLength(lengths) == Row.DELETED;
        boolean isGarbage = !fits || valueLength == Row.DELETED;
        if (isGarbage != wasDeleted) garbageBytes += (isGarbage ? 1L : -1L) * (KEY + key.length + capacity);
        if (fits) {
            Memory.putInt(at + LENGTHS, lengths(valueLength, capacity - stored));
            Memory.putInt(at + CHECKSUM, checksum);
            Memory.put(place(address, KEY + key.length, stored), value, valueOffset, stored);
            return address;
        }
        int moved = append(Memory.getLong(at), key, value, valueOffset, valueLength, checksum);
        VarHandle.releaseFence();
        Memory.putLong(at, (long) moved << STAMP_SHIFT | MOVED | key.length);
        return moved;
    }

    /** Copies an entry's value as it was at a mark to a row. Returns false if the key had not been written by then. */
    public boolean readValue(int address, long mark, Row row) {
        for (int entry = address;;) {
            long at = place(entry);
            long header = Memory.getLong(at);
            VarHandle.acquireFence();
            if ((header & MOVED) != 0) {
                entry = (int) (header >>> STAMP_SHIFT);
            } else if (header >>> STAMP_SHIFT >= mark) {
                row.checksum = Row.NO_CHECKSUM;
                return readUndone(header, mark, row);
            } else {
                int length = valueLength(Memory.getInt(at + LENGTHS));
                row.copyValueFrom(place(entry, KEY + keyLength(header), length), length);
                row.checksum = Integer.toUnsignedLong(Memory.getInt(at + CHECKSUM));
                // The writer changes the header before it changes a value that a mark sees.
                VarHandle.acquireFence();
                if (Memory.getLong(at) == header) return true;
            }
        }
    }

    private boolean readUndone(long latest, long mark, Row row) {
        for (long header = latest; header >>> STAMP_SHIFT >= mark; header = undo.read(header >>> STAMP_SHIFT, row)) {
            if ((header & FIRST) != 0) return false;
        }
        return true;
    }

    void readKey(int address, Row row) {
        row.keyLength = keyLength(address);
        if (row.key.length < row.keyLength) row.key = Bytes.atLeast(row.key, row.keyLength);
        Memory.get(place(address, KEY, row.keyLength), row.key, row.keyLength);
    }

    /** The value of an entry that never changes, without a copy. */
    public ByteBuffer valueInPlace(int address) {
        long at = place(address);
        int length = valueLength(Memory.getInt(at + LENGTHS));
        return Memory.slice(place(address, KEY + keyLength(Memory.getLong(at)), length), length).asByteBuffer();
    }

    boolean hasKey(int address, Probe key) {
        return keyLength(address) == key.length && startsWith(address, key);
    }

    /** Whether an entry has a key, and has not moved. */
    boolean isHomeOf(int address, Probe key) {
        return (Memory.getLong(place(address)) & (MOVED | Row.MAX_KEY_BYTES)) == key.length && startsWith(address, key);
    }

    private boolean startsWith(int address, Probe key) {
        int length = key.length;
        long from = place(address, KEY, Math.max(length, Long.BYTES));
        if (length <= Long.BYTES) return length == 0 || prefixAt(from, length) == (key.prefix ^ Long.MIN_VALUE);
        int lastWord = length - Long.BYTES;
        for (int i = 0;; i = Math.min(i + Long.BYTES, lastWord)) {
            if (Memory.getLong(from + i) != Bytes.getWord(key.bytes, key.offset + i)) return false;
            if (i == lastWord) return true;
        }
    }

    /** The rows at a mark, whose last entry is given, in the order in which they lie and not in that of their keys. */
    public Cursor inPlace(int lastAddress, long mark, boolean withKeys) {
        Row row = new Row();
        int[] at = {NONE};
        return () -> {
            for (int next; (next = rowAfter(at[0], lastAddress)) != NONE;) {
                at[0] = next;
                if (!readValue(next, mark, row)) continue;
                if (withKeys) readKey(next, row);
                return row;
            }
            return null;
        };
    }

    /** The address of the first row after an address, or {@link #NONE}, among the entries up to a last one. */
    int rowAfter(int previous, int lastAddress) {
        for (int address = previous; address < lastAddress;) {
            address = address == NONE ? FIRST_ADDRESS : after(address);
            if (Memory.getLong(place(address)) == 0) address = (address | OFFSET_MASK) + 1;
            long header = Memory.getLong(place(address));
            if ((header & MOVED) == 0 || header >>> STAMP_SHIFT > lastAddress) return address;
        }
        return NONE;
    }

    private int after(int address) {
        long at = place(address);
        int size = KEY + keyLength(Memory.getLong(at)) + capacity(Memory.getInt(at + LENGTHS));
        return Math.min(address + size / ALIGNMENT, (address | OFFSET_MASK) + 1);
    }

    /** Loads some entries as they were at a mark, up to about a hundred bytes of each. */
    void prefetch(int[] addresses, int from, int to, long mark, Prefetch window) {
        long[] places = window.places;
        int reach = Math.min(lastSize, TAIL_BYTES) - 1;
        int count = 0;
        for (int i = from; i < to; i++) {
            long at = place(addresses[i], 0, TAIL_BYTES);
            places[count++] = at;
            places[count++] = at + reach;
            if (reach > BloomFilter.LINE_BYTES) places[count++] = at + reach / 2;
        }
        Memory.prefetch(places, count);
        if (mark != UndoLog.LATEST) prefetchUndone(addresses, from, to, mark, window);
    }

    /** Goes back through the undo log by one step for all rows at a time. */
    private void prefetchUndone(int[] addresses, int from, int to, long mark, Prefetch window) {
        long[] records = window.records;
        int count = 0;
        for (int i = from; i < to; i++)
            count = noteIfUndone(Memory.getLong(place(addresses[i])), mark, records, count);
        VarHandle.acquireFence();
        while (count > 0) {
            undo.prefetch(records, count, window.places);
            int loaded = count;
            count = 0;
            for (int i = 0; i < loaded; i++)
                count = noteIfUndone(undo.headerOf(records[i]), mark, records, count);
        }
    }

    private static int noteIfUndone(long header, long mark, long[] records, int count) {
        records[count] = header >>> STAMP_SHIFT;
        return (header & (MOVED | FIRST)) == 0 && header >>> STAMP_SHIFT >= mark ? count + 1 : count;
    }

    int keyLength(int address) {
        return keyLength(Memory.getLong(place(address)));
    }

    /** Four bytes of the key, padded with zeros, as an unsigned number. */
    long digit(int address, int depth) {
        int left = keyLength(address) - depth;
        return left <= 0
                ? 0
                : prefixAt(place(address, KEY + depth, Long.BYTES), Math.min(left, Long.BYTES)) >>> Integer.SIZE;
    }

    /** One to eight bytes, padded with zeros, as a big-endian number. */
    private static long prefixAt(long at, int length) {
        return Long.reverseBytes(Memory.getLong(at)) & (-1L << (Long.SIZE - Byte.SIZE * length));
    }

    public void recycle() {
        chunks.recycle();
    }

    /** Where an entry lies, for reading its header and lengths. */
    private long place(int address) {
        return place(address, 0, KEY);
    }

    /** Where some bytes of an entry lie. It throws unless they are within its chunk. */
    private long place(int address, int offset, int length) {
        return chunks.address(address >>> OFFSET_BITS, (long) (address & OFFSET_MASK) * ALIGNMENT + offset,
                Math.max(length, 0));
    }

    private static int keyLength(long header) {
        return (int) header & Row.MAX_KEY_BYTES;
    }

    private static int lengths(int valueLength, int spare) {
        return (valueLength + 1) << SPARE_BITS | spare;
    }

    private static int valueLength(int lengths) {
        return (lengths >>> SPARE_BITS) - 1;
    }

    private static int capacity(int lengths) {
        return Math.max(valueLength(lengths), 0) + (lengths & MAX_SPARE);
    }
}
