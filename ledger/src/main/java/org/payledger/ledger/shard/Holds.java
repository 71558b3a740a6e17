package org.payledger.ledger.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Holds: rights set aside on one part of an account until exactly one of capture, release and expiry. If a leap takes
 * ledger time past a hold's expiry, either the date or the stopwatch is wrong. Neither an expiry nor a capture could be
 * undone, so both wait until the hold has had its time or the date has come back.
 */
final class Holds {
    private static final int EXPIRIES_PER_TICK = 5000;

    private final Rows<Rows.Present> deadlines;
    private final Header header;
    private final AccountBook book;
    private final Journal journal;
    private final Leaps leaps;

    Holds(Store store, Header header, AccountBook book, Journal journal, Leaps leaps) {
        deadlines = new Rows<>(store, Table.DEADLINES, Rows.Present.class);
        this.header = header;
        this.book = book;
        this.journal = journal;
        this.leaps = leaps;
    }

    /** The caller has checked the accounts and the funds. */
    Recorded place(Order.Hold order) {
        Account customer = book.get(order.customer());
        customer.sums = customer.sums.reserve(order.amount());
        Recorded hold = journal.append(new Cause.Hold(order.customer(), order.merchant(), order.amount(),
                order.currency(), header.clock + order.expiresInSeconds() * 1_000_000, order.metadata()), List.of());
        deadlines.put(deadline(hold), new Rows.Present());
        return hold;
    }

    Reply whileOpen(TransactionId id, Function<Recorded, Reply> action) {
        Recorded hold = journal.find(id);
        if (hold == null || !(hold.cause() instanceof Cause.Hold terms)) {
            return Reply.Refused.of(Refusal.Reason.HOLD_NOT_FOUND);
        }
        if (journal.track(hold).sequel() == null) {
            if (terms.expires() > header.clock || dueAt(hold) > header.clock) return action.apply(hold);
            release(hold, true);
        }
        return Reply.Refused.of(Refusal.Reason.HOLD_ENDED);
    }

    /** Whether an open hold may be past its expiry time. */
    boolean isInDoubt(Cause.Hold terms) {
        return terms.expires() <= leaps.dateMicros();
    }

    Recorded release(Recorded hold, boolean expired) {
        end(hold, new Sequel.Released(expired));
        return journal.append(new Cause.HoldEnd(journal.earlier(hold), (Cause.Hold) hold.cause(), expired), List.of());
    }

    void end(Recorded hold, Sequel how) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        Account customer = book.get(terms.customer());
        customer.sums = customer.sums.release(terms.amount());
        journal.setSequel(hold, how);
        deadlines.delete(deadline(hold));
    }

    void expireDue() {
        for (Rows.Row<Rows.Present> due : deadlines
                .page(RowKeys.FIRST, key -> ByteBuffer.wrap(key).getLong() <= header.clock, EXPIRIES_PER_TICK).rows()) {
            deadlines.delete(due.key());
            Recorded hold = journal.read(RowKeys.positionOf(due.key()));
            // A deadline that was put off outlives its hold.
            if (journal.track(hold).sequel() != null) continue;
            long at = dueAt(hold);
            if (at > header.clock) {
                deadlines.put(RowKeys.timed(RowKeys.FIRST, at, hold.position()), new Rows.Present());
            } else {
                release(hold, true);
            }
        }
    }

    private long dueAt(Recorded hold) {
        return ((Cause.Hold) hold.cause()).expires() + leaps.microsSince(hold.time());
    }

    private static byte[] deadline(Recorded hold) {
        return RowKeys.timed(RowKeys.FIRST, ((Cause.Hold) hold.cause()).expires(), hold.position());
    }
}
