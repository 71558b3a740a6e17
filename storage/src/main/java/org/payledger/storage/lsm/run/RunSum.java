package org.payledger.storage.lsm.run;

import java.util.OptionalLong;
import org.payledger.storage.lsm.bytes.Bytes;

/** Reads a new run back from its file, and adds up the rows that a look-up would find. For one thread at a time. */
public final class RunSum {
    private final Run run;
    private final RunCursor row;
    private final boolean asksFilter;
    private int block = -1;
    private long sum;

    public RunSum(Run run, boolean asksFilter) {
        this.run = run;
        this.asksFilter = asksFilter;
        row = new RunCursor(run, BlockCache.NONE);
        row.seek(Bytes.NONE, 0, Long.MIN_VALUE);
    }

    /** Reads up to some number of rows, and gives the sum once it has read all. */
    public OptionalLong advance(int count) {
        boolean hasFilter = asksFilter && run.hasFilterInMemory();
        for (int left = count; left > 0; left--) {
            if (row.next() == null) return OptionalLong.of(sum);
            if (isIndexed() && (!hasFilter || run.mayHold(row.prefix(), Bytes.hash(row.key, 0, row.keyLength))))
                sum += row.term();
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
