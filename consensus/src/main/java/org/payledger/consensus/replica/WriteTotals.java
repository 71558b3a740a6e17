package org.payledger.consensus.replica;

import java.util.List;
import org.payledger.consensus.core.Entry;

/** What all the runs of a replica have written to its log. It belongs to the replica's loop. */
final class WriteTotals {
    long writes;
    long nanos;
    long bytes;

    void add(List<Entry> entries, long tookNanos) {
        writes++;
        nanos += tookNanos;
        for (Entry entry : entries)
            bytes += entry.data().length;
    }
}
