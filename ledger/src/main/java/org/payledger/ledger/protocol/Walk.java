package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Transaction;

/** A query's way back through an account's entries, from a position to just above another, or to the first that is before a time. */
public record Walk(String account, long from, long above, long afterTime) {
    /** A walk starts at a mark, or between two. */
    public static final int MOST_STEPS = 32;

    /** The position that follows one of its records, or 0 at its end. */
    public long next(Subject at) {
        Transaction entry = Transaction.CODEC.decode(at.record());
        long back = entry.entryOf(account).back();
        return back == 0 || entry.time() < afterTime || at.position() - back <= above ? 0 : at.position() - back;
    }
}
