package org.payledger.tools.chaos.history;

import java.time.Duration;
import java.util.List;

/**
 * The settings of the ledger that made a history, and what it had to live with.
 *
 * @param window how long a key may wait for its first execution, and an early fact for its payment
 * @param pending how long a payment may have no fact before it is an exception
 * @param allowance how much later than that the ledger may act, as it counts no time in which it was down
 * @param finalized whether it is known to have followed this release's rules from the start
 * @param upgrades whether it is known to have taken them up meanwhile
 * @param clocks by which sales age
 * @param lateness how long after a request the network may still deliver a copy of it
 */
public record Rules(Duration window, Duration retention, Duration pending, Duration allowance,
        List<HiddenStop> hiddenStops, boolean finalized, boolean upgrades, List<HomeClock> clocks, Duration lateness) {
    public static final Rules DEFAULTS = new Rules(Duration.ofDays(1), Duration.ofDays(30), Duration.ofDays(1),
            Duration.ofHours(1), List.of(), false, false, List.of(HomeClock.STEADY), Duration.ZERO);

    public Rules asFinalized() {
        return new Rules(window, retention, pending, allowance, hiddenStops, true, false, clocks, lateness);
    }

    public Rules asUpgrading() {
        return new Rules(window, retention, pending, allowance, hiddenStops, false, true, clocks, lateness);
    }

    public Rules with(List<HomeClock> others) {
        return new Rules(window, retention, pending, allowance, hiddenStops, finalized, upgrades, others, lateness);
    }

    public Rules withLateness(Duration most) {
        return new Rules(window, retention, pending, allowance, hiddenStops, finalized, upgrades, clocks, most);
    }

    /** Whether the window can have passed between two of the clients' times. */
    public boolean mayLapse(long from, long to) {
        return to - from >= window.toNanos();
    }

    public boolean mustLapse(long from, long to) {
        return to - from > window.plus(allowance).toNanos();
    }

    /** Whether a key that was decided in one window can have been forgotten at a time. */
    public boolean mayForget(Window decided, long time) {
        return time - decided.start() > retention.toNanos();
    }

    public boolean mustForget(Window decided, long time) {
        return time - decided.end() > retention.plus(window.multipliedBy(2)).plus(allowance).toNanos();
    }
}
