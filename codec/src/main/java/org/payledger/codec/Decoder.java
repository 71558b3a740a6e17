package org.payledger.codec;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link Encoder} wrote. Any other input throws {@link MalformedException}. */
public final class Decoder {
    /** Half of all text is a currency's three capitals, which are made once. Threads that race make equal strings. */
    private static final @Nullable String[] CODES = new String[1 << 15];

    private byte[] bytes;
    private int start;
    private int at;
    private int end;
    private int needed;

    public Decoder(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public Decoder(byte[] bytes, int from, int length) {
        this.bytes = bytes;
        start = from;
        at = from;
        end = from + length;
    }

    /** Starts again, on a part of an array. */
    public Decoder reset(byte[] source, int from, int length) {
        bytes = source;
        start = from;
        at = from;
        end = from + length;
        needed = 0;
        return this;
    }

    /** Goes back to its first byte. */
    public Decoder restart() {
        return reset(bytes, start, length());
    }

    /** How many bytes it had at first. */
    public int length() {
        return end - start;
    }

    public byte[] array() {
        return bytes;
    }

    /** The index in {@link #array} of the next byte. */
    public int position() {
        return at;
    }

    /** Goes back to an earlier {@link #position}. */
    public void rewind(int position) {
        at = position;
    }

    public boolean hasMore() {
        return at < end;
    }

    public void requireEnd() {
        if (hasMore()) throw new MalformedException("bytes follow the value");
    }

    /** Reads the next byte only if it has this value. */
    public boolean skipIf(int value) {
        boolean matches = at < end && bytes[at] == value;
        if (matches) at++;
        return matches;
    }

    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        int value = readByte();
        if (value > 1) throw new MalformedException("not a boolean: " + value);
        return value == 1;
    }

    /** Reads an enum's constant, given all of them in order. */
    public <E> E readConstant(E[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) throw new MalformedException("unknown constant " + ordinal);
        return constants[ordinal];
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) throw new MalformedException("not an int: " + value);
        return (int) value;
    }

    public long readLong() {
        long value = readUnsigned();
        return (value >>> 1) ^ -(value & 1);
    }

    /** It is small enough to be compiled into each caller, whose own values then predict its branch. */
    private long readUnsigned() {
        return at < end && bytes[at] >= 0 ? bytes[at++] : readLonger();
    }

    /** Lengths of two to eight bytes take no branch of their own, since the processor could not predict it. */
    private long readLonger() {
        int from = at;
        // It may look past the end, but not past the array, and takes nothing from there.
        if (from > bytes.length - Long.BYTES) return readBytewise();
        long word = (long) Encoder.VARINTS.get(bytes, from);

        long ends = ~word & Encoder.CONTINUATIONS;
        int next = from + (Long.numberOfTrailingZeros(ends) >>> 3) + 1;
        if (ends == 0 || next > end) return readBytewise();
        at = next;
        word &= ends ^ (ends - 1);
        word = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (word & 0x0FFF_FFFFL) | (word & 0x0FFF_FFFF_0000_0000L) >>> 4;
    }

    private long readBytewise() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) return value;
        }
        throw new MalformedException("a varint of more than ten bytes");
    }

    /** Reads a record's {@link Added} component, given its first one as that was written. */
    public long readAdded(long first) {
        return first < 0 ? readFixed() : 0;
    }

    /**
     * Reads the block of {@link Additions} that belongs to the next record, if it has one.
     *
     * @param known how many additions this release knows the record to have
     */
    public @Nullable Decoder readAdditions(int level, int known) {
        return at < end && bytes[at] == Additions.MARK ? readMarked(level, known) : null;
    }

    /**
     * Reads what {@link Encoder#writeFixedAddition} wrote, and makes no object.
     *
     * @param since the addition's cluster version
     */
    public long readFixedAddition(int level, int since) {
        if (end - at < 3 || bytes[at] != Additions.MARK || bytes[at + 1] != 0 || bytes[at + 2] != level) return 0;
        int from = skip(Additions.FIXED_HEAD_BYTES);
        long value = readFixed();
        long head = (long) Encoder.LONGS.get(bytes, from)
                & (-1L << (Byte.SIZE * (Long.BYTES - Additions.FIXED_HEAD_BYTES)));
        if (head != Additions.fixedHead(level) || value == 0) throw new MalformedException("an unknown addition");
        need(since);
        return value;
    }

    private @Nullable Decoder readMarked(int level, int known) {
        if (end - at < 3 || bytes[at + 1] != 0 || bytes[at + 2] != level) return null;
        skip(3);
        if (readByte() > known) throw new LaterFormat("a field of a record");
        int length = readLength();
        return new Decoder(bytes, skip(length), length);
    }

    /** The highest {@link Since} of all that has been read and may not be ignored, or 0. */
    public int needed() {
        return needed;
    }

    void need(int version) {
        needed = Math.max(needed, version);
    }

    public long readFixed() {
        return (long) Encoder.LONGS.get(bytes, skip(Long.BYTES));
    }

    public Exact readExact() {
        long small = readLong();
        if ((small & 1) != 0) return readLargeExact();
        return small == 0 ? Exact.ZERO : Exact.valueOf(small >> 1);
    }

    /** Reads several of {@link #readExact}'s values, each into two places of an array: its high half, then its low. */
    public void readExacts(long[] halves, int first, int count) {
        for (int i = first; i < first + 2 * count; i += 2) {
            long small = readLong();
            Exact large = (small & 1) == 0 ? null : readLargeExact();
            halves[i] = large == null ? small >> 63 : large.high();
            halves[i + 1] = large == null ? small >> 1 : large.low();
        }
    }

    private Exact readLargeExact() {
        byte[] large = readBytes();
        if (large.length == 0 || large.length > Exact.BITS / Byte.SIZE) {
            throw new MalformedException("an integer of " + large.length + " bytes");
        }
        return Exact.valueOf(new BigInteger(large));
    }

    public String readString() {
        int length = readLength();
        int from = skip(length);
        int code = length == 3 ? codeAt(from) : -1;
        String text = code < 0 ? null : CODES[code];
        if (text != null) return text;
        text = new String(bytes, from, length, StandardCharsets.UTF_8);
        if (code >= 0) CODES[code] = text;
        return text;
    }

    /** The place in {@link #CODES} of three bytes, or -1 if they have none. */
    private int codeAt(int from) {
        int first = bytes[from] - '@';
        int second = bytes[from + 1] - '@';
        int third = bytes[from + 2] - '@';
        return (first | second | third) >>> 5 == 0 ? first << 10 | second << 5 | third : -1;
    }

    public byte[] readBytes() {
        int length = readLength();
        int from = skip(length);
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    /** Reads a count of things that each take at least a byte, so that bad input cannot ask for much memory. */
    public int readLength() {
        long length = readLong();
        if (length < 0 || length > end - at) throw new MalformedException("impossible length " + length);
        return (int) length;
    }

    /** Passes over some bytes, and returns the index of the first. */
    public int skip(int length) {
        if (length > end - at) throw new MalformedException("ends early, at byte " + end);
        at += length;
        return at - length;
    }

    /** Whether the record that comes next, or one that it starts with, has a {@link Since} component. */
    public boolean hasAdditions() {
        int start = position();
        boolean marked = skipIf(Additions.MARK) && skipIf(0);
        rewind(start);
        return marked;
    }
}
