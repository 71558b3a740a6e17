package org.payledger.ledger.model;

import org.payledger.codec.Added;
/**
 * Where a transaction is. {@link Ids} turns it into text.
 *
 * @param stamp 32 bits of its time, so that a lost id does not find another transaction in the same place. With a key,
 *        which tells them apart too, they count units of about a second; otherwise microseconds
 * @param keyPrefix its key's {@link KeyHash#prefix}, which leads from a lost id to the transaction that replaced it
 */
public record TransactionId(int shard, long position, int stamp, @Added long keyPrefix) {
    /** No journal grows this long, so an id with this position finds nothing. */
    public static final long UNREACHED_POSITION = (1L << 48) - 1;
    private static final int UNIT_BITS = 20;

    public static TransactionId of(int shard, long position, long micros, long keyPrefix) {
        return new TransactionId(shard, position, stampOf(micros, keyPrefix), keyPrefix);
    }

    public static int stampOf(long micros, long keyPrefix) {
        return (int) (keyPrefix == KeyHash.NO_PREFIX ? micros : micros >>> UNIT_BITS);
    }

    public TransactionId(int shard, long position, int stamp) {
        this(shard, position, stamp, KeyHash.NO_PREFIX);
    }

    public TransactionId {
        Checks.require(shard >= 0 && shard < 1 << 16 && position > 0 && position < 1L << 48, "no such position");
    }

    /** The age of an id that has a key, to within about a second. */
    public long ageMicrosAt(long micros) {
        int units = (int) (micros >>> UNIT_BITS) - stamp;
        return (long) units << UNIT_BITS;
    }
}
