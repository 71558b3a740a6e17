package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.payledger.storage.lsm.bytes.Prefetch;

/**
 * A Bloom filter that keeps each key's bits in one cache line: one bit in each of its eight words, or two in a dense
 * filter. One of no lines may hold any key.
 */
public final class BloomFilter implements Filter {
    public static final int LINE_BYTES = 64;
    /** From here on, sixteen bits set for each key give fewer false positives than eight. */
    static final int DENSE_BITS_PER_KEY = 20;

    private static final long FIRST_MIXER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MIXER = 0xD1B54A32D192ED03L;

    private final Region bits;
    private final long lines;
    private final long secondMixer;

    BloomFilter(Region bits, boolean dense) {
        this.bits = bits;
        lines = bits.bytes() / LINE_BYTES;
        secondMixer = dense ? SECOND_MIXER : FIRST_MIXER;
    }

    private static long bytesFor(long keys, int bitsPerKey) {
        return Math.ceilDiv(keys * bitsPerKey, LINE_BYTES * Byte.SIZE) * LINE_BYTES;
    }

    @Override
    public long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch) {
        if (lines == 0) return Prefetch.firstBits(count);
        for (int i = 0; i < count; i++)
            scratch[i] = line(hashes[i], lines);
        bits.gather(scratch, count);
        // The first word rules out most keys, with no branch to mispredict.
        long held = 0;
        for (int i = 0; i < count; i++) {
            long lacking = mask(hashes[i], 0, secondMixer) & ~scratch[i];
            held |= ((lacking - 1) & ~lacking) >>> (Long.SIZE - 1) << i;
        }
        for (long left = held; left != 0; left &= left - 1) {
            int i = Long.numberOfTrailingZeros(left);
            if (!holdsFrom(1, hashes[i])) held ^= 1L << i;
        }
        return held;
    }

    @Override
    public boolean mayHold(long prefix, long hash) {
        return lines == 0 || holdsFrom(0, hash);
    }

    private boolean holdsFrom(int first, long hash) {
        long line = line(hash, lines);
        // Three words settle nearly every miss. The branch then predicts well, so many filters' cache misses overlap.
        if ((absent(line, hash, first) | absent(line, hash, first + 1) | absent(line, hash, first + 2)) != 0)
            return false;
        long absent = 0;
        for (int word = first + 3; word < LINE_BYTES / Long.BYTES; word++)
            absent |= absent(line, hash, word);
        return absent == 0;
    }

    private long absent(long line, long hash, int word) {
        return mask(hash, word, secondMixer) & ~bits.getLong(line + (long) word * Long.BYTES);
    }

    private static long line(long hash, long lines) {
        return Math.unsignedMultiplyHigh(hash, lines) * LINE_BYTES;
    }

    private static long mask(long hash, int word, long secondMixer) {
        int shift = 58 - 6 * word;
        return (1L << ((hash * FIRST_MIXER) >>> shift)) | (1L << ((hash * secondMixer) >>> shift));
    }

    static final class Filler implements Builder {
        private static final int BUFFER_BYTES = 1 << 16;

        private final Arena arena = Arena.ofShared();
        private final MemorySegment bits;
        private final long lines;
        private final long secondMixer;
        private final long[] hashes = new long[Prefetch.ROWS];
        private int waiting;

        Filler(long maxKeys, int bitsPerKey) {
            bits = arena.allocate(bytesFor(maxKeys, bitsPerKey), LINE_BYTES);
            lines = bits.byteSize() / LINE_BYTES;
            secondMixer = bitsPerKey >= DENSE_BITS_PER_KEY ? SECOND_MIXER : FIRST_MIXER;
        }

        @Override
        public void add(long prefix, long hash) {
            hashes[waiting++] = hash;
            if (waiting == hashes.length) addWaiting();
        }

        private void addWaiting() {
            long sum = 0;
            for (int i = 0; i < waiting; i++)
                sum += bits.get(Region.LONG, line(hashes[i], lines));
            Prefetch.keep(sum);
            for (int i = 0; i < waiting; i++) {
                long line = line(hashes[i], lines);
                for (int word = 0; word < LINE_BYTES / Long.BYTES; word++) {
                    long at = line + (long) word * Long.BYTES;
                    bits.set(Region.LONG, at, bits.get(Region.LONG, at) | mask(hashes[i], word, secondMixer));
                }
            }
            waiting = 0;
        }

        @Override
        public long writeTo(OutputStream out) throws IOException {
            addWaiting();
            long bytes = bits.byteSize();
            for (long at = 0; at < bytes; at += BUFFER_BYTES)
                out.write(bits.asSlice(at, Math.min(BUFFER_BYTES, bytes - at)).toArray(ValueLayout.JAVA_BYTE));
            return bytes;
        }

        @Override
        public void close() {
            arena.close();
        }
    }
}
