package org.payledger.tools.chaos.history;

import java.util.List;
import java.util.function.Predicate;

/**
 * A stretch of one shard's ledger time, in microseconds, during which it took no leap.
 *
 * @param isHome whether an account's home was there meanwhile
 * @param leaps the earlier stretches of ledger time that never really passed
 */
public record HomeClock(Predicate<String> isHome, long from, long to, List<Leap> leaps) {
    /** What stands for every shard if none has taken a leap. */
    public static final HomeClock STEADY = new HomeClock(_ -> true, 0, Long.MAX_VALUE, List.of());

    public record Leap(long from, long to) {}

    /** The ledger time at which so much has really passed since another. */
    public long after(long time, long micros) {
        return time + micros + leaps.stream().mapToLong(leap -> Math.max(0, leap.to - Math.max(leap.from, time))).sum();
    }
}
