package org.payledger.storage.lsm.memtable;

import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.Row;

/**
 * The values that a store's rows had before they were overwritten, for as long as an open <b>mark</b> may need them.
 * Positions in it also serve as the store's time: a row's <b>stamp</b> is the position at which it was written, and a
 * reader at a mark sees the rows whose stamps are below it. One thread writes. Any may read, and close a mark.
 *
 * <pre>
 * int64 the entry's header until then | int32 value length | value
 * </pre>
 */
public final class UndoLog {
    /** Stands for a mark that sees every write. */
    public static final long LATEST = Long.MAX_VALUE;
    /** The stamp of the rows that a table was loaded with. */
    static final long LOADED = 0;

    private static final int UNIT_BYTES = 8;
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private final ChunkPool pool;
    private final NavigableMap<Long, ChunkPool.Chunk> chunks = new ConcurrentSkipListMap<>();
    private final NavigableSet<Long> marks = new ConcurrentSkipListSet<>();
    private long lastAddress;
    private int lastSize;
    private long lastStart;
    private long position = LOADED + 1;
    private long newestMark = LOADED;
    private long bytes;

    public UndoLog(ChunkPool pool) {
        this.pool = pool;
    }

    long position() {
        return position;
    }

    /** At least the newest open mark, or {@link #LOADED} only if none is open. */
    long newestMark() {
        return newestMark;
    }

    public long bytes() {
        return bytes;
    }

    /** The size of the chunks that {@link #trim} can ever drop. */
    public long sealedBytes() {
        return bytes - lastSize;
    }

    public long openMark() {
        newestMark = ++position;
        marks.add(newestMark);
        return newestMark;
    }

    public void closeMark(long mark) {
        marks.remove(mark);
    }

    /** Returns the record's position. */
    long append(long header, long value, int valueLength) {
        int units = Math.ceilDiv(HEADER_BYTES + Math.max(valueLength, 0), UNIT_BYTES);
        if ((position - lastStart + units) * UNIT_BYTES > lastSize) addChunk(units * UNIT_BYTES);
        long at = lastAddress
                + Objects.checkFromIndexSize((position - lastStart) * UNIT_BYTES, (long) units * UNIT_BYTES, lastSize);
        Memory.putLong(at, header);
        Memory.putInt(at + Long.BYTES, valueLength);
        Memory.copy(value, at + HEADER_BYTES, Math.max(valueLength, 0));
        position += units;
        return position - units;
    }

    private void addChunk(int minBytes) {
        ChunkPool.Chunk chunk = pool.take(minBytes);
        chunks.put(position, chunk);
        lastAddress = chunk.address;
        lastSize = chunk.size;
        lastStart = position;
        bytes += chunk.size;
    }

    /** Copies a record's value to a row, and returns its header. */
    long read(long record, Row row) {
        Map.Entry<Long, ChunkPool.Chunk> chunk = Objects.requireNonNull(chunks.floorEntry(record));
        long offset = (record - chunk.getKey()) * UNIT_BYTES;
        int size = chunk.getValue().size;
        long at = chunk.getValue().address + Objects.checkFromIndexSize(offset, HEADER_BYTES, size);
        int length = Memory.getInt(at + Long.BYTES);
        Objects.checkFromIndexSize(offset + HEADER_BYTES, Math.max(length, 0), size);
        row.copyValueFrom(at + HEADER_BYTES, length);
        return Memory.getLong(at);
    }

    /** Drops the records that no open mark needs. */
    public void trim() {
        if (newestMark == LOADED) return;
        newestMark = Objects.requireNonNullElse(marks.floor(LATEST), LOADED);
        long oldest = Objects.requireNonNullElse(marks.ceiling(LOADED), LATEST);
        Long needed = chunks.floorKey(oldest);
        while (needed != null && chunks.firstKey() < needed) {
            ChunkPool.Chunk chunk = chunks.pollFirstEntry().getValue();
            bytes -= chunk.size;
            pool.give(chunk);
        }
    }
}
