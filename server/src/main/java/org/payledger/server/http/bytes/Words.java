package org.payledger.server.http.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Searches text eight bytes at a time. A test of a word gives its <b>hits</b>: the top bit of the first byte that
 * passes is set, and none before it. Later bits mean nothing.
 */
public final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long TOPS = 0x8080_8080_8080_8080L;
    private static final char DELETE = 0x7F;

    private Words() {}

    /** The word at an index, with zeros for what lies beyond the array. */
    public static long at(byte[] bytes, int index) {
        return index <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, index) : atEnd(bytes, index);
    }

    private static long atEnd(byte[] bytes, int index) {
        long word = 0;
        for (int i = bytes.length - 1; i >= index; i--) {
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        }
        return word;
    }

    /** A text of ASCII as words, the last filled up with zeros. */
    public static long[] of(String ascii) {
        byte[] bytes = ascii.getBytes(StandardCharsets.US_ASCII);
        long[] words = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
        Arrays.setAll(words, i -> at(bytes, i * Long.BYTES));
        return words;
    }

    public static void put(byte[] bytes, int index, long word) {
        LONGS.set(bytes, index, word);
    }

    public static long below(long word, char limit) {
        return (word - ONES * limit) & ~word & TOPS;
    }

    public static long equalTo(long word, char wanted) {
        return below(word ^ (ONES * wanted), (char) 1);
    }

    public static long beyondAscii(long word) {
        return word & TOPS;
    }

    /** Where in its word the first hit is, or 8 if there is none. */
    public static int first(long hits) {
        return Long.numberOfTrailingZeros(hits) >>> 3;
    }

    /** The index of the first control character other than a tab. There must be one. */
    public static int control(byte[] bytes, int from) {
        for (int at = from;;) {
            long word = at(bytes, at);
            long hits = below(word, ' ') | equalTo(word, DELETE);
            at += first(hits);
            if (hits != 0 && bytes[at++] != '\t') return at - 1;
        }
    }

    /** Whether some bytes are the same as a secret's. The time taken does not tell where they differ. */
    public static boolean isSame(byte[] bytes, int from, int length, byte[] secret) {
        if (length != secret.length) return false;
        long difference = 0;
        int at = 0;
        for (; at <= length - Long.BYTES; at += Long.BYTES) {
            difference |= at(bytes, from + at) ^ at(secret, at);
        }
        for (; at < length; at++) {
            difference |= bytes[from + at] ^ secret[at];
        }
        return difference == 0;
    }

    /** The index of the first line feed, or else {@code to}. */
    public static int lineFeed(byte[] bytes, int from, int to) {
        for (int at = from; at < to; at += Long.BYTES) {
            long hits = equalTo(at(bytes, at), '\n');
            if (hits != 0) return Math.min(to, at + first(hits));
        }
        return to;
    }
}
