package org.payledger.ledger.shard;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * How ledger time follows the leader's date. A <b>leap</b> is a step of over a second that no replica's stopwatch saw
 * pass. It may be downtime or a wrong date, so it ages no hold. A date that is over a week ahead is not followed at all,
 * since ledger time can never come back. Only an operator moves the time that far.
 */
final class Leaps {
    static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** As for a leader's stopwatch, so that one monotonic clock that has jumped ages no hold by more. */
    private static final long LONGEST_WITNESSED_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long LONGEST_OUTAGE_MICROS = TimeUnit.DAYS.toMicros(7);
    private static final long LONGEST_HOLD_MICROS = TimeUnit.SECONDS.toMicros(Order.Hold.MAX_SECONDS);

    final Slowing slowing;
    final Witnessed witnessed;

    private final Rows<Gap> rows;
    private final Header header;
    private final boolean founding;
    /** For the end of each leap, the length of all leaps up to there. */
    private final NavigableMap<Long, Long> totals = new TreeMap<>();
    /** Behind most clocks. Such a lag proves real if ledger time catches up. */
    private final Lags lags;
    /** Behind the later half of the clocks. That may be one wrong clock, so it excuses a hold only while it lasts, or once it has proved right. */
    private final Lags ties;
    private final ClockSteps steps;
    private long dateMicros;
    private boolean dateIgnored;
    /** How far the clocks have jumped ahead of the leader's date, while the nodes doubt that. */
    private long doubtedMicros;
    /** How far half of the clocks are ahead of it, while there is no majority for either half. */
    private long tiedMicros;

    /** @param founding false for a shard that is added later, which takes its first time from the other shards */
    Leaps(Store store, Header header, boolean founding) {
        this.header = header;
        this.founding = founding;
        slowing = new Slowing(store);
        witnessed = new Witnessed(store);
        rows = new Rows<>(store, Table.REGISTERS, Gap.class);
        store.scan(Table.REGISTERS, RowKeys.LEAP, (key, value) -> {
            if (!RowKeys.startsWith(key, RowKeys.LEAP)) return false;
            count(rows.codec().decode(value));
            return true;
        });
        lags = new Lags(store, RowKeys.LAG);
        ties = new Lags(store, RowKeys.TIE);
        steps = new ClockSteps(store);
    }

    /** Takes how far the clocks are beyond the next log entry's date. It is negated if only half of them are. */
    void doubt(long micros) {
        doubtedMicros = Math.max(0, micros);
        tiedMicros = Math.max(0, -micros);
    }

    /** The time of a new log entry. It is later than the last, even if the leader's date has gone back. */
    long timeOfEntry(long leaderClockMicros, @Nullable Stopwatch stopwatch) {
        long seen = header.clock + Math.max(1, header.ageing.seenUntil(stopwatch));
        dateMicros = leaderClockMicros;
        dateIgnored = header.follows(RuleVersion.V0_4) && (header.clock > 0 || !founding)
                && leaderClockMicros - seen > LONGEST_OUTAGE_MICROS;
        if (dateIgnored) return seen;
        // Half of the clocks are too few to make it leap, or to slow it.
        long date = Math.max(leaderClockMicros, Math.min(seen, leaderClockMicros + tiedMicros));
        return Math.max(header.clock + header.ageing.leastStep(stopwatch), date);
    }

    /** Starts a log entry, which is about to take the shard's clock to a time. */
    void enter(@Nullable Stopwatch stopwatch, long time) {
        boolean downtimeCounts = !header.follows(RuleVersion.V0_4) && !header.ageing.watchedUntil(stopwatch);
        note(header.clock + header.ageing.seenUntil(stopwatch), time,
                downtimeCounts ? LONGEST_OUTAGE_MICROS : TOLERANCE_MICROS);
        long seen = header.ageing.seenUntil(stopwatch);
        if (runsSlowAt(time)) slowing.ran(time, Math.max(0, header.clock + seen - time));
        lags.note(time, lagBehindClocks(time));
        long tie = lagBehindLaterHalf(time);
        // A leap that the tie has outlived must not prove it right when it ends soon after.
        if (tie > TOLERANCE_MICROS && totals.containsKey(time)) ties.put(time, tie);
        // A tie that ends in a stop is dated before the leap, which would otherwise seem to prove it right.
        ties.note(header.ageing.watchedUntil(stopwatch) || tie >= ties.at(time) ? time : time - 1, tie);
        if (header.follows(RuleVersion.V0_5) && time >= Ageing.BEFORE_ANY_LEDGER)
            steps.note(time, clocks() - (time - microsUpTo(time) + slowing.totalMicros()), time - clocks());
    }

