package org.payledger.storage.lsm;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A Bloom filter that keeps each key's bits in one cache line: one bit in each of its eight words, or two in a dense
 * filter. One of no lines may hold any key.
 */
final class BloomFilter {
    static final int LINE_BYTES = 64;
    /** From here on, sixteen bits set for each key give fewer false positives than eight. */
    static final int DENSE_BITS_PER_KEY = 20;

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final long FIRST_MIXER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MIXER = 0xD1B54A32D192ED03L;

    private final MemorySegment bits;
    private final long lines;
    private final long secondMixer;

    BloomFilter(MemorySegment bits, boolean dense) {
        this.bits = bits;
        lines = bits.byteSize() / LINE_BYTES;
        secondMixer = dense ? SECOND_MIXER : FIRST_MIXER;
    }

    static long bytesFor(long keys, int bitsPerKey) {
        return Math.ceilDiv(keys * bitsPerKey, LINE_BYTES * Byte.SIZE) * LINE_BYTES;
    }

    void addAll(long[] hashes, int count) {
        prefetch(hashes, count);
        for (int i = 0; i < count; i++)
            add(hashes[i]);
    }

    void prefetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count && lines > 0; i++)
            sum += bits.get(WORD, line(hashes[i]));
        Prefetch.keep(sum);
    }

    void add(long hash) {
        long line = line(hash);
        for (int word = 0; word < LINE_BYTES / Long.BYTES; word++) {
            long at = line + (long) word * Long.BYTES;
            bits.set(WORD, at, bits.get(WORD, at) | mask(hash, word));
        }
    }

    boolean mayHold(long hash) {
        if (lines == 0) return true;
        long line = line(hash);
        // Three words settle nearly every miss. The branch then predicts well, so many filters' cache misses overlap.
        if ((absent(line, hash, 0) | absent(line, hash, 1) | absent(line, hash, 2)) != 0) return false;
        long absent = 0;
        for (int word = 3; word < LINE_BYTES / Long.BYTES; word++)
            absent |= absent(line, hash, word);
        return absent == 0;
    }

    private long absent(long line, long hash, int word) {
        return mask(hash, word) & ~bits.get(WORD, line + (long) word * Long.BYTES);
    }

    private long line(long hash) {
        return Math.unsignedMultiplyHigh(hash, lines) * LINE_BYTES;
    }

    private long mask(long hash, int word) {
        int shift = 58 - 6 * word;
        return (1L << ((hash * FIRST_MIXER) >>> shift)) | (1L << ((hash * secondMixer) >>> shift));
    }
}
