package org.payledger.ledger.model;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How much of a merchant's sales it may not spend yet.
 *
 * @param delayDays sales that are younger than this are withheld whole
 * @param reserveBps this many ten-thousandths of the other sales are withheld, while they are younger than {@code reserveDays}
 */
public record PayoutTerms(int delayDays, int reserveBps, int reserveDays) {
    public static final int MOST_DAYS = 180;
    public static final int WHOLE_BPS = 10_000;
    public static final PayoutTerms NONE = new PayoutTerms(0, 0, 0);

    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    public PayoutTerms {
        Checks.require(delayDays >= 0 && delayDays <= MOST_DAYS, "delay_days must be from 0 to " + MOST_DAYS);
        Checks.require(reserveBps >= 0 && reserveBps <= WHOLE_BPS, "reserve_bps must be from 0 to " + WHOLE_BPS);
        Checks.require(reserveDays >= 0 && reserveDays <= MOST_DAYS, "reserve_days must be from 0 to " + MOST_DAYS);
        Checks.require(reserveBps == 0 || reserveDays > delayDays,
                "reserve_days must be more than delay_days if there is a reserve");
    }

    /** The UTC day of a ledger time, counted from 1970. */
    public static long dayOf(long micros) {
        return micros / DAY_MICROS;
    }

    /** The first instant of the UTC day that has a ledger time. */
    public static long startOfDay(long micros) {
        return micros - micros % DAY_MICROS;
    }

    /** Null in place of terms that withhold nothing. */
    public @Nullable PayoutTerms orNull() {
        return delayDays == 0 && reserveBps == 0 ? null : this;
    }
}
