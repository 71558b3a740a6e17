package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.store.Store;

/** Holds' ages up to cluster version 5: ledger time, less {@link OldLeaps}. It is frozen, so that old log entries replay. */
final class OldAges implements HoldAges {
    final OldLeaps leaps;

    private final Header header;
    private final HoldIndex index;
    private final DoubtedHolds doubted;

    OldAges(Store store, Header header) {
        this.header = header;
        leaps = new OldLeaps(store, header);
        index = new HoldIndex(store, header, leaps);
        doubted = new DoubtedHolds(store, header, leaps);
    }

    @Override
    public void placed(Recorded hold) {
        if (header.follows(RuleVersion.V0_4)) index.add(hold);
        doubted.watch(hold);
        leaps.slowing.placed(hold);
    }

    @Override
    public void ended(Recorded hold) {
        if (header.follows(RuleVersion.V0_4)) index.remove(hold);
        doubted.forget(hold);
        leaps.slowing.ended(hold);
    }

    @Override
    public void putOff(Recorded hold) {
        doubted.watch(hold);
    }

    @Override
    public boolean hasExpired(Recorded hold) {
        return dueAt(hold) <= header.clock;
    }

    @Override
    public boolean isInDoubt(Recorded hold) {
        return leaps.dateHasReached(((Cause.Hold) hold.cause()).expires(), hold.time())
                || earliestDueAt(hold) <= header.clock;
    }

    @Override
    public long microsLeft(Recorded hold) {
        return seenDueAt(hold) - header.clock;
    }

    @Override
    public Expired expired(String account, int limit) {
        Rows.Page<Long> page = index.expired(account, limit);
        return new Expired(page.map(row -> RowKeys.positionOf(row.key())), page.isLast());
    }

    /** The index knows nothing of what may have made up for a leap. */
    @Override
    public boolean needsSweep() {
        return (leaps.slowing.hasBegun() || !leaps.witnessed.isEmpty()) && leaps.microsSince(0) != 0;
    }

    @Override
    public @Nullable Exact expiredAmount(String account) {
        return index.expiredAmount(account);
    }

    @Override
    public Exact doubtedAmount(Account account) {
        return doubted.amount(account);
    }

    @Override
    public HoldWalk expiryWalk() {
        return index.walk;
    }

    @Override
    public HoldWalk doubtWalk() {
        return doubted.walk;
    }

    /** From a hold's two ages in the last log entry of these rules, at whose time all counts of the {@link HoldClock} start. */
    HoldDues duesAtTheEnd(Recorded hold) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        OldLeaps.End end = leaps.end();
        long seen = seenDueAt(hold);
        long byStops = Math.min(seen,
                dueAt(hold) - leaps.mostUnseenSince(hold.time()) - Math.max(0, leaps.slowing.microsSince(hold)));
        long clocksAhead = leaps.latestDateAt(end.time()) - end.time();
        long feared = Math.min(byStops, terms.expires() + leaps.lagThatExcuses(hold.time(), end.time()) - clocksAhead);
        boolean hasLead = HoldClock.startingAt(end.time(), end.dates()).lead() > 0;
        long dated = hasLead ? Math.min(byStops, terms.expires() - Math.min(0, clocksAhead)) : feared;
        return new HoldDues(terms.amount(), terms.expires(), Math.max(dated, feared + Math.max(0, clocksAhead)), seen,
                Math.max(0, dated), feared);
    }

    /** The latest time at which a hold ends. */
    private long dueAt(Recorded hold) {
        return ((Cause.Hold) hold.cause()).expires() + leaps.microsSince(hold.time());
    }

    /** The sweep ends it sooner by as much as ledger time has run slow, or a leap was {@link Witnessed}. */
    private long seenDueAt(Recorded hold) {
        return dueAt(hold) - leaps.witnessed.microsSince(hold.time()) - Math.max(0, leaps.slowing.microsSince(hold));
    }

    private long earliestDueAt(Recorded hold) {
        return dueAt(hold) - leaps.unseenSince(hold.time()) - leaps.slowing.microsSince(hold);
    }
}
