package org.payledger.ledger.shard.time;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.ClockTolerance;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;

/**
 * How ledger time follows the leader's date. A <b>leap</b> is a step of over a second that no replica's stopwatch saw
 * pass. It may be downtime or a wrong date, and ledger time can never come back. So a date that is too far ahead is not
 * followed at all: over ten minutes across a stop, until the clocks have been checked, and over a week in any case.
 */
public final class ClockJumps {
    static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final Header header;
    private final boolean founding;
    private Dates dates = new Dates(0, 0, 0, false);
    private long doubtMicros;

    /** @param founding false for a shard that is added later, which takes its first time from the other shards */
    public ClockJumps(Header header, boolean founding) {
        this.header = header;
        this.founding = founding;
    }

    /** Takes how far the clocks are beyond the next log entry's date. It is negated if only half of them are. */
    public void doubt(long micros) {
        doubtMicros = micros;
    }

    /**
     * The time of a new log entry. It is later than the last, even if the leader's date has gone back.
     *
     * @param longestLeapMicros see {@link UncheckedStops#longestLeapMicros}
     */
    public long timeOfEntry(long leaderClockMicros, @Nullable Stopwatch stopwatch, long longestLeapMicros) {
        long seen = header.clock + Math.max(1, header.ageing.seenUntil(stopwatch));
        boolean ignored = header.follows(RuleVersion.V0_4) && (header.clock > 0 || !founding)
                && leaderClockMicros - seen > Math.min(longestLeapMicros, ClockTolerance.LONGEST_OUTAGE_MICROS);
        dates = new Dates(leaderClockMicros, Math.max(0, doubtMicros), Math.max(0, -doubtMicros), ignored);
        if (ignored) return seen;
        // Half of the clocks are too few to make it leap, or to slow it.
        long date = Math.max(leaderClockMicros, Math.min(seen, leaderClockMicros + dates.tiedMicros()));
        return Math.max(header.clock + header.ageing.leastStep(stopwatch), date);
    }

    /** Those of the present log entry. */
    public Dates dates() {
        return dates;
    }

    /** The leader's date in this entry. Unlike ledger time, it comes back after a jump. */
    public long dateMicros() {
        return dates.micros();
    }

    /** How far ledger time is behind a date that it does not follow, or 0. */
    public long lagMicros() {
        return dates.lagAt(header.clock);
    }
}
