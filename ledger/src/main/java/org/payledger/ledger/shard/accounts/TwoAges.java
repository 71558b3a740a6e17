package org.payledger.ledger.shard.accounts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.shard.time.Dates;
import org.payledger.ledger.shard.time.HoldClock;
import org.payledger.ledger.shard.time.HoldDues;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * From cluster version 6 a hold has a least and a greatest age, and its real age lies between them. It is captured only
 * while the greatest is under its life, and expires only when the least has reached that. Each account's holds are listed
 * by their {@link HoldDues}, which never change.
 */
public final class TwoAges implements HoldAges {
    private final Rows<HoldClock> clockRow;
    private final AccountHolds<HoldDues> byExpiry;
    private final AccountHolds<HoldDues> byLeastAge;
    private final AccountHolds<HoldDues> byGreatestAge;
    /** Takes over the holds that were open when these rules began. */
    private final HoldWalk walk;
    private final Header header;
    private final Supplier<OldAges> old;
    private @Nullable HoldClock clock;

    TwoAges(Store store, Header header, Supplier<OldAges> old) {
        clockRow = new Rows<>(store, Table.REGISTERS, HoldClock.class);
        byExpiry = new AccountHolds<>(store, RowKeys.HOLDS_BY_EXPIRY, HoldDues.class);
        byLeastAge = new AccountHolds<>(store, RowKeys.HOLDS_BY_LEAST_AGE, HoldDues.class);
        byGreatestAge = new AccountHolds<>(store, RowKeys.HOLDS_BY_GREATEST_AGE, HoldDues.class);
        walk = new HoldWalk(store, RowKeys.HOLDS_AGED, this::takeOver);
        this.header = header;
        this.old = old;
        clock = clockRow.get(RowKeys.HOLD_CLOCK);
    }

    /** The key, among the deadlines, of the row that a capture or a look-up of a hold reads. */
    public static byte[] rowOf(Cause.Hold terms, long position) {
        return AccountHolds.key(RowKeys.HOLDS_BY_EXPIRY, terms.payer(), terms.expires(), position);
    }

    boolean hasBegun() {
        return clock != null;
    }

    /** Starts the first log entry of these rules. */
    void begin(long time, Dates dates) {
        set(HoldClock.startingAt(time, dates));
    }

    /** Starts a later one. */
    void enter(@Nullable Stopwatch stopwatch, long lapsedMicros, Dates dates) {
        set(header.ageing.watchedUntil(stopwatch)
                ? clock().after(header.ageing.seenUntil(stopwatch), dates)
                : clock().afterStop(lapsedMicros, dates));
    }

    @Override
    public void placed(Recorded hold) {
        Cause.Hold terms = termsOf(hold);
        HoldClock now = clock();
        long life = terms.expires() - hold.time();
        long lag = now.lead() == 0 ? 0 : Math.max(0, now.date() + now.lead() - hold.time());
        list(hold, new HoldDues(terms.amount(), terms.expires(), terms.expires() + lag, now.seen() + life,
                now.dated() + life, now.feared() + life));
    }

    @Override
    public void ended(Recorded hold) {
        HoldDues dues = listed(hold);
        if (dues == null) {
            old.get().ended(hold);
            return;
        }
        byExpiry.delete(hold, dues.expires());
        byLeastAge.delete(hold, dues.seen());
        byGreatestAge.delete(hold, dues.dated());
    }

    @Override
    public void putOff(Recorded hold) {
        takeOver(hold);
    }

    @Override
    public boolean hasExpired(Recorded hold) {
        return termsOf(hold).expires() <= header.clock && duesOf(hold).hasExpired(clock(), header.clock);
    }

    @Override
    public boolean isInDoubt(Recorded hold) {
        return duesOf(hold).mayHaveExpired(clock(), header.clock);
    }

    @Override
    public long microsLeft(Recorded hold) {
        return duesOf(hold).seen() - clock().seen();
    }

    @Override
    public Expired expired(String account, int limit) {
        Rows.Page<HoldDues> page = expiredPage(account, limit);
        return new Expired(page.map(row -> RowKeys.positionOf(row.key())), page.isLast());
    }

    @Override
    public boolean needsSweep() {
        return false;
    }

