package org.payledger.ledger.store;

import org.payledger.ledger.model.Hashes;

/** The hash of one write. The shard's digest is made of these, and the store checks what it holds against them. */
public final class RowHash {
    /** The value's length that stands for a deletion. */
    public static final int DELETED = -1;

    private RowHash() {}

    public static long of(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        long ofValue = valueLength == DELETED ? -1 : Hashes.quick(value, valueOffset, valueLength);
        return Hashes.quick(key, keyOffset, keyLength) + 3 * ofValue;
    }

    /** What a write adds to a sum of several. Without this step, two keys could swap their values unnoticed. */
    public static long term(long hash) {
        return Hashes.mix(hash);
    }
}
