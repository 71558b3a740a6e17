package org.payledger.ledger.model;

import java.util.List;
import org.payledger.codec.Added;
import org.payledger.codec.Codec;
import org.payledger.codec.ShortForm;

/**
 * One journal record. To read one from a journal, use {@link ShortRecords#read(java.util.function.LongFunction, long)}.
 *
 * @param keyPrefix see {@link TransactionId}
 */
@ShortForm(ShortRecords.class)
public record Transaction(long time, Cause cause, List<Entry> entries, @Added long keyPrefix) {
    public static final Codec<Transaction> CODEC = Codec.of(Transaction.class);

    public Transaction(long time, Cause cause, List<Entry> entries) {
        this(time, cause, entries, KeyHash.NO_PREFIX);
    }

    /** The entry of an account that the transaction is known to touch. */
    public Entry entryOf(String account) {
        for (Entry entry : entries) {
            if (entry.account().equals(account)) return entry;
        }
        throw new IllegalStateException("no entry for " + account + " in " + this);
    }
}
