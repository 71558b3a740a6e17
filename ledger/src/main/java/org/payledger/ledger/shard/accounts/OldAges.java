package org.payledger.ledger.shard.accounts;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.time.HoldClock;
import org.payledger.ledger.shard.time.HoldDues;
import org.payledger.ledger.shard.time.OldClockJumps;
import org.payledger.ledger.store.Store;

/** Holds' ages up to cluster version 5: ledger time, less {@link OldClockJumps}. It is frozen, so that old log entries replay. */
final class OldAges implements HoldAges {
    final OldClockJumps jumps;

    private final Header header;
    private final HoldIndex index;
    private final DoubtedHolds doubted;

    OldAges(Store store, Header header) {
        this.header = header;
        jumps = new OldClockJumps(store, header);
        index = new HoldIndex(store, header, jumps);
        doubted = new DoubtedHolds(store, header, jumps);
    }

    @Override
    public void placed(Recorded hold) {
        if (header.follows(RuleVersion.V0_4)) index.add(hold);
        doubted.watch(hold);
        jumps.slowing.placed(hold);
    }

    @Override
    public void ended(Recorded hold) {
        if (header.follows(RuleVersion.V0_4)) index.remove(hold);
        doubted.forget(hold);
        jumps.slowing.ended(hold);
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
        return jumps.dateHasReached(((Cause.Hold) hold.cause()).expires(), hold.time())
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
        return (jumps.slowing.hasBegun() || !jumps.witnessed.isEmpty()) && jumps.microsSince(0) != 0;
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
        OldClockJumps.End end = jumps.end();
        long seen = seenDueAt(hold);
        long byStops = Math.min(seen,
                dueAt(hold) - jumps.mostUnseenSince(hold.time()) - Math.max(0, jumps.slowing.microsSince(hold)));
        long clocksAhead = jumps.latestDateAt(end.time()) - end.time();
        long feared = Math.min(byStops, terms.expires() + jumps.lagThatExcuses(hold.time(), end.time()) - clocksAhead);
        boolean hasLead = HoldClock.startingAt(end.time(), end.dates()).lead() > 0;
        long dated = hasLead ? Math.min(byStops, terms.expires() - Math.min(0, clocksAhead)) : feared;
        return new HoldDues(terms.amount(), terms.expires(), Math.max(dated, feared + Math.max(0, clocksAhead)), seen,
                Math.max(0, dated), feared);
    }

    /** The latest time at which a hold ends. */
    private long dueAt(Recorded hold) {
        return ((Cause.Hold) hold.cause()).expires() + jumps.microsSince(hold.time());
    }

    /** The sweep ends it sooner by as much as ledger time has run slow, or a leap was {@code Witnessed}. */
    private long seenDueAt(Recorded hold) {
        return dueAt(hold) - jumps.witnessed.microsSince(hold.time()) - Math.max(0, jumps.slowing.microsSince(hold));
    }

    private long earliestDueAt(Recorded hold) {
        return dueAt(hold) - jumps.unseenSince(hold.time()) - jumps.slowing.microsSince(hold);
    }
}
