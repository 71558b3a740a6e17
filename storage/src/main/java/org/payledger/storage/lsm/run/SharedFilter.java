package org.payledger.storage.lsm.run;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.bytes.Prefetch;

/**
 * A Bloom filter for several runs that were flushed one after another, so that a new key waits for memory once and not once for
 * each of them. It keeps a key's bits in one word. It is only in memory, and goes with the last of its runs, whose own filters
 * decide whatever it lets through.
 *
 * <p>One flush at a time adds to it, while any thread asks. Bits are only ever set, and a run has all of its own set before a
 * tree takes it, so an answer holds for every run that the reader knows of.
 */
public final class SharedFilter extends Counted {
    /** When it is full, it lets through about one new key in a hundred. */
    private static final int BITS_PER_KEY = 12;
    private static final long MIXER = 0xC2B2AE3D27D4EB4FL;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment bits;
    private final long words;
    private final AtomicLong usedBytes;
    private final long[] waiting = new long[Prefetch.ROWS];
    private int waitingCount;
    private long room;

    /** @param usedBytes counts its memory for as long as it lasts */
    public SharedFilter(long keys, AtomicLong usedBytes) {
        this.usedBytes = usedBytes;
        room = keys;
        bits = arena.allocate(bytesFor(keys), Long.BYTES);
        words = bits.byteSize() / Long.BYTES;
        usedBytes.addAndGet(bits.byteSize());
    }

    public static long bytesFor(long keys) {
        return (keys * BITS_PER_KEY / Long.SIZE + 1) * Long.BYTES;
    }

    public long bytes() {
        return bits.byteSize();
    }

    public boolean hasRoomFor(long keys) {
        return keys <= room;
    }

    /** The key may be missing until {@link #addWaiting}. */
    void add(long hash) {
        waiting[waitingCount++] = hash;
        if (waitingCount == waiting.length) addWaiting();
    }

    void addWaiting() {
        for (int i = 0; i < waitingCount; i++) {
            long at = placeOf(waiting[i]);
            bits.set(Region.LONG, at, bits.get(Region.LONG, at) | mask(waiting[i]));
        }
        room -= waitingCount;
        waitingCount = 0;
    }

    public boolean mayHold(long hash) {
        return absent(hash) == 0;
    }

    /** A bit for each of up to 64 keys that its runs may hold. Their waits for memory overlap. */
    public long mayHold(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++)
            sum += bits.get(Region.LONG, placeOf(hashes[i]));
        Prefetch.keep(sum);
        long held = 0;
        for (int i = 0; i < count; i++)
            held |= (absent(hashes[i]) == 0 ? 1L : 0) << i;
        return held;
    }

    private long absent(long hash) {
        return mask(hash) & ~bits.get(Region.LONG, placeOf(hash));
    }

    private long placeOf(long hash) {
        return Math.unsignedMultiplyHigh(hash, words) * Long.BYTES;
    }

    private static long mask(long hash) {
        long mixed = hash * MIXER;
        return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46) | 1L << (mixed >>> 40)
                | 1L << (mixed >>> 34);
    }

    @Override
    protected void dispose() {
        usedBytes.addAndGet(-bits.byteSize());
        arena.close();
    }
}
