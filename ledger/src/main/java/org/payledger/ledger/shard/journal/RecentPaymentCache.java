package org.payledger.ledger.shard.journal;

import java.util.ArrayList;
import java.util.List;
/**
 * Remembers the latest payments to which nothing has happened, so that their success notices read nothing from the
 * store. It is only a cache: a payment that is not here is looked for there, with the same outcome.
 */
final class RecentPaymentCache {
    private static final int POSITION_BYTES = 2 * Long.BYTES;
    /** This many cover ten seconds of 100,000 payments a second and their notices. */
    private static final int MOST_POSITIONS = 1 << 21;
    private static final int PAGE_POSITIONS = 256;
    private static final long NONE = 0;
    private static final long EXPECTED = 2;

    /**
     * A ring with two cells for each of the latest positions: the key's prefix, and then the stamp of a payment's id. Its pages are
     * made as they are reached, since a quiet shard, or a copy that tries a few commands, never needs many.
     */
    private final List<long[]> pages = new ArrayList<>();
    private int positions = MOST_POSITIONS;
    /** The position at which the ring began. */
    private long first = Long.MAX_VALUE;
    private long last;

    /** Keeps to so much memory from now on, though it may have to forget everything for that. */
    void limit(long bytes) {
        int allowed = Integer.highestOneBit(Math.clamp(bytes / POSITION_BYTES, PAGE_POSITIONS, MOST_POSITIONS));
        if (allowed == positions) return;
        positions = allowed;
        pages.clear();
        first = Long.MAX_VALUE;
    }

    /** Takes the journal's next record, as one that is no such payment. */
    void advance(long position) {
        if (position < first || position != last + 1) first = position;
        last = position;
        if (placeOf(position) / PAGE_POSITIONS == pages.size()) pages.add(new long[2 * PAGE_POSITIONS]);
        remove(position);
    }

    /** Says that the last record is a payment. */
    void add(int stamp, long keyPrefix) {
        pageOf(last)[cellOf(last)] = keyPrefix;
        pageOf(last)[cellOf(last) + 1] = marked(stamp);
    }

    /** Says that something has happened to a transaction. */
    void remove(long position) {
        if (covers(position)) pageOf(position)[cellOf(position) + 1] = NONE;
    }

    boolean has(long position, int stamp, long keyPrefix) {
        return covers(position) && (pageOf(position)[cellOf(position) + 1] & ~EXPECTED) == marked(stamp)
                && pageOf(position)[cellOf(position)] == keyPrefix;
    }

    /** Notes that a notice is on its way to a payment that it has. Returns false for a second, which will not find it here. */
    boolean expectNotice(long position) {
        long cell = pageOf(position)[cellOf(position) + 1];
        pageOf(position)[cellOf(position) + 1] = cell | EXPECTED;
        return (cell & EXPECTED) == 0;
    }

    private boolean covers(long position) {
        return position >= first && position <= last && last - position < positions;
    }

    private int placeOf(long position) {
        return (int) (position - first) & (positions - 1);
    }

    private long[] pageOf(long position) {
        return pages.get(placeOf(position) / PAGE_POSITIONS);
    }

    private int cellOf(long position) {
        return 2 * (placeOf(position) % PAGE_POSITIONS);
    }

    private static long marked(int stamp) {
        return (long) stamp << 2 | 1;
    }
}
