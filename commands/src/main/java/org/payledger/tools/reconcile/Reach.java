package org.payledger.tools.reconcile;

import java.util.HashMap;
import java.util.Map;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/**
 * How far the neighbouring reports of each currency extend, by their rows' dates. A report covers one stretch of time, and
 * two rows must show it, so that no stray date widens it. One thread adds, before any reads.
 */
final class Reach {
    private record Neighbour(Side side, String currency) {}

    /** The two dates that are furthest from the period. Those before it are negated. */
    private record Furthest(long first, long second) {
        Furthest and(Furthest other) {
            return new Furthest(Math.max(first, other.first), Math.max(second, Math.min(first, other.first)));
        }
    }

    private final Map<Neighbour, Furthest> dates = new HashMap<>();

    void add(Row row) {
        if (row.isOwn() || row.booked() == 0) return;
        dates.merge(new Neighbour(row.place().side(), row.currency()),
                new Furthest(outwards(row.place().side(), row.booked()), Long.MIN_VALUE), Furthest::and);
    }

    /** Whether a neighbour has all that was booked between the period and a time. */
    boolean passes(Side side, String currency, long time) {
        Furthest known = dates.get(new Neighbour(side, currency));
        return known != null && known.second > outwards(side, time);
    }

    private static long outwards(Side side, long time) {
        return side == Side.PREVIOUS ? -time : time;
    }
}
