package org.payledger.storage.lsm.bytes;

import java.util.Arrays;
import org.payledger.ledger.store.RowHash;

/** Points at a key and its value inside someone else's buffers, until their owner moves it. */
public class Row {
    public static final int MAX_KEY_BYTES = (1 << 14) - 1;

    /** The value length of a tombstone. */
    public static final int DELETED = RowHash.DELETED;

    public static final long NO_CHECKSUM = -1;

    /** The low half of the {@linkplain #term term} that its writer gave it, if it was read from a memtable's entry. */
    public long checksum = NO_CHECKSUM;
    public byte[] key = Bytes.NONE;
    public int keyOffset;
    public int keyLength;
    public byte[] value = Bytes.NONE;
    public int valueOffset;
    public int valueLength;

    public final boolean deleted() {
        return valueLength == DELETED;
    }

    /** For a row that owns its buffers. */
    public final void copyValueFrom(long address, int length) {
        valueLength = length;
        if (length <= 0) return;
        if (value.length < length) value = new byte[Math.max(length, 2 * value.length)];
        Memory.get(address, value, length);
    }

    public final byte[] copyKey() {
        return Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
    }

    public final byte[] copyValue() {
        return Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength);
    }

    /** What it adds to a sum of rows. */
    public final long term() {
        return RowHash.term(RowHash.of(key, keyOffset, keyLength, value, valueOffset, valueLength));
    }

    /** Whether its value and a key are what was written, as far as its checksum tells. */
    public final boolean isAsWritten(byte[] under, int offset, int length) {
        return checksum == NO_CHECKSUM
                || (int) checksum == (int) RowHash
                        .term(RowHash.of(under, offset, length, value, valueOffset, valueLength));
    }

    public final long prefix() {
        return Bytes.prefix(key, keyOffset, keyLength);
    }

    public final int compareKey(byte[] other, int offset, int length) {
        return Arrays.compareUnsigned(key, keyOffset, keyOffset + keyLength, other, offset, offset + length);
    }
}
