package org.payledger.server.audit;

import java.util.SplittableRandom;
import org.payledger.ledger.store.StoreReader;

/** Chooses the positions that get the checks which need reads all over the journal. The choice is new in each pass. */
final class Sample {
    private final SplittableRandom random = new SplittableRandom();
    private final long records;
    private final long wholeUpTo;

    /**
     * @param records a longer journal has about as many positions chosen as one of this length
     * @param wholeUpTo no position up to this one is left out
     */
    Sample(long records, long wholeUpTo) {
        this.records = records;
        this.wholeUpTo = wholeUpTo;
    }

    long wholeUpTo() {
        return wholeUpTo;
    }

    boolean includes(StoreReader view, long position) {
        return position <= wholeUpTo || random.nextLong(view.lastPosition() + 1) < records;
    }
}
