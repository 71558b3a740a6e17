package org.payledger.ledger.protocol;

import java.util.Comparator;

/**
 * The place of a transaction that needs rights from several accounts, among its rivals. The oldest reservation comes first.
 *
 * @param tie a part of its key's hash, since the reservations of one log entry have one time
 */
public record Rank(long reservationTime, long tie) implements Comparable<Rank> {
    /** Gives way to every other, and never gets a turn. */
    public static final Rank LAST = new Rank(Long.MAX_VALUE, Long.MAX_VALUE);

    private static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::reservationTime)
            .thenComparingLong(Rank::tie);

    @Override
    public int compareTo(Rank other) {
        return ORDER.compare(this, other);
    }
}
