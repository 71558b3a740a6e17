package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A Bloom filter that keeps each key's bits in one cache line: one bit in each of its eight words, or two in a dense
 * filter. One of no lines may hold any key.
 */
final class BloomFilter implements Filter {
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

    private static long bytesFor(long keys, int bitsPerKey) {
        return Math.ceilDiv(keys * bitsPerKey, LINE_BYTES * Byte.SIZE) * LINE_BYTES;
    }

    private void prefetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count && lines > 0; i++)
            sum += bits.get(WORD, line(hashes[i]));
        Prefetch.keep(sum);
    }

    private void add(long hash) {
        long line = line(hash);
        for (int word = 0; word < LINE_BYTES / Long.BYTES; word++) {
            long at = line + (long) word * Long.BYTES;
            bits.set(WORD, at, bits.get(WORD, at) | mask(hash, word));
        }
    }

    @Override
    public long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch) {
        prefetch(hashes, count);
        long held = 0;
        for (int i = 0; i < count; i++) {
            if (mayHold(prefixes[i], hashes[i])) held |= 1L << i;
        }
        return held;
    }

    @Override
    public boolean mayHold(long prefix, long hash) {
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

    static final class Filler implements Builder {
        private static final int BUFFER_BYTES = 1 << 16;

        private final Arena arena = Arena.ofShared();
        private final BloomFilter filter;
        private final long[] hashes = new long[Prefetch.ROWS];
        private int waiting;

        Filler(long maxKeys, int bitsPerKey) {
            filter = new BloomFilter(arena.allocate(bytesFor(maxKeys, bitsPerKey), LINE_BYTES),
                    bitsPerKey >= DENSE_BITS_PER_KEY);
        }

        @Override
        public void add(long prefix, long hash) {
            hashes[waiting++] = hash;
            if (waiting == hashes.length) addWaiting();
        }

        private void addWaiting() {
            filter.prefetch(hashes, waiting);
            for (int i = 0; i < waiting; i++)
                filter.add(hashes[i]);
            waiting = 0;
        }

        @Override
        public long writeTo(OutputStream out) throws IOException {
            addWaiting();
            long bytes = filter.bits.byteSize();
            for (long at = 0; at < bytes; at += BUFFER_BYTES)
                out.write(filter.bits.asSlice(at, Math.min(BUFFER_BYTES, bytes - at)).toArray(ValueLayout.JAVA_BYTE));
            return bytes;
        }

        @Override
        public void close() {
            arena.close();
        }
    }
}