    /** Called before another shard's time carries the clock forward. */
    void follow(long time) {
        note(header.clock, time, TOLERANCE_MICROS);
        if (runsSlowAt(time) && time - header.clock <= TOLERANCE_MICROS) slowing.add(header.clock - time);
    }

    /**
     * Takes a replica's word that so much has really passed since a time. What was not counted fills the earliest leaps
     * since, which the fewest holds have lived through. While time runs slow, a stop shows as a step of the clocks instead.
     */
    Reply witness(Command.Witness word) {
        long since = word.since();
        long slowed = Math.max(0, slowing.totalMicros() - word.slowedMicros());
        long left = word.micros() - (header.clock - since - microsSince(since) + slowed) - witnessed.toldSince(since);
        boolean slow = ranSlowSince(since);
        Map<Long, Long> hiding = slow ? steps.after(since) : Map.of();
        var ends = new TreeSet<>(totals.tailMap(since, false).keySet());
        ends.addAll(hiding.keySet());
        for (long end : ends) {
            if (left <= 0) break;
            long leap = microsUpTo(end) - microsUpTo(end - 1);
            long step = hiding.getOrDefault(end, 0L);
            long room = step <= LONGEST_WITNESSED_MICROS ? Math.max(leap, step) : leap;
            // Where the clocks have been set, all of it may have passed by the first of these, and so before any later hold.
            left -= room <= LONGEST_WITNESSED_MICROS ? witnessed.add(end, room, left, slow ? ends.first() : end) : room;
        }
        return Reply.OK;
    }

    Moment moment() {
        return new Moment(header.clock, slowing.totalMicros(), steps.offsets.lastTime());
    }

    /** The leader's date in this entry. Unlike ledger time, it comes back after a jump. */
    long dateMicros() {
        return dateMicros;
    }

    /** Whether the date has reached a deadline that was set in ledger time, which may have lagged even then. */
    boolean dateHasReached(long deadline, long setAt) {
        return deadline + Math.max(lagThatProvedReal(setAt), tieThatStands(setAt)) <= latestDate();
    }

    /** The latest that the date may be, by the clocks. */
    long latestDate() {
        // A date that is only a little behind ledger time is skew between clocks, and not the end of a jump.
        return header.clock - clocks() <= TOLERANCE_MICROS ? Math.max(header.clock, clocks()) : clocks();
    }

    /** How much of the time that the log did not see may really have passed since a time, beyond what the date shows. */
    long unseenSince(long time) {
        long hidden = ranSlowSince(time) ? steps.microsSince(time, microsSince(time)) : 0;
        return Math.max(hidden, witnessed.microsSince(time));
    }

    /** Forgets a little of what happened before any open hold was placed. All holds that are due must have been released. */
    void forgetSome() {
        if (!header.follows(RuleVersion.V0_5)) return;
        lags.forgetOne(this::isBeforeAllHolds);
        ties.forgetOne(this::isBeforeAllHolds);
        steps.offsets.forgetOne(this::isBeforeAllHolds);
        witnessed.forgetOne(this::isBeforeAllHolds);
        Long second = totals.isEmpty() ? null : totals.higherKey(totals.firstKey());
        if (second == null || !isBeforeAllHolds(second)) return;
        // The index of holds is ordered by the sum of all leaps, so the next takes over this one's length.
        rows.delete(key(totals.pollFirstEntry().getKey()));
        rows.put(key(second), new Gap(second - microsUpTo(second), second));
    }

