package org.payledger.ledger.shard;

import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.Tracked;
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
    private static final int EXPIRIES_PER_ENTRY = 5000;

    final DoubtedHolds doubted;

    private final Rows<Rows.Present> deadlines;
    private final Header header;
    private final AccountBook book;
    private final Journal journal;
    private final Leaps leaps;
    private final HoldIndex index;
    /** How many more holds this log entry may expire. */
    private int allowance;
    /** False only if no hold is open. No entry's outcome depends on it. */
    private boolean mayBeOpen = true;
    private boolean placedSinceTick;

    Holds(Store store, Header header, AccountBook book, Journal journal, Leaps leaps) {
        deadlines = new Rows<>(store, Table.DEADLINES, Rows.Present.class);
        this.header = header;
        this.book = book;
        this.journal = journal;
        this.leaps = leaps;
        index = new HoldIndex(store, header, leaps);
        doubted = new DoubtedHolds(store, header, leaps);
    }

    void recall() {
        mayBeOpen = !deadlines.page(RowKeys.FIRST, _ -> true, 0).isLast();
    }

    boolean mayBeOpen() {
        return mayBeOpen;
    }

    /** Whether a tick would expire or index nothing. */
    boolean isIdle() {
        return index.walk.isComplete() && !mayBeOpen;
    }

    void beginEntry() {
        allowance = EXPIRIES_PER_ENTRY;
    }

    /** The caller has checked the accounts and the funds. */
    Recorded place(Order.Hold order) {
        Account customer = book.get(order.customer());
        customer.reserve(order.amount());
        mayBeOpen = true;
        placedSinceTick = true;
        journal.append(new Cause.Hold(order.customer(), order.merchant(), order.amount(),
                order.currency(), header.clock + order.expiresInSeconds() * 1_000_000, order.metadata()));
        Recorded hold = journal.last();
        deadlines.put(deadline(hold), new Rows.Present());
        if (header.follows(RuleVersion.V0_4)) index.add(hold);
        doubted.watch(hold);
        leaps.slowing.placed(hold);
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

    /** Whether an open hold may be past its expiry time, by the clocks or by the time that has really passed. */
    boolean isInDoubt(Recorded hold) {
        return leaps.dateHasReached(((Cause.Hold) hold.cause()).expires(), hold.time())
                || dueAt(hold) - leaps.unseenSince(hold.time()) - leaps.slowing.microsSince(hold) <= header.clock;
    }

    Recorded release(Recorded hold, boolean expired) {
        end(hold, new Sequel.Released(expired));
        journal.append(new Cause.HoldEnd(journal.earlier(hold), (Cause.Hold) hold.cause(), expired));
        return journal.last();
    }

    void end(Recorded hold, Sequel how) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        Account customer = book.get(terms.customer());
        customer.release(terms.amount());
        journal.setSequel(hold, how);
        deadlines.delete(deadline(hold));
        if (header.follows(RuleVersion.V0_4)) index.remove(hold);
        doubted.forget(hold);
        leaps.slowing.ended(hold);
    }

    /** Releases an account's expired holds. Returns false if this log entry may not do all of that. */
    boolean releaseExpired(Account account) {
        if (account.sums().held().signum() == 0 || !header.follows(RuleVersion.V0_4)) return true;
        if (!index.isCurrent()) catchUpIndex();
        // The index knows nothing of what may have made up for a leap.
        boolean madeUp = leaps.slowing.hasBegun() || !leaps.witnessed.isEmpty();
        boolean swept = !madeUp || leaps.microsSince(0) == 0 || sweep();
        Rows.Page<Long> expired = index.expired(account.id(), allowance);
        allowance -= expired.rows().size();
        expired.rows().forEach(row -> release(journal.read(RowKeys.positionOf(row.key())), true));
        catchUpDoubted();
        return swept && expired.next().length == 0 && index.isCurrent();
    }

    Reply expire(String id) {
        Account account = book.find(id);
        if (account == null) return Reply.OK;
        boolean done = releaseExpired(account);
        // This is rehearsed in place of a debit that lacks funds, so it reads what that would.
        doubted.amount(account);
        return done ? Reply.OK : Reply.LATER;
    }

    /** What an account's holds have set aside without those that have expired, or null if too many have to tell. */
    @Nullable
    Exact held(Account account) {
        Exact held = account.sums().held();
        if (held.signum() == 0) return held;
        Exact expired = index.expiredAmount(account.id());
        return expired == null ? null : held.subtract(expired);
    }

    /** Shows a hold as expired even if nothing has released it yet. */
    Tracked asOfNow(Tracked tracked) {
        Recorded recorded = tracked.recorded();
        return recorded.cause() instanceof Cause.Hold && tracked.sequel() == null && dueAt(recorded) <= header.clock
                ? new Tracked(recorded, new Sequel.Released(true))
                : tracked;
    }

    void expireDue() {
        if (header.follows(RuleVersion.V0_4)) {
            catchUpIndex();
        } else {
            // Earlier releases allowed this many for each tick.
            allowance = EXPIRIES_PER_ENTRY;
        }
        if (sweep()) leaps.forgetSome();
        catchUpDoubted();
        if (mayBeOpen && !placedSinceTick) recall();
        placedSinceTick = false;
    }

    /** Releases the holds that have reached their expiry and had their time. Returns false if this log entry may not do all of that. */
    private boolean sweep() {
        Rows.Page<Rows.Present> page = deadlines.page(RowKeys.FIRST,
                key -> ByteBuffer.wrap(key).getLong() <= header.clock, allowance);
        for (Rows.Row<Rows.Present> due : page.rows()) {
            allowance--;
            deadlines.delete(due.key());
            Recorded hold = journal.read(RowKeys.positionOf(due.key()));
            // A deadline that was put off outlives its hold.
            if (journal.track(hold).sequel() != null) continue;
            long left = dueAt(hold) - leaps.witnessed.microsSince(hold.time())
                    - Math.max(0, leaps.slowing.microsSince(hold)) - header.clock;
            if (left > 0) {
                long at = header.clock + (header.follows(RuleVersion.V0_5) ? Ageing.slowed(left) : left);
                deadlines.put(RowKeys.timed(RowKeys.FIRST, at, hold.position()), new Rows.Present());
                // It may have moved behind the walk.
                doubted.watch(hold);
            } else {
                release(hold, true);
            }
        }
        return page.next().length == 0;
    }

    private void catchUpIndex() {
        allowance -= index.walk.advance(deadlines, journal, allowance);
    }

    private void catchUpDoubted() {
        if (header.follows(RuleVersion.V0_5)) allowance -= doubted.walk.advance(deadlines, journal, allowance);
    }

    /** The latest time at which a hold ends. The sweep ends it sooner by as much as ledger time has run slow, or a leap was {@link Witnessed}. */
    private long dueAt(Recorded hold) {
        return ((Cause.Hold) hold.cause()).expires() + leaps.microsSince(hold.time());
    }

    private static byte[] deadline(Recorded hold) {
        return RowKeys.timed(RowKeys.FIRST, ((Cause.Hold) hold.cause()).expires(), hold.position());
    }
}
