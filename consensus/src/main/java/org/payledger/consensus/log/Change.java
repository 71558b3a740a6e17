package org.payledger.consensus.log;

import org.payledger.ledger.codec.Tag;

/** A record of the log that is not an entry of data. */
sealed interface Change {
    /**
     * Opens every segment, with all that must outlive the segments before it.
     *
     * @param logId tells this log from others that have been in the same place
     */
    @Tag(1)
    record Start(long logId, Member self, Vote vote, long nextIndex) implements Change {}

    @Tag(2)
    record Voted(Vote vote) implements Change {}

    @Tag(3)
    record Reconfigured(long term, long index, Configuration configuration) implements Change {}

    /** Removes the entries from an index on. */
    @Tag(4)
    record Cut(long nextIndex) implements Change {}

    /** Removes every entry, since a checkpoint has replaced them. */
    @Tag(5)
    record Reset(long nextIndex) implements Change {}
}
