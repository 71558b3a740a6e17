package org.payledger.server.cluster;

import java.util.concurrent.TimeUnit;

/**
 * A node's date, less any jump ahead that has not yet lasted ten minutes. A jump shows as a change in the difference
 * between the date and the monotonic clock. One that goes back is followed at once, since it cannot move ledger time,
 * and so is the return from it. Small steps count together, and are forgotten at 2 s in ten minutes. It reads no clock itself, and is not thread-safe.
 */
final class SteadyClock {
    static final long PROBATION_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(2);
    private static final long MICROS_PER_CREEP = PROBATION_MICROS / TOLERANCE_MICROS;

    /** The difference that is believed. */
    private long trusted;
    /** What a jump is measured from. It creeps after the difference that is believed. */
    private long settled;
    private long settledAt;
    /** The difference now. */
    private long latest;
    /** A difference that has held, within the tolerance, and since when. */
    private long held;
    private long heldSince;
    private long lastedMicros;

    SteadyClock(long dateMicros, long monotonicMicros) {
        trusted = dateMicros - monotonicMicros;
        settled = trusted;
        settledAt = monotonicMicros;
        latest = trusted;
        held = trusted;
    }

    long read(long dateMicros, long monotonicMicros) {
        long creep = Math.max(0, monotonicMicros - settledAt) / MICROS_PER_CREEP;
        settledAt += creep * MICROS_PER_CREEP;
        settled += Math.clamp(trusted - settled, -creep, creep);
        latest = dateMicros - monotonicMicros;
        boolean believed = Math.abs(latest - settled) <= TOLERANCE_MICROS;
        if (believed || Math.abs(latest - held) > TOLERANCE_MICROS) {
            held = latest;
            heldSince = monotonicMicros;
        }
        if (believed) {
            trusted = latest;
        } else if (monotonicMicros - heldSince >= PROBATION_MICROS) {
            lastedMicros = latest - trusted;
            trusted = latest;
            settled = latest;
        }
        return monotonicMicros + Math.min(trusted, latest);
    }

    /** Ends the probation of the present jump. */
    void believe() {
        trusted = latest;
        settled = latest;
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
