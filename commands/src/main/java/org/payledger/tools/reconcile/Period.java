package org.payledger.tools.reconcile;

import java.util.Set;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/**
 * The time that a report covers, in microseconds.
 *
 * @param to {@link #NO_END} if the report runs up to the present
 * @param lateness how long news may take to reach the ledger
 * @param reports those that the run has
 */
record Period(long from, long to, long lateness, Set<Side> reports, Reach reach) {
    static final long NO_END = Long.MAX_VALUE / 2;

    private static final long SECOND = 1_000_000;
    /** A charge that is heard of as collected this soon after it was made was hardly captured in a step of its own. */
    private static final long PROMPTLY = 60 * SECOND;

    Period(long from, long to, long lateness) {
        this(from, to, lateness, Set.of(Side.OWN), new Reach());
    }

    boolean holds(long time) {
        return from <= time && time < to;
    }

    /**
     * The time that gives a fact its period: its {@linkplain Clue.Learned#wholeChargeTime charge's} if the news was prompt,
     * and otherwise the ledger's. Any other period needs an excuse, so a wrong choice can only leave a right report undecided.
     */
    long timeOf(Clue.Learned fact) {
        long made = fact.wholeChargeTime();
        return made != 0 && fact.time() - made <= Math.min(lateness, PROMPTLY)
                ? Math.min(made, fact.time())
                : fact.time();
    }

    /** Whether the row's own date puts it in the period. */
    boolean holds(Row row) {
        return isWithin(row, 0);
    }

    boolean excludes(Row row) {
        return row.booked() != 0 && !holds(row);
    }

    boolean narrowlyExcludes(Row row) {
        return excludes(row) && isWithin(row, lateness);
    }

    private boolean isWithin(Row row, long margin) {
        return row.booked() != 0 && row.booked() + SECOND > from - margin && row.booked() < to + margin;
    }
}
