package org.payledger.server.healing;

import java.time.Duration;
import java.time.InstantSource;
import org.payledger.server.healing.EventList.Window;

/**
 * Why an event could not be applied yet, and how often that has been tried. The pauses between attempts grow.
 *
 * @param event its name, for an operator
 * @param window the one that listed it, which the saved position must not pass
 */
record Wait(String event, Window window, String cause, int attempts, Moment first, Moment last) {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

    static Wait begin(String event, Window window, String cause, InstantSource clock) {
        Moment now = Moment.now(clock);
        return new Wait(event, window, cause, 1, now, now);
    }

    /** After one more attempt has failed. */
    Wait prolong(String failedEvent, String latestCause) {
        return new Wait(failedEvent, window, latestCause, attempts + 1, first, Moment.now(first.clock()));
    }

    boolean isOver() {
        return last.isOlderThan(LONGEST_PAUSE)
                || last.isOlderThan(FIRST_PAUSE.multipliedBy(1L << Math.min(attempts - 1, 20)));
    }
}
