package org.payledger.ledger.model;

/**
 * Where a transaction is. {@link Ids} turns it into text.
 *
 * @param stamp the low bits of its time, so that an id issued after a backup finds nothing in the restored ledger
 */
public record TransactionId(int shard, long position, int stamp) {
    public TransactionId {
        Checks.require(shard >= 0 && shard < 1 << 16 && position > 0 && position < 1L << 48, "no such position");
    }
}
