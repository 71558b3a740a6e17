package org.payledger.ledger.shard.journal;

/**
 * Remembers the latest payments to which nothing has happened, so that their success notices read nothing from the
 * store. It is only a cache: a payment that is not here is looked for there, with the same outcome.
 */
final class RecentPaymentCache {
    private static final int POSITION_BYTES = 2 * Long.BYTES;
    /** This many cover five seconds of 25,000 payments a second and their notices. */
    private static final int MOST_POSITIONS = 1 << 18;
    private static final int GROWTH = 8;
    private static final long NONE = 0;
    private static final long EXPECTED = 2;

    /** For each of the latest positions, the key's prefix and then the stamp of a payment's id. */
    private long[] cells = new long[2 * GROWTH];
    private int mostPositions = MOST_POSITIONS;
    private long last;
    private int added;

    /** Keeps to so much memory from now on, though it may have to forget everything for that. */
    void limit(long bytes) {
        mostPositions = Integer.highestOneBit(Math.clamp(bytes / POSITION_BYTES, GROWTH, MOST_POSITIONS));
        if (positions() > mostPositions) cells = new long[2 * mostPositions];
    }

    /** Takes the journal's next record, as one that is no such payment. */
    void advance(long position) {
        // A quiet shard, or a copy that tries a few commands, never needs many.
        if (positions() < mostPositions && ++added > positions()) {
            cells = new long[2 * Math.min(positions() * GROWTH, mostPositions)];
        }
        last = position;
        remove(position);
    }

    /** Says that the last record is a payment. */
    void add(int stamp, long keyPrefix) {
        cells[cellOf(last)] = keyPrefix;
        cells[cellOf(last) + 1] = marked(stamp);
    }

    /** Says that something has happened to a transaction. */
    void remove(long position) {
        if (covers(position)) cells[cellOf(position) + 1] = NONE;
    }

    boolean has(long position, int stamp, long keyPrefix) {
        return covers(position) && (cells[cellOf(position) + 1] & ~EXPECTED) == marked(stamp)
                && cells[cellOf(position)] == keyPrefix;
    }

    /** Notes that a notice is on its way to a payment that it has. Returns false for a second, which will not find it here. */
    boolean expectNotice(long position) {
        long cell = cells[cellOf(position) + 1];
        cells[cellOf(position) + 1] = cell | EXPECTED;
        return (cell & EXPECTED) == 0;
    }

    private boolean covers(long position) {
        return position <= last && last - position < positions();
    }

    private int positions() {
        return cells.length / 2;
    }

    private int cellOf(long position) {
        return (int) (2 * position) & (cells.length - 1);
    }

    private static long marked(int stamp) {
        return (long) stamp << 2 | 1;
    }
}
