package org.payledger.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of encoded values. */
public final class Encoder {
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle VARINTS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** In each byte of a varint, the bit that says that another follows. */
    static final long CONTINUATIONS = 0x8080_8080_8080_8080L;
    private static final int SMALL_BITS = 62;

    private byte[] bytes;
    private int size;

    public Encoder(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** The array that holds what has been written, until the next write. */
    public byte[] array() {
        return bytes;
    }

    /** Drops all but the first bytes. */
    public void truncate(int kept) {
        size = Math.min(size, kept);
    }

    /** Returns what has been written, and starts again. */
    public byte[] take() {
        byte[] taken = Arrays.copyOf(bytes, size);
        size = 0;
        return taken;
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        writeLong(value);
    }

    /** Writes a zigzag varint. */
    public void writeLong(long value) {
        long rest = (value << 1) ^ (value >> 63);
        // This much is small enough to be compiled into each caller.
        if (rest >>> 7 == 0 && size < bytes.length) bytes[size++] = (byte) rest;
        else
            writeLonger(rest);
    }

    private void writeLonger(long rest) {
        reserve(10);
        if (rest >>> 7 != 0 && rest >>> 56 == 0) {
            long word = (rest & 0x0FFF_FFFFL) | (rest << 4 & 0x0FFF_FFFF_0000_0000L);
            word = (word & 0x0000_3FFF_0000_3FFFL) | (word << 2 & 0x3FFF_0000_3FFF_0000L);
            word = (word & 0x007F_007F_007F_007FL) | (word << 1 & 0x7F00_7F00_7F00_7F00L);
            int unusedBytes = Long.numberOfLeadingZeros(word) >>> 3;
            VARINTS.set(bytes, size, word | CONTINUATIONS >>> (Byte.SIZE * (unusedBytes + 1)));
            size += Long.BYTES - unusedBytes;
        } else {
            writeBytewise(rest);
        }
    }

    private void writeBytewise(long value) {
        long rest = value;
        int at = size;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        size = at + 1;
    }

    /** Writes a record's first component and its {@link Added} one. */
    public void writeWithAdded(long first, long added) {
        writeLong(added == 0 ? first : ~first);
        if (added != 0) writeFixed(added);
    }

    /**
     * Writes the {@link Additions} of a record whose only one is a record of one {@link Fixed} number, for which 0 stands in
     * place of null.
     */
    public void writeFixedAddition(int level, long value) {
        if (value == 0) return;
        reserve(Additions.FIXED_HEAD_BYTES + Long.BYTES);
        LONGS.set(bytes, size, Additions.fixedHead(level));
        size += Additions.FIXED_HEAD_BYTES;
        writeFixed(value);
    }

    public void writeFixed(long value) {
        reserve(Long.BYTES);
        LONGS.set(bytes, size, value);
        size += Long.BYTES;
    }

    /** Writes a small value as twice itself, and any other as 1 followed by its two's complement. */
    public void writeExact(Exact value) {
        writeExact(value.high(), value.low());
    }

    void writeExact(long high, long low) {
        if (high == low >> 63 && high == low >> SMALL_BITS) {
            writeLong(low << 1);
        } else {
            writeLong(1);
            writeBytes(new Exact(high, low).toBigInteger().toByteArray());
        }
    }

    public void writeString(String value) {
        // Half of all text is a currency's code. For the rest, the JDK's copy is quicker than a loop.
        if (value.length() == 3 && (value.charAt(0) | value.charAt(1) | value.charAt(2)) < 0x80) {
            writeInt(3);
            reserve(3);
            bytes[size++] = (byte) value.charAt(0);
            bytes[size++] = (byte) value.charAt(1);
            bytes[size++] = (byte) value.charAt(2);
        } else {
            writeBytes(value.getBytes(StandardCharsets.UTF_8));
        }
    }

    public void writeBytes(byte[] value) {
        writeBytes(value, 0, value.length);
    }

    public void writeBytes(byte[] source, int from, int length) {
        writeInt(length);
        writeRaw(source, from, length);
    }

    /** Writes bytes that are already encoded. */
    public void writeRaw(byte[] source, int from, int length) {
        reserve(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) grow(more);
    }

    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
    }
}
