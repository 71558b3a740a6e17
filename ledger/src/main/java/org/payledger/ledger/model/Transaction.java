package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Added;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.ShortForm;
import org.payledger.codec.Since;

/**
 * One journal record. To read one from a journal, use {@link ShortRecords#read(java.util.function.LongFunction, long)}.
 *
 * @param keyPrefix see {@link TransactionId}
 * @param actor the API key whose attempt was executed
 */
@ShortForm(ShortRecords.class)
public record Transaction(long time, Cause cause, List<Entry> entries, @Added long keyPrefix,
        @Since(Actor.SINCE) @Nullable Actor actor) {
    public static final Codec<Transaction> CODEC = Codec.of(Transaction.class);

    public Transaction(long time, Cause cause, List<Entry> entries) {
        this(time, cause, entries, KeyHash.NO_PREFIX);
    }

    public Transaction(long time, Cause cause, List<Entry> entries, long keyPrefix) {
        this(time, cause, entries, keyPrefix, null);
    }

    /** Writes the start of the full form, up to its cause. */
    public static void writeHead(Encoder out, long time, long keyPrefix, long actor) {
        out.writeFixedAddition(0, actor);
        out.writeWithAdded(time, keyPrefix);
    }

    /** Reads the actor's number, which the full form starts with if it has one. */
    public static long readActor(Decoder in) {
        return in.readFixedAddition(0, Actor.SINCE);
    }

    /** The entry of an account that the transaction is known to touch. */
    public Entry entryOf(String account) {
        for (Entry entry : entries) {
            if (entry.account().equals(account)) return entry;
        }
        throw new IllegalStateException("no entry for " + account + " in " + this);
    }
}
