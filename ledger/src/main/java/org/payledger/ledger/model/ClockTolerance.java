package org.payledger.ledger.model;

import java.util.concurrent.TimeUnit;

/** How far the nodes' clocks may be from a trusted one, if they are to tell how long a stop lasted. */
public final class ClockTolerance {
    /** Ledger time follows no date that is further ahead than this, until an operator moves it. */
    public static final long LONGEST_OUTAGE_MICROS = TimeUnit.DAYS.toMicros(7);

    private ClockTolerance() {}

    /** Whether clocks that are so far behind count as right. Any further behind could hide as much of a stop. */
    public static boolean allows(long behindMicros) {
        return behindMicros <= TimeUnit.SECONDS.toMicros(1) && -behindMicros <= TimeUnit.MINUTES.toMicros(1);
    }
}
