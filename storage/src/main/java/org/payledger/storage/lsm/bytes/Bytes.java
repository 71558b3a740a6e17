package org.payledger.storage.lsm.bytes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers and keys inside byte arrays. */
public final class Bytes {
    private static final int KEPT_BYTES = 64 << 10;
    public static final byte[] NONE = {};
    public static final int MAX_VARINT_BYTES = 5;
    /** Filters store this hash, so it is part of the format. */
    public static final Hasher64 HASHER = Hashing.xxh3_64();

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    public static long hash(byte[] bytes, int offset, int length) {
        return HASHER.hashBytesToLong(bytes, offset, length);
    }

    /** A key's first eight bytes, padded with zeros, as a signed number. A lower prefix means a lower key. */
    public static long prefix(byte[] bytes, int offset, int length) {
        long word = 0;
        if (length >= Long.BYTES) {
            word = (long) LONGS.get(bytes, offset);
        } else {
            for (int i = 0; i < length; i++)
                word |= (bytes[offset + i] & 0xFFL) << (56 - 8 * i);
        }
        return word ^ Long.MIN_VALUE;
    }

    /** The key of eight bytes that has a prefix. */
    public static byte[] ofPrefix(long prefix) {
        byte[] key = new byte[Long.BYTES];
        putLong(key, 0, prefix ^ Long.MIN_VALUE);
        return key;
    }

    /** Eight bytes in the order that chunks have. */
    public static long getWord(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
    }

    static void putWord(byte[] bytes, int offset, long word) {
        WORDS.set(bytes, offset, word);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Returns the offset after the value. */
    public static int putVarint(byte[] bytes, int offset, int value) {
        int at = offset;
        int rest = value;
        for (; rest >= 0x80; rest >>>= 7)
            bytes[at++] = (byte) (rest | 0x80);
        bytes[at] = (byte) rest;
        return at + 1;
    }

    /** The same array, or a longer copy if it is too short. */
    public static byte[] atLeast(byte[] bytes, int length) {
        return bytes.length >= length ? bytes : Arrays.copyOf(bytes, Math.max(length, 2 * bytes.length));
    }

    /** A buffer to use again, or none in place of one that is too large to keep for each of a node's stores. */
    public static byte[] unlessLarge(byte[] buffer) {
        return buffer.length > KEPT_BYTES ? NONE : buffer;
    }
}