    private boolean isBeforeAllHolds(long time) {
        return time + LONGEST_HOLD_MICROS + microsSince(time) < header.clock;
    }

    private long clocks() {
        return dateMicros + doubtedMicros + tiedMicros;
    }

    /** The lag at a time, less what has since gone because the clocks came back, and not because ledger time caught up. */
    private long lagThatProvedReal(long time) {
        long lag = lags.at(time);
        if (!header.follows(RuleVersion.V0_5)) return Math.min(lag, lagMicros());
        if (lag == 0) return 0;
        long since = time;
        long before = lag;
        long proved = 0;
        for (Map.Entry<Long, Long> later : lags.after(time).entrySet()) {
            long leap = microsUpTo(later.getKey()) - microsUpTo(since);
            // A leap in which the clocks came back may be a stop, during which they were put right.
            long cameBack = Math.max(0, before - later.getValue() - leap);
            proved += Math.max(0, leap - cameBack);
            since = later.getKey();
            before = later.getValue();
            lag = Math.min(lag, before + proved);
        }
        return lag;
    }

    /** How far ledger time is behind a date that it does not follow, or 0. */
    long lagMicros() {
        return lagMicros(header.clock);
    }

    long microsSince(long time) {
        return microsUpTo(Long.MAX_VALUE) - microsUpTo(time);
    }

    long microsUpTo(long time) {
        Map.Entry<Long, Long> last = totals.floorEntry(time);
        return last == null ? 0 : last.getValue();
    }

    private long lagMicros(long time) {
        boolean waitsForFirstTime = time < Ageing.BEFORE_ANY_LEDGER;
        return dateIgnored && !waitsForFirstTime ? Math.max(0, dateMicros - time) : 0;
    }

    private long lagBehindClocks(long time) {
        return doubtedMicros == 0 || time < Ageing.BEFORE_ANY_LEDGER
                ? lagMicros(time)
                : Math.max(0, dateMicros + doubtedMicros - time);
    }

    /** The entry that reached a time began a little before it, and may be the last before a stop. */
    private boolean ranSlowSince(long time) {
        return slowing.ranAfter(time - TOLERANCE_MICROS);
    }

    private boolean runsSlowAt(long time) {
        return header.follows(RuleVersion.V0_5) && time - dateMicros > TOLERANCE_MICROS;
    }

    private long lagBehindLaterHalf(long time) {
        return tiedMicros == 0 || time < Ageing.BEFORE_ANY_LEDGER ? 0 : Math.max(0, dateMicros + tiedMicros - time);
    }

    /** The tie at a time, less what has since gone in any other way than by ledger time leaping to the later clocks. */
    private long tieThatStands(long since) {
        long lag = ties.at(since);
        if (lag == 0) return 0;
        long last = since;
        long before = lag;
        long proved = 0;
        for (Map.Entry<Long, Long> later : ties.after(since).entrySet()) {
            long leap = microsUpTo(later.getKey()) - microsUpTo(Math.max(last, later.getKey() - 2 * TOLERANCE_MICROS));
            long gone = before - later.getValue();
            if (gone > TOLERANCE_MICROS && Math.abs(gone - leap) <= 2 * TOLERANCE_MICROS) proved += leap;
            last = later.getKey();
            before = later.getValue();
            lag = Math.min(lag, before + proved);
        }
        return Math.min(lag, lagBehindLaterHalf(header.clock) + proved);
    }

    private void note(long from, long to, long beyondMicros) {
        if (to - from <= beyondMicros || !header.follows(RuleVersion.V0_3) || header.clock == 0) return;
        Gap leap = new Gap(from, to);
        rows.put(key(to), leap);
        count(leap);
    }

    private static byte[] key(long end) {
        return RowKeys.timed(RowKeys.LEAP, end, 0);
    }

    private void count(Gap leap) {
        totals.put(leap.to(), microsUpTo(leap.to()) + leap.length());
    }
}
