package org.payledger.ledger.model;

import java.util.List;
import org.payledger.ledger.codec.Codec;

/** One journal record. */
public record Transaction(long time, Cause cause, List<Entry> entries) {
    public static final Codec<Transaction> CODEC = Codec.of(Transaction.class);

    /** The entry of an account that the transaction is known to touch. */
    public Entry entryOf(String account) {
        for (Entry entry : entries) {
            if (entry.account().equals(account)) return entry;
        }
        throw new IllegalStateException("no entry for " + account + " in " + this);
    }
}
