package org.payledger.ledger.protocol;

import org.payledger.ledger.model.PayoutTerms;

/** The days whose sales some terms withhold today. A sale that a shard with a faster clock has dated later counts as today's. */
public record SalesWindow(PayoutTerms terms, long today) {
    public boolean delays(long day) {
        return age(day) < terms.delayDays();
    }

    public boolean reserves(long day) {
        return !delays(day) && terms.reserveBps() > 0 && age(day) < terms.reserveDays();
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
