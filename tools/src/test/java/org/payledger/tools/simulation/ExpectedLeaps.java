package org.payledger.tools.simulation;

import static org.payledger.ledger.protocol.UncheckedStop.LONG_LEAP_MICROS;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.shard.state.Ageing;

/**
 * Judges the leaps that a {@link BareShard} leaves out of the ages of sales, by the true time. Whenever its clock gains over ten
 * minutes on that, the gain is a leap, and nothing else is. Only a jump of the dates that fell into a stop may pass for time.
 */
final class ExpectedLeaps {
    /** A clock that is set back for a whole storm loses less than this. */
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private List<Gap> leaps = List.of();
    private long clock;
    private long truth;
    /** How far the clock is ahead of the true time, and the most that it has been. */
    private long aheadMicros;
    private long mostAheadMicros;
    private long dateErrorMicros;
    /** The part of that error which no running replica has seen come about. */
    private long hiddenMicros;

    /** Starts a log entry. */
    void begin(long trueMicros, long date, boolean followsStop) {
        truth = trueMicros;
        long error = date - truth;
        if (clock < Ageing.BEFORE_ANY_LEDGER) hiddenMicros = error;
        else if (followsStop) hiddenMicros += Math.max(0, error - dateErrorMicros);
        hiddenMicros = Math.max(0, Math.min(hiddenMicros, error));
        dateErrorMicros = error;
    }

    /**
     * Whether a shard may have these leaps after a step of its clock.
     *
     * @param arrived the leaps that came with each page of a move in that step
     */
    boolean allows(long time, List<Gap> now, List<List<Gap>> arrived) {
        boolean isFirst = clock < Ageing.BEFORE_ANY_LEDGER;
        long gain = isFirst ? 0 : time - truth - aheadMicros;
        long grown = Gap.lengthAfter(now, 0) - Gap.lengthAfter(leaps, 0);
        List<Gap> before = leaps;
        leaps = now;
        clock = time;
        aheadMicros = Math.max(0, time - truth);
        mostAheadMicros = Math.max(mostAheadMicros, aheadMicros);
        long least = gain - hiddenMicros > LONG_LEAP_MICROS + TOLERANCE_MICROS ? gain - hiddenMicros : 0;
        if (grown < least - TOLERANCE_MICROS) return false;
        if (!arrived.isEmpty()) {
            return Gap.lengthAfter(now, 0) <= mostAheadMicros + TOLERANCE_MICROS
                    && Stream.concat(Stream.of(before), arrived.stream()).allMatch(this::covers);
        }
        return now.equals(before) || (grown > LONG_LEAP_MICROS && grown <= gain + TOLERANCE_MICROS
                && now.equals(Stream.concat(before.stream(), Stream.of(new Gap(time - grown, time))).toList()));
    }

    /** Whether no sale is older by the present leaps than by others. */
    private boolean covers(List<Gap> others) {
        return others.stream()
                .allMatch(leap -> Gap.lengthAfter(leaps, leap.from()) >= Gap.lengthAfter(others, leap.from()));
    }
}
