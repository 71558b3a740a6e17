package org.payledger.ledger.shard.accounts;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Allowance;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.shard.time.ClockJumps;
import org.payledger.ledger.shard.time.UncheckedStops;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Holds: rights set aside on one part of an account until exactly one of capture, release and expiry. While it
 * is in doubt whether a hold has had its time, neither an expiry nor a capture could be undone, so both wait.
 */
public final class Holds {
    private static final int EXPIRIES_PER_ENTRY = 5000;

    public final HoldNotices notices;
    public final UncheckedStops stops;

    private final Rows<Rows.Present> deadlines;
    private final Header header;
    private final AccountBook book;
    private final Journal journal;
    private final ClockJumps jumps;
    private final Supplier<OldAges> readOldAges;
    private final TwoAges twoAges;
    private @Nullable OldAges oldAges;
    /** How many more holds this log entry may expire. A notice that has waited for one counts as a hold. */
    private int allowance;
    private long lapsedMicros;
    /** False only if no hold is open. No entry's outcome depends on it. */
    private boolean mayBeOpen = true;
    private boolean placedSinceTick;

    public Holds(Store store, Header header, AccountBook book, Journal journal, ClockJumps jumps, Cases cases) {
        notices = new HoldNotices(store, cases);
        stops = new UncheckedStops(store, header);
        deadlines = new Rows<>(store, Table.DEADLINES, Rows.Present.class);
        this.header = header;
        this.book = book;
        this.journal = journal;
        this.jumps = jumps;
        readOldAges = () -> new OldAges(store, header);
        twoAges = new TwoAges(store, header, this::oldAges);
    }

    public void recall() {
        oldAges();
        mayBeOpen = hasDeadlines();
    }

    /** The date that the clocks had surely reached at the last log entry. */
    public long surelyPastMicros() {
        return twoAges.hasBegun() ? twoAges.clock().surelyPast() : header.clock;
    }

    public boolean mayBeOpen() {
        return mayBeOpen;
    }

    /** Whether a tick would expire or index nothing. */
    public boolean isIdle() {
        return ages().expiryWalk().isComplete() && !mayBeOpen;
    }

    /** Says how long the stop before the next log entry has lasted at least, if there was one. */
    public void noteLapsed(long micros) {
        lapsedMicros = micros;
    }

    /** See {@link UncheckedStops#longestLeapMicros}. */
    public long longestLeapMicros(boolean followsStop) {
        return stops.longestLeapMicros(followsStop, lapsedMicros);
    }

    /** Before {@link #enter}, if no stopwatch has run since the last log entry. */
    public void noteStop(long time) {
        stops.note(lapsedMicros, time, jumps.dates().lagAt(time), journal.lastPosition());
    }

    private boolean hasDeadlines() {
        return !deadlines.page(RowKeys.FIRST, _ -> true, 0).isLast();
    }

    /** Starts a log entry, which is about to take the shard's clock to a time. */
    public void enter(@Nullable Stopwatch stopwatch, long time) {
        allowance = EXPIRIES_PER_ENTRY;
        if (twoAges.hasBegun()) {
            twoAges.enter(stopwatch, lapsedMicros, jumps.dates());
            return;
        }
        oldAges().jumps.enter(stopwatch, time, jumps.dates());
        if (!header.follows(RuleVersion.V0_6)) return;
        oldAges().jumps.endAt(time);
        twoAges.begin(time, jumps.dates());
        // With no open hold, this already ends the walk.
        twoAges.expiryWalk().advance(deadlines, journal, 0);
    }

    /** Called before another shard's time carries the clock forward. */
    public void follow(long time) {
        if (!twoAges.hasBegun()) oldAges().jumps.follow(time);
    }

    public Reply witness(Command.ReportElapsedTime word) {
        return twoAges.hasBegun() ? Reply.OK : oldAges().jumps.witness(word);
    }

    /** The caller has checked the accounts and the funds. */
    public Recorded place(Operation.Hold operation) {
        if (operation.processor() == null) book.get(operation.customer()).reserve(operation.amount());
        mayBeOpen = true;
        placedSinceTick = true;
        journal.append(new Cause.Hold(operation.customer(), operation.merchant(), operation.amount(),
                operation.currency(), header.clock + operation.expiresInSeconds() * 1_000_000, operation.metadata(),
                operation.processor()));
        Recorded hold = journal.last();
        deadlines.put(deadline(hold), new Rows.Present());
        ages().placed(hold);
        return hold;
    }

    public Reply whileOpen(TransactionId id, Function<Recorded, Reply> action) {
        Recorded hold = journal.find(id);
        if (hold == null || !(hold.cause() instanceof Cause.Hold)) {
            return Reply.Refused.of(Refusal.Reason.HOLD_NOT_FOUND);
        }
        if (journal.track(hold).sequel() == null) {
            if (!header.allowance.take((long) Allowance.PER_NOTICE * notices.of(hold).size())) return Reply.LATER;
            if (!ages().hasExpired(hold)) return action.apply(hold);
            release(hold, true);
        }
        return Reply.Refused.of(Refusal.Reason.HOLD_ENDED);
    }

    /** Whether an open hold may be past its time. */
    public boolean isInDoubt(Recorded hold) {
        return ages().isInDoubt(hold);
    }

    /** What such holds have set aside. Those funds may be free, so no debit that they would pay is refused for good. */
    Exact doubted(Account account) {
        Exact held = account.sums().held();
        if (held.signum() == 0) return held;
        long hidden = stops.lastOfHiddenAge();
        return hidden == 0 ? ages().doubtedAmount(account) : twoAges.doubtedAmount(account, hidden);
    }

