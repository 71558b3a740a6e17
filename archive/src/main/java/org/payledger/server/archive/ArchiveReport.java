package org.payledger.server.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of the archive.
 *
 * @param location as the cluster map has it
 * @param identity of the archive that the node last saw there, if it has reached any
 * @param shards those that it leads and has looked up
 * @param evictedMicros the latest time of which one of those has evicted history, or 0
 * @param elsewhere the other locations where they still have volumes
 */
public record ArchiveReport(String location, @Nullable Long identity, List<Coverage> shards, long evictedMicros,
        List<String> elsewhere) {
    /** What it means for a later location, of which the node has yet to hear. */
    public ArchiveReport beforeAMove() {
        return new ArchiveReport(location, null, List.of(), evictedMicros,
                evictedMicros == 0 ? List.of() : List.of(location));
    }
}
