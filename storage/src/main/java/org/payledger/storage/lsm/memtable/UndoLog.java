package org.payledger.storage.lsm.memtable;

import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BloomFilter;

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
    /** A <b>page</b> is so many positions. */
    private static final int PAGE_UNITS = ChunkPool.SMALL_BYTES / UNIT_BYTES;

    /** A chunk, and the position of its start. It repeats the chunk's fields, to save a cache miss. */
    private record Stretch(ChunkPool.Chunk chunk, long start, long address, int size) {
        Stretch(ChunkPool.Chunk chunk, long start) {
            this(chunk, start, chunk.address, chunk.size);
        }

        long firstPage() {
            return start / PAGE_UNITS;
        }

        long endPage() {
            return firstPage() + Math.ceilDiv(size, ChunkPool.SMALL_BYTES);
        }

        /** It throws unless so many bytes of the record lie within the chunk. */
        long addressOf(long record, int length) {
            return address + Objects.checkFromIndexSize((record - start) * UNIT_BYTES, length, size);
        }

        void fill(@Nullable Stretch[] ring, @Nullable Stretch with) {
            for (long page = firstPage(); page < endPage(); page++)
                ring[(int) page & (ring.length - 1)] = with;
        }
    }

    private final ChunkPool pool;
    /** The oldest comes first. */
    private final ArrayDeque<Stretch> stretches = new ArrayDeque<>(0);
    /** A ring with the stretch of each page. A reader learns of a record only after its page has been filled in. */
    private volatile @Nullable Stretch[] pages = new Stretch[1];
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

    /** Each chunk begins a page of its own, so a record's page leads to its chunk. */
    private void addChunk(int minBytes) {
        ChunkPool.Chunk chunk = pool.take(minBytes);
        position = Math.ceilDiv(Math.max(position, lastStart + lastSize / UNIT_BYTES), PAGE_UNITS) * PAGE_UNITS;
        Stretch added = new Stretch(chunk, position);
        stretches.add(added);
        long span = added.endPage() - stretches.getFirst().firstPage();
        if (span > pages.length) {
            @Nullable
            Stretch[] wider = new Stretch[Integer.highestOneBit(Math.toIntExact(2 * span))];
            stretches.forEach(each -> each.fill(wider, each));
            pages = wider;
        }
        added.fill(pages, added);
        lastAddress = chunk.address;
        lastSize = chunk.size;
        lastStart = position;
        bytes += chunk.size;
    }

    /** Copies a record's value to a row, and returns its header. */
    long read(long record, Row row) {
        Stretch stretch = stretchOf(record);
        long at = stretch.addressOf(record, HEADER_BYTES);
        int length = Memory.getInt(at + Long.BYTES);
        row.copyValueFrom(stretch.addressOf(record, HEADER_BYTES + Math.max(length, 0)) + HEADER_BYTES, length);
        return Memory.getLong(at);
    }

    long headerOf(long record) {
        return Memory.getLong(stretchOf(record).addressOf(record, HEADER_BYTES));
    }

    /** Loads about the first two cache lines of some records. */
    void prefetch(long[] records, int count, long[] scratch) {
        for (int i = 0; i < count; i++) {
            Stretch stretch = stretchOf(records[i]);
            scratch[2 * i] = stretch.addressOf(records[i], HEADER_BYTES);
            scratch[2 * i + 1] = Math.min(scratch[2 * i] + BloomFilter.LINE_BYTES, stretch.address + stretch.size - 1);
        }
        Memory.prefetch(scratch, 2 * count);
    }

    private Stretch stretchOf(long record) {
        @Nullable
        Stretch[] ring = pages;
        return Objects.requireNonNull(ring[(int) (record / PAGE_UNITS) & (ring.length - 1)]);
    }

    /** Drops the records that no open mark needs. */
    public void trim() {
        if (newestMark == LOADED) return;
        newestMark = Objects.requireNonNullElse(marks.floor(LATEST), LOADED);
        long oldest = Objects.requireNonNullElse(marks.ceiling(LOADED), LATEST);
        while (stretches.size() > 1 && stretches.getFirst().endPage() * PAGE_UNITS <= oldest) {
            Stretch dropped = stretches.removeFirst();
            dropped.fill(pages, null);
            bytes -= dropped.size;
            pool.give(dropped.chunk);
        }
    }
}
