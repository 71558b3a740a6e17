package org.payledger.ledger.shard.time;

import org.payledger.ledger.shard.state.Ageing;

/**
 * What the nodes' clocks said at one log entry.
 *
 * @param micros the leader's date, which most of them have reached
 * @param doubtedMicros how far most have jumped beyond that, while the nodes doubt the jump
 * @param tiedMicros how far some are beyond it, while too few are heard to tell which are right
 * @param ignored whether the date is too far ahead for ledger time to follow
 */
public record Dates(long micros, long doubtedMicros, long tiedMicros, boolean ignored) {
    /** The latest that the time may be, by the clocks. */
    long latest() {
        return micros + doubtedMicros + tiedMicros;
    }

    /** How far a ledger time is behind a date that it does not follow, or 0. */
    public long lagAt(long time) {
        boolean waitsForFirstTime = time < Ageing.BEFORE_ANY_LEDGER;
        return ignored && !waitsForFirstTime ? Math.max(0, micros - time) : 0;
    }
}
