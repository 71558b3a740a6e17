package org.payledger.server.http.bytes;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Arrays;

/** A growing array of text, which is used again and again, and so stays in the processor's cache. */
public final class Output {
    private static final int FIRST_BYTES = 1 << 10;
    private static final int KEPT_BYTES = 1 << 20;
    private static final int LONGEST_NUMBER = 20;
    private static final int EIGHT_DIGITS = 100_000_000;

    private byte[] bytes = new byte[FIRST_BYTES];
    private int size;

    public Output clear() {
        if (bytes.length > KEPT_BYTES) bytes = new byte[FIRST_BYTES];
        size = 0;
        return this;
    }

    public int size() {
        return size;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** The array that holds the text, until more is put. */
    public byte[] array() {
        return bytes;
    }

    public Output put(char ascii) {
        reserve(1);
        bytes[size++] = (byte) ascii;
        return this;
    }

    public Output put(byte[] text) {
        reserve(text.length);
        System.arraycopy(text, 0, bytes, size, text.length);
        size += text.length;
        return this;
    }

    public Output put(AsciiString text) {
        reserve(text.length());
        text.copy(0, bytes, size, text.length());
        size += text.length();
        return this;
    }

    public Output put(ByteBuf text) {
        reserve(text.readableBytes());
        text.getBytes(text.readerIndex(), bytes, size, text.readableBytes());
        size += text.readableBytes();
        return this;
    }

    /** Puts the first bytes of at least two {@linkplain Words#of words}, which is quicker than a short copy. */
    public void put(long[] words, int length) {
        reserve(Long.BYTES * words.length);
        Words.put(bytes, size, words[0]);
        Words.put(bytes, size + Long.BYTES, words[1]);
        for (int word = 2; Long.BYTES * word < length; word++) {
            Words.put(bytes, size + Long.BYTES * word, words[word]);
        }
        size += length;
    }

    /** Each character becomes one byte. */
    @SuppressWarnings("deprecation") // No other method copies a string's bytes into an array that exists.
    public Output putLatin1(String text) {
        reserve(text.length());
        text.getBytes(0, text.length(), bytes, size);
        size += text.length();
        return this;
    }

    /** Puts text in double quotes, and returns true, if it is ASCII that JSON would not escape. */
    public boolean putIfPlain(String text) {
        int length = text.length();
        reserve(length + 2);
        byte[] out = bytes;
        int from = size + 1;
        for (int i = 0; i < length; i++) {
            char c = text.charAt(i);
            if (c < ' ' || c > '~' || c == '"' || c == '\\') return false;
            out[from + i] = (byte) c;
        }
        out[from - 1] = '"';
        out[from + length] = '"';
        size += length + 2;
        return true;
    }

    public Output putDecimal(long number) {
        reserve(LONGEST_NUMBER);
        if (number < 0) bytes[size++] = '-';
        if (number <= -EIGHT_DIGITS || number >= EIGHT_DIGITS) return putLong(number);
        // One digit in each byte, the first lowest: halves, then quarters, then eighths, each by a multiplication.
        int value = (int) Math.abs(number);
        long halves = value / 10_000 | (long) (value % 10_000) << 32;
        long hundreds = ((halves * 10_486) >>> 20) & 0x7F_0000_007FL;
        long quarters = hundreds | (halves - 100 * hundreds) << 16;
        long tens = ((quarters * 103) >>> 10) & 0xF_000F_000F_000FL;
        long digits = tens | (quarters - 10 * tens) << 8;
        int zeros = Math.min(Long.BYTES - 1, Words.first(digits));
        Words.put(bytes, size, (digits | 0x3030_3030_3030_3030L) >>> (Byte.SIZE * zeros));
        size += Long.BYTES - zeros;
        return this;
    }

    private Output putLong(long number) {
        // Negative numbers reach one further than positive ones.
        long rest = number < 0 ? number : -number;
        int digits = 1;
        for (long bound = -10; digits < LONGEST_NUMBER - 1 && rest <= bound; bound *= 10) {
            digits++;
        }
        for (int at = size + digits - 1; at >= size; at--, rest /= 10) {
            bytes[at] = (byte) ('0' - rest % 10);
        }
        size += digits;
        return this;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) grow(more);
    }

    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
}
