package org.payledger.storage.lsm.bytes;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Reads and writes the {@code ChunkPool}'s memory by address. Callers keep within their chunks: by {@code Chunks.address},
 * by a check of their own, or by masking an offset within a page. A buffer for each chunk would check for them, but its own
 * fields cost further cache misses.
 */
public final class Memory {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private Memory() {}

    static byte getByte(long address) {
        return ALL.get(ValueLayout.JAVA_BYTE, address);
    }

    public static int getInt(long address) {
        return ALL.get(INT, address);
    }

    public static long getLong(long address) {
        return ALL.get(LONG, address);
    }

    public static void putInt(long address, int value) {
        ALL.set(INT, address, value);
    }

    public static void putLong(long address, long value) {
        ALL.set(LONG, address, value);
    }

    public static void get(long address, byte[] into, int length) {
        if (!isFewWords(length)) {
            MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, into, 0, length);
            return;
        }
        int last = length - Long.BYTES;
        for (int at = 0;; at = Math.min(at + Long.BYTES, last)) {
            Bytes.putWord(into, at, getLong(address + at));
            if (at == last) return;
        }
    }

    public static void put(long address, byte[] bytes, int offset, int length) {
        if (!isFewWords(length)) {
            MemorySegment.copy(bytes, offset, ALL, ValueLayout.JAVA_BYTE, address, length);
            return;
        }
        int last = length - Long.BYTES;
        for (int at = 0;; at = Math.min(at + Long.BYTES, last)) {
            putLong(address + at, Bytes.getWord(bytes, offset + at));
            if (at == last) return;
        }
    }

    private static boolean isFewWords(int length) {
        return length >= Long.BYTES && length <= 64;
    }

    public static void copy(long from, long to, int length) {
        if (!isFewWords(length)) {
            MemorySegment.copy(ALL, from, ALL, to, length);
            return;
        }
        int last = length - Long.BYTES;
        for (int at = 0;; at = Math.min(at + Long.BYTES, last)) {
            putLong(to + at, getLong(from + at));
            if (at == last) return;
        }
    }

    /** The bytes at an address, with their bounds checked from then on. */
    public static MemorySegment slice(long address, long length) {
        return ALL.asSlice(address, length);
    }

    /**
     * Java has no prefetch instruction. But a tight loop of loads that do not depend on each other waits for memory once
     * for a dozen or more of them, where work done row by row waits for each.
     */
    public static void prefetch(long[] addresses, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++)
            sum += getByte(addresses[i]);
        Prefetch.keep(sum);
    }
}
