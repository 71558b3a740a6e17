package org.payledger.storage.lsm;

import java.util.Arrays;

/** Points at a key and its value inside someone else's buffers, until their owner moves it. */
class Row {
    /** The value length of a tombstone. */
    static final int DELETED = -1;

    byte[] key = Bytes.NONE;
    int keyOffset;
    int keyLength;
    byte[] value = Bytes.NONE;
    int valueOffset;
    int valueLength;

    final boolean deleted() {
        return valueLength == DELETED;
    }

    /** For a row that owns its buffers. */
    final void copyValueFrom(long address, int length) {
        valueLength = length;
        if (length <= 0) return;
        if (value.length < length) value = new byte[Math.max(length, 2 * value.length)];
        Memory.get(address, value, length);
    }

    final byte[] copyKey() {
        return Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
    }

    final byte[] copyValue() {
        return Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength);
    }

    final long prefix() {
        return Bytes.prefix(key, keyOffset, keyLength);
    }

    final int compareKey(byte[] other, int offset, int length) {
        return Arrays.compareUnsigned(key, keyOffset, keyOffset + keyLength, other, offset, offset + length);
    }
}
