package org.payledger.tools.reconcile;

import org.payledger.tools.reconcile.Clue.Row;

/**
 * The time that a report covers, in microseconds.
 *
 * @param to {@link #NO_END} if the report runs up to the present
 * @param lateness how long news may take to reach the ledger
 */
record Period(long from, long to, long lateness) {
    static final long NO_END = Long.MAX_VALUE / 2;

    private static final long SECOND = 1_000_000;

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
