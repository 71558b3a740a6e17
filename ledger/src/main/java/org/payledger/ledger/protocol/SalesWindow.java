package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.PayoutTerms;

/**
 * The days whose sales some terms withhold today. A sale that a shard with a faster clock has dated later counts as today's.
 *
 * @param extra present if ledger time has leapt over days within the terms' reach
 */
public record SalesWindow(PayoutTerms terms, long today, @Since(9) @Nullable ExtraDays extra) {
    /** How many of the ledger's days the delay and the reserve last beyond their terms. */
    public record ExtraDays(long delay, long reserve) {
        public static final ExtraDays NONE = new ExtraDays(0, 0);
    }

    public boolean delays(long day) {
        return age(day) < terms.delayDays() + (extra == null ? 0 : extra.delay);
    }

    public boolean reserves(long day) {
        return !delays(day) && terms.reserveBps() > 0
                && age(day) < terms.reserveDays() + (extra == null ? 0 : extra.reserve);
    }

    /** Whether a part may have sales in it. A retired part has none that is later than its last entry. */
    public boolean concerns(Link link) {
        Link.Frozen frozen = link.frozen();
        if (frozen == null) return true;
        long lastDay = PayoutTerms.dayOf(frozen.time());
        return delays(lastDay) || reserves(lastDay);
    }

    private long age(long day) {
        return Math.max(0, today - day);
    }
}
