package org.payledger.server.host.time;

import java.util.List;
import java.util.Optional;

/** The time for a shard's new entries, given its voters. */
@FunctionalInterface
public interface EntryClock {
    /** @param doubtedMicros how much further most clocks have jumped, which has not yet lasted long enough to be believed */
    record EntryDate(long micros, long doubtedMicros) {}

    /**
     * Empty if too little is known of the clocks.
     *
     * @param forced whether the entry follows a forced quorum
     * @param first whether the shard has applied no entry yet
     */
    Optional<EntryDate> dateFor(int shard, List<Integer> voters, boolean forced, boolean first);

    /** What to add to this node's monotonic clock, so that it keeps the pace of most. */
    default long paceCorrectionMicros() {
        return 0;
    }
}
