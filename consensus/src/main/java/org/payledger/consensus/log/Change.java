package org.payledger.consensus.log;

import org.payledger.codec.Tag;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;

/** A record of the log. A new field goes at the end of its record. */
public sealed interface Change {
    /**
     * Opens every segment, with all that must outlive the segments before it.
     *
     * @param logId tells this log from others that have been in the same place
     * @param node whose log it is
     */
    @Tag(1)
    record Start(long logId, int node, HardState state, long nextIndex) implements Change {}

    @Tag(2)
    record Stated(HardState state) implements Change {}

    @Tag(3)
    record Appended(Entry entry) implements Change {}

    /** Removes the entries from an index on. */
    @Tag(4)
    record Cut(long nextIndex) implements Change {}

    /** Removes every entry, since a checkpoint has replaced them. */
    @Tag(5)
    record Reset(long nextIndex) implements Change {}

    /** Says that the entries up to an index are known to be committed. */
    @Tag(6)
    record Committed(long index) implements Change {}
}
