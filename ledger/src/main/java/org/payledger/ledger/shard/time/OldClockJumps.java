package org.payledger.ledger.shard.time;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * What cluster versions up to 5 keep of {@link ClockJumps} and of the clocks, to tell holds' ages. It is frozen, so that old log
 * entries replay. It takes in the first entry of version 6 too, and then stands still.
 */
public final class OldClockJumps {
    /** That last entry. */
    public record End(long time, Dates dates) {}

    private static final long TOLERANCE_MICROS = ClockJumps.TOLERANCE_MICROS;
    /** As for a leader's stopwatch, so that one monotonic clock that has jumped ages no hold by more. */
    private static final long LONGEST_WITNESSED_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long LONGEST_HOLD_MICROS = TimeUnit.SECONDS.toMicros(Operation.Hold.MAX_SECONDS);

    public final Slowing slowing;
    public final Witnessed witnessed;

    private final Rows<Gap> rows;
    private final Header header;
    private final Rows<End> endRow;
    /** For the end of each leap, the length of all leaps up to there. */
    private final NavigableMap<Long, Long> totals = new TreeMap<>();
    /** Behind most clocks. Such a lag proves real if ledger time catches up. */
    private final Lags lags;
    /** Behind the later half of the clocks. That may be one wrong clock, so it excuses a hold only while it lasts, or once it has proved right. */
    private final Lags ties;
    private final ClockSteps steps;
    private Dates dates;
    private @Nullable End ending;

    public OldClockJumps(Store store, Header header) {
        this.header = header;
        endRow = new Rows<>(store, Table.REGISTERS, End.class);
        ending = endRow.get(RowKeys.END_OF_LEAPS);
        dates = ending != null ? ending.dates : new Dates(0, 0, 0, false);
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

    /** Starts a log entry, which is about to take the shard's clock to a time. */
    public void enter(@Nullable Stopwatch stopwatch, long time, Dates ofEntry) {
        dates = ofEntry;
        boolean downtimeCounts = !header.follows(RuleVersion.V0_4) && !header.ageing.watchedUntil(stopwatch);
        note(header.clock + header.ageing.seenUntil(stopwatch), time,
                downtimeCounts ? ClockTolerance.LONGEST_OUTAGE_MICROS : TOLERANCE_MICROS);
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
    public void follow(long time) {
        note(header.clock, time, TOLERANCE_MICROS);
        if (runsSlowAt(time) && time - header.clock <= TOLERANCE_MICROS) slowing.add(header.clock - time);
    }

    /**
     * Takes a replica's word that so much has really passed since a time. What was not counted fills the earliest leaps
     * since, which the fewest holds have lived through. While time runs slow, a stop shows as a step of the clocks instead.
     */
    public Reply witness(Command.ReportElapsedTime word) {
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

    /** Says that the entry which has just been entered is the last. */
    public void endAt(long time) {
        ending = new End(time, dates);
        endRow.put(RowKeys.END_OF_LEAPS, ending);
    }

    public End end() {
        return Objects.requireNonNull(ending);
    }

    /** Whether the date has reached a deadline that was set in ledger time, which may have lagged even then. */
    public boolean dateHasReached(long deadline, long setAt) {
        return deadline + lagThatExcuses(setAt, header.clock) <= latestDate();
    }

    public long lagThatExcuses(long setAt, long now) {
        return Math.max(lagThatProvedReal(setAt), tieThatStands(setAt, now));
    }

    /** The latest that the date may be, by the clocks. */
    public long latestDate() {
        return latestDateAt(header.clock);
    }

    public long latestDateAt(long now) {
        // A date that is only a little behind ledger time is skew between clocks, and not the end of a jump.
        return now - clocks() <= TOLERANCE_MICROS ? Math.max(now, clocks()) : clocks();
    }

    /** How much of the time that the log did not see may really have passed since a time, beyond what the date shows. */
    public long unseenSince(long time) {
        long hidden = ranSlowSince(time) ? steps.microsSince(time, microsSince(time)) : 0;
        return Math.max(hidden, witnessed.microsSince(time));
    }

    /**
     * The most unseen time that can have passed since a time. A step back may have hidden a stop of any length. While
     * ledger time ran slow, a leap and a step of the clocks may have been two stops.
     */
    public long mostUnseenSince(long time) {
        if (steps.after(time).values().stream().anyMatch(step -> step < 0))
            return LONGEST_HOLD_MICROS + microsSince(time);
        long ahead = steps.aheadSince(time);
        return ranSlowSince(time) ? ahead + microsSince(time) : Math.max(ahead, microsSince(time));
    }

    /** Forgets a little of what happened before any open hold was placed. All holds that are due must have been released. */
    public void forgetSome() {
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
        return dates.latest();
    }

    /** The lag at a time, less what has since gone because the clocks came back, and not because ledger time caught up. */
    private long lagThatProvedReal(long time) {
        long lag = lags.at(time);
        if (!header.follows(RuleVersion.V0_5)) return Math.min(lag, dates.lagAt(header.clock));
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

    public long microsSince(long time) {
        return microsUpTo(Long.MAX_VALUE) - microsUpTo(time);
    }

    public long microsUpTo(long time) {
        Map.Entry<Long, Long> last = totals.floorEntry(time);
        return last == null ? 0 : last.getValue();
    }

    private long lagBehindClocks(long time) {
        return dates.doubtedMicros() == 0 || time < Ageing.BEFORE_ANY_LEDGER
                ? dates.lagAt(time)
                : Math.max(0, dates.micros() + dates.doubtedMicros() - time);
    }

    /** The entry that reached a time began a little before it, and may be the last before a stop. */
    private boolean ranSlowSince(long time) {
        return slowing.ranAfter(time - TOLERANCE_MICROS);
    }

    private boolean runsSlowAt(long time) {
        return header.follows(RuleVersion.V0_5) && time - dates.micros() > TOLERANCE_MICROS;
    }

    private long lagBehindLaterHalf(long time) {
        return dates.tiedMicros() == 0 || time < Ageing.BEFORE_ANY_LEDGER
                ? 0
                : Math.max(0, dates.micros() + dates.tiedMicros() - time);
    }

    /** The tie at a time, less what has since gone in any other way than by ledger time leaping to the later clocks. */
    private long tieThatStands(long since, long now) {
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
        return Math.min(lag, lagBehindLaterHalf(now) + proved);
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
