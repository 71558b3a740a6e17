package org.payledger.storage.lsm.run;

import java.util.OptionalLong;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Prefetch;

/** Reads a new run back from its file, and adds up the rows that a look-up would find. For one thread at a time. */
public final class RunSum {
    private final Run run;
    private final RunCursor row;
    private final boolean asksFilter;
    private final Prefetch window = new Prefetch();
    private final long[] terms = new long[Prefetch.ROWS];
    private int block = -1;
    private long sum;

    public RunSum(Run run, boolean asksFilter) {
        this.run = run;
        this.asksFilter = asksFilter;
        row = new RunCursor(run, BlockCache.NONE);
        row.seek(Bytes.NONE, 0, Long.MIN_VALUE);
    }

    /** Reads about some number of rows, and gives the sum once it has read all. */
    public OptionalLong advance(int count) {
        boolean hasFilter = asksFilter && run.hasFilterInMemory();
        for (int left = count; left > 0; left -= Prefetch.ROWS) {
            int taken = 0;
            boolean hasEnded = false;
            for (int i = 0; i < Prefetch.ROWS && !hasEnded; i++) {
                hasEnded = row.next() == null;
                if (hasEnded || !isIndexed()) continue;
                if (hasFilter) {
                    window.prefixes[taken] = row.prefix();
                    window.hashes[taken] = Bytes.hash(row.key, 0, row.keyLength);
                }
                terms[taken++] = row.term();
            }
            long found = hasFilter && taken > 0
                    ? run.mayHold(window.prefixes, window.hashes, taken, window.places)
                    : -1;
            for (int i = 0; i < taken; i++)
                sum += terms[i] & -(found >>> i & 1);
            if (hasEnded) return OptionalLong.of(sum);
        }
        return OptionalLong.empty();
    }

    /** The index leads to all of a block's rows if it does to the first and the last. */
    private boolean isIndexed() {
        if (row.block() == block && !row.endsBlock()) return true;
        block = row.block();
        return run.spans(row.prefix()) && run.index.blockOf(row.key, row.keyLength, row.prefix()) == block;
    }
}
