package org.payledger.server.audit;

import java.util.SplittableRandom;
import org.payledger.ledger.store.StoreReader;

/** Chooses the positions that get the checks which need reads all over the journal. The choice is new in each pass. */
final class Sample {
    /** A read of the archive takes about so many times as long as one of the disk. */
    private static final int ARCHIVE_COST = 100;

    private final SplittableRandom random = new SplittableRandom();
    private final long records;
    private final long floor;
    private final long wholeUpTo;

    /**
     * @param records a longer journal has about as many positions chosen as one of this length
     * @param wholeUpTo no position above the floor and up to this one is left out
     */
    Sample(long records, long floor, long wholeUpTo) {
        this.floor = floor;
        this.records = records;
        this.wholeUpTo = wholeUpTo;
    }

    long wholeUpTo() {
        return wholeUpTo;
    }

    boolean includes(StoreReader view, long position) {
        if (position <= floor) return random.nextLong(floor) < records / ARCHIVE_COST;
        return position <= wholeUpTo || random.nextLong(view.lastPosition() + 1) < records;
    }
}
