package org.payledger.storage.lsm.run;

import static org.payledger.storage.lsm.run.PageSums.PAGE_BYTES;
import static org.payledger.storage.lsm.run.PageSums.PAGE_WORDS;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Bytes;

/**
 * A filter or an index in its file. While the {@link IndexMemory} has room, it is <b>held</b> whole outside the heap. Otherwise
 * it is <b>paged</b>: read a page at a time, through the {@link PageCache}. Every page is checked as it is read, so damage
 * cannot turn into a false "no such key". Numbers are little-endian, and lie at multiples of their size. Thread-safe.
 */
public final class Region {
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int READ_BYTES = 1 << 20;

    private record Whole(MemorySegment bytes, Arena arena, Readers readers) {}

    private final RunFile file;
    private final long start;
    private final PageSums sums;
    private final PageCache cache;
    private final PageCache.Shelf shelf;
    /** Readers take no lock. Its fields are final, and a {@link Readers.Visit} keeps one that is out of date alive. */
    private @Nullable Whole whole;
    private volatile boolean wanted;
    private boolean unreadable;

    public Region(RunFile file, long start, PageSums sums, PageCache cache) {
        this.file = file;
        this.start = start;
        this.sums = sums;
        this.cache = cache;
        shelf = new PageCache.Shelf(sums.pages());
    }

    public long bytes() {
        return sums.regionBytes;
    }

    /** Whether reading it needs no disk. */
    public boolean isHeld() {
        return whole != null || bytes() == 0;
    }

    public long getLong(long offset) {
        Whole held = whole;
        if (held != null) return held.bytes.get(LONG, offset);
        return Bytes.getWord(pageAt(offset), (int) (offset % PAGE_BYTES));
    }

    /** Replaces some offsets by the words that lie there. The waits for memory overlap. */
    void gather(long[] offsets, int count) {
        Whole held = whole;
        if (held == null) {
            for (int i = 0; i < count; i++)
                offsets[i] = getLong(offsets[i]);
            return;
        }
        MemorySegment bytes = held.bytes;
        for (int i = 0; i < count; i++)
            offsets[i] = bytes.get(LONG, offsets[i]);
    }

    int getInt(long offset) {
        Whole held = whole;
        if (held != null) return held.bytes.get(INT, offset);
        return Bytes.getInt(pageAt(offset), (int) (offset % PAGE_BYTES));
    }

    byte getByte(long offset) {
        Whole held = whole;
        if (held != null) return held.bytes.get(ValueLayout.JAVA_BYTE, offset);
        return pageAt(offset)[(int) (offset % PAGE_BYTES)];
    }

    /** The index of the last of its sorted words that is at most a number, or 0 if none is. It reads one page. */
    public int floor(long number) {
        int page = 0;
        for (int high = sums.firstWords.length - 1; page < high;) {
            int middle = (page + high + 1) >>> 1;
            if (sums.firstWords[middle] <= number) page = middle;
            else
                high = middle - 1;
        }
        int low = page * PAGE_WORDS;
        for (int high = Math.min(sums.sortedWords, low + PAGE_WORDS) - 1; low < high;) {
            int middle = (low + high + 1) >>> 1;
            if (getLong((long) middle * Long.BYTES) <= number) low = middle;
            else
                high = middle - 1;
        }
        return low;
    }

    private byte[] pageAt(long offset) {
        int number = (int) (offset / PAGE_BYTES);
        byte[] page = shelf.get(number);
        if (page != null) return page;
        long from = (long) number * PAGE_BYTES;
        page = new byte[(int) Math.min(PAGE_BYTES, bytes() - from)];
        read(from, ByteBuffer.wrap(page));
        cache.add(shelf, number, page);
        return page;
    }

    private void read(long offset, ByteBuffer pages) {
        int length = pages.remaining();
        file.read(start + offset, pages);
        for (int at = 0; at < length; at += PAGE_BYTES) {
            if (!sums.matches((int) ((offset + at) / PAGE_BYTES), pages.slice(at, Math.min(PAGE_BYTES, length - at))))
                throw file.damaged("its index fails its checksum");
        }
    }

    /** Says whether it is to be held. If not, its memory is freed once the reads under way have ended. */
    public synchronized void want(boolean held) {
        wanted = held;
        Whole old = whole;
        if (held || old == null) return;
        whole = null;
        old.readers.retire(old.arena);
    }

    boolean isWanted() {
        return wanted;
    }

    /** Whether {@link #load} would read it. */
    synchronized boolean awaitsLoading() {
        return wanted && !isHeld() && !unreadable;
    }

    /** Reads it whole, if it is to be held. That blocks. After a failure, which is thrown, it stays paged. */
    @SuppressWarnings("MustBeClosedChecker")
    public void load(Readers readers) {
        if (!awaitsLoading()) return;
        Arena arena = Arena.ofShared();
        boolean kept = false;
        try {
            MemorySegment bytes = arena.allocate(bytes(), BloomFilter.LINE_BYTES);
            for (long at = 0; at < bytes(); at += READ_BYTES)
                read(at, bytes.asSlice(at, Math.min(READ_BYTES, bytes() - at)).asByteBuffer());
            kept = keep(new Whole(bytes, arena, readers));
        } catch (RuntimeException e) {
            synchronized (this) {
                unreadable = true;
            }
            throw e;
        } finally {
            if (!kept) arena.close();
        }
    }

    private synchronized boolean keep(Whole loaded) {
        if (!awaitsLoading()) return false;
        whole = loaded;
        return true;
    }
}