    @Override
    public @Nullable Exact expiredAmount(String account) {
        if (!walk.isPast(header.clock)) return null;
        Rows.Page<HoldDues> page = expiredPage(account, AccountHolds.ROWS_PER_PAGE);
        return page.isLast() ? sum(page.map(Rows.Row::value)) : null;
    }

    /** The sum of an account's holds that have not expired, or null if that would take more than a page to tell. */
    @Nullable
    Exact unexpiredAmount(String account) {
        if (!walk.isComplete()) return null;
        Map<Long, HoldDues> open = new HashMap<>();
        for (Rows.Page<HoldDues> page : List.of(byLeastAge.after(account, clock().seen()),
                byExpiry.after(account, header.clock))) {
            if (!page.isLast()) return null;
            page.rows().forEach(row -> open.put(RowKeys.positionOf(row.key()), row.value()));
        }
        return sum(List.copyOf(open.values()));
    }

    @Override
    public Exact doubtedAmount(Account account) {
        if (!walk.isComplete()) return account.sums().held();
        HoldClock now = clock();
        Map<Long, HoldDues> doubted = new HashMap<>();
        for (Rows.Page<HoldDues> page : List.of(byExpiry.upTo(account.id(), header.clock, AccountHolds.ROWS_PER_PAGE),
                byGreatestAge.upTo(account.id(), now.dated() + now.lead(), AccountHolds.ROWS_PER_PAGE))) {
            if (!page.isLast()) return account.sums().held();
            page.rows().stream().filter(row -> row.value().mayHaveExpired(now, header.clock))
                    .forEach(row -> doubted.put(RowKeys.positionOf(row.key()), row.value()));
        }
        return sum(List.copyOf(doubted.values()));
    }

    /** The same if every hold up to a position is in doubt too. */
    Exact doubtedAmount(Account account, long position) {
        Rows.Page<HoldDues> page = byExpiry.upTo(account.id(), Long.MAX_VALUE, AccountHolds.ROWS_PER_PAGE);
        if (!walk.isComplete() || !page.isLast()) return account.sums().held();
        return sum(page.rows().stream().filter(
                row -> RowKeys.positionOf(row.key()) <= position || row.value().mayHaveExpired(clock(), header.clock))
                .map(Rows.Row::value).toList());
    }

    @Override
    public HoldWalk expiryWalk() {
        return walk;
    }

    @Override
    public HoldWalk doubtWalk() {
        return walk;
    }

    /**
     * While ledger time runs slow, holds that have had their life wait for their expiry time. Whatever lies behind a whole
     * page of those is left to the sweep, or no read could be answered meanwhile.
     */
    private Rows.Page<HoldDues> expiredPage(String account, int limit) {
        Rows.Page<HoldDues> page = byLeastAge.upTo(account, clock().seen(), limit);
        var expired = page.rows().stream().filter(row -> row.value().hasExpired(clock(), header.clock)).toList();
        return new Rows.Page<>(expired,
                expired.isEmpty() && page.rows().size() >= AccountHolds.ROWS_PER_PAGE ? RowKeys.FIRST : page.next());
    }

    private void takeOver(Recorded hold) {
        if (listed(hold) != null) return;
        list(hold, old.get().duesAtTheEnd(hold));
        old.get().ended(hold);
    }

    private void list(Recorded hold, HoldDues dues) {
        byExpiry.put(hold, dues.expires(), dues);
        byLeastAge.put(hold, dues.seen(), dues);
        byGreatestAge.put(hold, dues.dated(), dues);
    }

    private HoldDues duesOf(Recorded hold) {
        HoldDues dues = listed(hold);
        return dues != null ? dues : old.get().duesAtTheEnd(hold);
    }

    private @Nullable HoldDues listed(Recorded hold) {
        return byExpiry.get(hold, termsOf(hold).expires());
    }

    private void set(HoldClock next) {
        clock = next;
        clockRow.put(RowKeys.HOLD_CLOCK, next);
    }

    HoldClock clock() {
        return Objects.requireNonNull(clock);
    }

    private static Cause.Hold termsOf(Recorded hold) {
        return (Cause.Hold) hold.cause();
    }

    private static Exact sum(List<HoldDues> holds) {
        return holds.stream().map(dues -> Exact.valueOf(dues.amount())).reduce(Exact.ZERO, Exact::add);
    }
}
