package org.payledger.ledger.shard.time;

import java.util.Map;
import java.util.TreeMap;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;

/**
 * The steps of the clocks that no replica saw pass. Clocks that are behind ledger time cannot be compared with a hold's
 * expiry time, and a stop then makes no leap. But they still run, so the stop is a step ahead.
 * It is frozen with {@link OldClockJumps}.
 */
final class ClockSteps {
    /** Clocks that have come so many times nearer to where they once were have been put right, and so tell of no stop. */
    private static final int NEARER = 8;
    /** Clocks that are already behind or ahead at the first note were once level with ledger time, and may return there. */
    private static final long BEFORE_THE_FIRST = 0;

    /** How far the clocks were beyond the time that had been seen. Only the differences mean anything. */
    final Lags offsets;

    ClockSteps(Store store) {
        offsets = new Lags(store, RowKeys.CLOCK_STEPS);
    }

    /** @param behindMicros how far the clocks are behind ledger time, or negative if they are ahead */
    void note(long time, long offset, long behindMicros) {
        if (offsets.isEmpty()) {
            if (Math.abs(behindMicros) > ClockJumps.TOLERANCE_MICROS)
                offsets.put(BEFORE_THE_FIRST, offset + behindMicros);
            offsets.put(time, offset);
        } else {
            offsets.note(time, offset);
        }
    }

    /** The length of each step since a time, by its own time. One that went back is negative. */
    Map<Long, Long> after(long time) {
        Map<Long, Long> steps = new TreeMap<>();
        offsets.after(noted(time)).forEach((at, offset) -> steps.put(at, offset - offsets.at(at - 1)));
        return steps;
    }

    /**
     * How much unseen time may have passed since a time.
     *
     * @param leapt how far ledger time has leapt since, which includes a stop that only other shards' time has shown
     */
    long microsSince(long time, long leapt) {
        long then = offsets.at(noted(time));
        long now = offsets.at(Long.MAX_VALUE);
        long ahead = aheadSince(time);
        // Steps ahead that the clocks have taken back were no time. If they are now much further back, that proves nothing.
        long unseen = Math.min(Math.max(ahead, leapt), Math.abs(now - then));
        for (long earlier : offsets.upTo(noted(time)).values()) {
            if (Math.abs(now - earlier) < Math.abs(then - earlier) / NEARER)
                unseen = Math.min(unseen, Math.abs(now - earlier));
        }
        return unseen;
    }

    long aheadSince(long time) {
        return after(time).values().stream().mapToLong(step -> Math.max(0, step)).sum();
    }

    /** The first note stands for all earlier times. */
    private long noted(long time) {
        return Math.max(time, offsets.firstTimeAfter(BEFORE_THE_FIRST));
    }
}
