package org.payledger.ledger.shard.time;

import java.util.concurrent.TimeUnit;
import org.payledger.ledger.model.Operation;

/**
 * Counts of a shard's time that bound the real time from both sides. Only their differences mean anything, and none is
 * ever corrected. The bounds hold if monotonic clocks keep their rate, unless most clocks are set back during a stop and
 * yet show no earlier time after it than before.
 *
 * @param seen what stopwatches have seen pass
 * @param dated that, and the stops as the clocks have measured them
 * @param lead how far clocks that are not yet believed are ahead. It joins {@code dated} if they prove right
 * @param feared {@code dated} with every lead counted when it arose, even one that has gone since
 * @param date the date that {@code dated} has reached
 * @param surelyPast the same, or an earlier date if only half of the clocks have reached that one
 * @param stopUnmeasured whether the clocks have had a lead ever since the last stop
 */
public record HoldClock(long seen, long dated, long lead, long feared, long date, long surelyPast,
        boolean stopUnmeasured) {
    private static final long LONGER_THAN_ANY_HOLD = TimeUnit.SECONDS.toMicros(Operation.Hold.MAX_SECONDS);

    /** The counts at a log entry of this ledger time. */
    public static HoldClock startingAt(long time, Dates dates) {
        long date = dates.ignored() ? time : Math.clamp(time, dates.micros(), dates.latest());
        return new HoldClock(time, time, dates.latest() - date, time, date, surelyPast(date, dates), false);
    }

    /** The counts at the next log entry, if a stopwatch saw so much pass until then. */
    public HoldClock after(long seenMicros, Dates dates) {
        long expected = date + seenMicros;
        long next = nearest(expected, dates);
        // Any other step ahead is the return of clocks that were set back.
        long proved = Math.clamp(next - expected, 0, lead);
        long step = stopUnmeasured && wentBack(expected, dates) ? LONGER_THAN_ANY_HOLD : seenMicros + proved;
        long nextLead = dates.latest() - next;
        return new HoldClock(seen + seenMicros, dated + step, nextLead,
                feared + step - proved + Math.max(0, proved + nextLead - lead), next, surelyPast(next, dates),
                stopUnmeasured && nextLead > 0);
    }

    /** The counts at the next log entry, after a stop that some replica saw to last so long, or 0 if none did. */
    public HoldClock afterStop(long lapsedMicros, Dates dates) {
        // A clock that has gone back has measured nothing, which leaves the later one, if that has not.
        long next = dates.micros() < surelyPast && !dates.ignored()
                ? dates.latest()
                : nearest(surelyPast + lapsedMicros, dates);
        long step = wentBack(surelyPast, dates) ? LONGER_THAN_ANY_HOLD : Math.max(lapsedMicros, next - surelyPast);
        long nextLead = dates.latest() - next;
        // The lead may be another than the one before the stop, so all of it is new.
        return new HoldClock(seen, dated + step, nextLead, feared + step + nextLead, next, surelyPast(next, dates),
                nextLead > 0);
    }

    /** Of the dates that the clocks allow, the nearest to one. */
    private static long nearest(long expected, Dates dates) {
        return Math.min(dates.ignored() ? expected : Math.max(expected, dates.micros()), dates.latest());
    }

    private static long surelyPast(long date, Dates dates) {
        return Math.min(date, dates.latest() - dates.tiedMicros());
    }

    private static boolean wentBack(long expected, Dates dates) {
        return expected - dates.latest() > ClockJumps.TOLERANCE_MICROS;
    }
}
