package org.payledger.storage.lsm.memtable;

import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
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

    /** Each chunk starts at a multiple of this position, so that a record's chunk is found without a search. */
    private static final int PAGE_UNITS = ChunkPool.SMALL_BYTES / UNIT_BYTES;

    /** A chunk, and the position of its first byte. */
    private record Piece(ChunkPool.Chunk chunk, long start) {
        long end() {
            return start + Math.ceilDiv(chunk.size, UNIT_BYTES);
        }

        long address(long record, int offset, int length) {
            return chunk.address
                    + Objects.checkFromIndexSize((record - start) * UNIT_BYTES + offset, length, chunk.size);
        }
    }

    private final ChunkPool pool;
    /** The oldest comes first. Only the writer uses it. */
    private final ArrayDeque<Piece> pieces = new ArrayDeque<>();
    /** The piece of each page of positions that has one, at the page's number modulo the length, which is a power of two. */
    private volatile @Nullable Piece[] pages = new Piece[1];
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
        position = Math.ceilDiv(Math.max(position, pieces.isEmpty() ? 0 : pieces.getLast().end()), PAGE_UNITS)
                * PAGE_UNITS;
        Piece added = new Piece(chunk, position);
        pieces.add(added);
        enter(added);
        lastAddress = chunk.address;
        lastSize = chunk.size;
        lastStart = position;
        bytes += chunk.size;
    }

    /** Marks that are opened without any writes leave pages between the pieces, so the table grows only until they all fit. */
    private void enter(Piece added) {
        for (int length = 2 * pages.length; !fits(added, pages); length *= 2) {
            @Nullable
            Piece[] larger = new Piece[length];
            if (pieces.stream().allMatch(piece -> fits(piece, larger))) pages = larger;
        }
    }

    /** Enters a piece in a table, and returns false if another has one of its places. */
    private static boolean fits(Piece piece, @Nullable Piece[] table) {
        for (long position = piece.start; position < piece.end(); position += PAGE_UNITS) {
            Piece other = table[placeOf(position, table)];
            if (other != null && !other.equals(piece)) return false;
            table[placeOf(position, table)] = piece;
        }
        return true;
    }

    private static int placeOf(long position, @Nullable Piece[] table) {
        return (int) (position / PAGE_UNITS) & (table.length - 1);
    }

    private Piece pieceOf(long record) {
        @Nullable
        Piece[] table = pages;
        return Objects.requireNonNull(table[placeOf(record, table)]);
    }

    /** Where a record lies that an open mark needs. It begins with its header. */
    long addressOf(long record) {
        return pieceOf(record).address(record, 0, HEADER_BYTES);
    }

    /** Copies a record's value to a row, and returns its header. */
    long read(long record, Row row) {
        Piece piece = pieceOf(record);
        long at = piece.address(record, 0, HEADER_BYTES);
        int length = Memory.getInt(at + Long.BYTES);
        row.copyValueFrom(piece.address(record, HEADER_BYTES, Math.max(length, 0)), length);
        return Memory.getLong(at);
    }

    /** Drops the records that no open mark needs. */
    public void trim() {
        if (newestMark == LOADED) return;
        newestMark = Objects.requireNonNullElse(marks.floor(LATEST), LOADED);
        long oldest = Objects.requireNonNullElse(marks.ceiling(LOADED), LATEST);
        while (pieces.size() > 1 && pieces.getFirst().end() <= oldest) {
            Piece piece = pieces.removeFirst();
            for (long start = piece.start; start < piece.end(); start += PAGE_UNITS)
                pages[placeOf(start, pages)] = null;
            bytes -= piece.chunk.size;
            pool.give(piece.chunk);
        }
    }
}