    public Recorded release(Recorded hold, boolean expired) {
        end(hold, new Sequel.Released(expired));
        List<Notice> waiting = notices.take(hold);
        waiting.forEach(notice -> notices.giveUp(hold, notice));
        if (header.follows(RuleVersion.V0_7)) allowance = Math.max(0, allowance - waiting.size());
        journal.append(new Cause.HoldEnd(journal.earlier(hold), (Cause.Hold) hold.cause(), expired));
        return journal.last();
    }

    public void end(Recorded hold, Sequel how) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        if (terms.processor() == null) book.get(terms.customer()).release(terms.amount());
        journal.setSequel(hold, how);
        deadlines.delete(deadline(hold));
        ages().ended(hold);
    }

    /** Releases an account's expired holds. Returns false if this log entry may not do all of that. */
    boolean releaseExpired(Account account) {
        if (account.sums().held().signum() == 0 || !header.follows(RuleVersion.V0_4)) return true;
        if (!isIndexCurrent()) catchUpIndex();
        boolean swept = !ages().needsSweep() || sweep();
        HoldAges.Expired expired = ages().expired(account.id(), allowance);
        allowance -= expired.positions().size();
        expired.positions().forEach(position -> release(journal.read(position), true));
        catchUpDoubted();
        return swept && expired.all() && isIndexCurrent();
    }

    public Reply expire(String id) {
        Account account = book.find(id);
        if (account == null) return Reply.OK;
        boolean done = releaseExpired(account);
        // This is rehearsed in place of a debit that lacks funds, so it reads what that would.
        doubted(account);
        return done ? Reply.OK : Reply.LATER;
    }

    /** What an account's holds have set aside without those that have expired, or null if there are too many of both kinds to tell. */
    @Nullable
    Exact held(Account account) {
        Exact held = account.sums().held();
        if (held.signum() == 0) return held;
        Exact expired = ages().expiredAmount(account.id());
        if (expired != null) return held.subtract(expired);
        return header.follows(RuleVersion.V0_9) ? twoAges.unexpiredAmount(account.id()) : null;
    }

    /** Shows a hold as expired even if nothing has released it yet. */
    public Tracked asOfNow(Tracked tracked) {
        Recorded recorded = tracked.recorded();
        return recorded.cause() instanceof Cause.Hold && tracked.sequel() == null && ages().hasExpired(recorded)
                ? new Tracked(recorded, new Sequel.Released(true))
                : tracked;
    }

    /** {@linkplain Journal#keepHot Keeps} a page of the open holds. Returns where to go on, or empty. A deadline only ever moves further on. */
    public byte[] keepHot(byte[] cursor, int limit) {
        Rows.Page<Rows.Present> page = deadlines.page(cursor, key -> key[0] < RowKeys.HOLDS_BY_ACCOUNT[0], limit);
        page.rows().forEach(row -> journal.keepHot(RowKeys.positionOf(row.key())));
        return page.next();
    }

    public void expireDue() {
        if (header.follows(RuleVersion.V0_4)) {
            catchUpIndex();
        } else {
            // Earlier releases allowed this many for each tick.
            allowance = EXPIRIES_PER_ENTRY;
        }
        if (sweep() && !twoAges.hasBegun()) oldAges().jumps.forgetSome();
        catchUpDoubted();
        if (mayBeOpen && !placedSinceTick) recall();
        placedSinceTick = false;
        if (header.follows(RuleVersion.V0_7)) stops.forgetIfHarmless(this::hasDeadlines);
    }

    /** Releases the holds that have reached their expiry and had their time. Returns false if this log entry may not do all of that. */
    private boolean sweep() {
        Rows.Page<Rows.Present> page = deadlines.page(RowKeys.FIRST,
                key -> ByteBuffer.wrap(key).getLong() <= header.clock, allowance);
        for (Rows.Row<Rows.Present> due : page.rows()) {
            if (allowance == 0) return false;
            allowance--;
            deadlines.delete(due.key());
            // A deadline that was put off outlives its hold. An open hold is never archived.
            if (journal.isArchived(RowKeys.positionOf(due.key()))) continue;
            Recorded hold = journal.read(RowKeys.positionOf(due.key()));
            if (journal.track(hold).sequel() != null) continue;
            long left = ages().microsLeft(hold);
            if (left > 0) {
                long at = header.clock + (header.follows(RuleVersion.V0_5) ? Ageing.slowed(left) : left);
                deadlines.put(RowKeys.timed(RowKeys.FIRST, at, hold.position()), new Rows.Present());
                ages().putOff(hold);
            } else {
                release(hold, true);
            }
        }
        return page.next().length == 0;
    }

    private void catchUpIndex() {
        allowance -= ages().expiryWalk().advance(deadlines, journal, allowance);
    }

    private void catchUpDoubted() {
        if (header.follows(RuleVersion.V0_5)) allowance -= ages().doubtWalk().advance(deadlines, journal, allowance);
    }

    /** Whether every hold that has expired is in the index. */
    private boolean isIndexCurrent() {
        return ages().expiryWalk().isPast(header.clock);
    }

    private HoldAges ages() {
        return twoAges.hasBegun() ? twoAges : oldAges();
    }

    /** It takes five scans to read. A shard does that as it opens, and a copy, which is made for one frame, only if it must. */
    private OldAges oldAges() {
        if (oldAges == null) oldAges = readOldAges.get();
        return oldAges;
    }

    private static byte[] deadline(Recorded hold) {
        return RowKeys.timed(RowKeys.FIRST, ((Cause.Hold) hold.cause()).expires(), hold.position());
    }
}
