package org.payledger.ledger.codec;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what an {@link Encoder} wrote. Any other input throws {@link MalformedException}. */
public final class Decoder {
    private final byte[] bytes;
    private int at;

    public Decoder(byte[] bytes) {
        this.bytes = bytes;
    }

    public boolean hasMore() {
        return at < bytes.length;
    }

    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        int value = readByte();
        if (value > 1) throw new MalformedException("not a boolean: " + value);
        return value == 1;
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) throw new MalformedException("not an int: " + value);
        return (int) value;
    }

    public long readLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) return (value >>> 1) ^ -(value & 1);
        }
        throw new MalformedException("a varint of more than ten bytes");
    }

    public long readFixed() {
        return (long) Encoder.LONGS.get(bytes, skip(Long.BYTES));
    }

    public Exact readExact() {
        long small = readLong();
        if ((small & 1) != 0) return readLargeExact();
        return small == 0 ? Exact.ZERO : Exact.valueOf(small >> 1);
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
        return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    public byte[] readBytes() {
        int length = readLength();
        int from = skip(length);
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    /** Reads a count of things that each take at least a byte, so that bad input cannot ask for much memory. */
    int readLength() {
        int length = readInt();
        if (length < 0 || length > bytes.length - at) throw new MalformedException("impossible length " + length);
        return length;
    }

    private int skip(int length) {
        if (length > bytes.length - at) throw new MalformedException("ends early, at byte " + bytes.length);
        at += length;
        return at - length;
    }
}
