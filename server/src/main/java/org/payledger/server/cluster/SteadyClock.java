package org.payledger.server.cluster;

import java.util.concurrent.TimeUnit;

/**
 * A node's date, less any jump ahead that has not yet lasted ten minutes. A jump shows as a change in the difference
 * between the date and the monotonic clock. One that goes back is followed at once, since it cannot move ledger time,
 * and so is the return from it. It reads no clock itself, and is not thread-safe.
 */
final class SteadyClock {
    static final long PROBATION_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** The difference that is believed. */
    private long trusted;
    /** The difference now, and since when it has held. */
    private long latest;
    private long latestSince;
    private long lastedMicros;

    SteadyClock(long dateMicros, long monotonicMicros) {
        trusted = dateMicros - monotonicMicros;
        latest = trusted;
    }

    long read(long dateMicros, long monotonicMicros) {
        long difference = dateMicros - monotonicMicros;
        if (Math.abs(difference - latest) > TOLERANCE_MICROS) latestSince = monotonicMicros;
        latest = difference;
        if (Math.abs(latest - trusted) <= TOLERANCE_MICROS) {
            trusted = latest;
        } else if (monotonicMicros - latestSince >= PROBATION_MICROS) {
            lastedMicros = latest - trusted;
            trusted = latest;
        }
        return monotonicMicros + Math.min(trusted, latest);
    }

    /** How far the date had jumped at the last reading, or 0 if it is believed. */
    long jumpMicros() {
        return latest - trusted;
    }

    /** Whether the last jump that was seen to last covers this lag. Ledger time may have been ahead before it. */
    boolean explains(long lagMicros) {
        return lagMicros > 0 && lagMicros <= lastedMicros + PROBATION_MICROS;
    }
}
