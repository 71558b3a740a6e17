package org.payledger.server.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;

/**
 * What a node says of the archive.
 *
 * @param location as the cluster map has it
 * @param identity of the archive that the node last saw there, if it has reached any
 * @param shards those that it leads and has looked up
 * @param evictedMicros the latest time of which one of those has evicted history, or 0
 * @param elsewhere the other locations where they still have volumes
 * @param withoutSpare how many of their volumes are not known to be in the location {@code spare}
 */
public record ArchiveReport(String location, @Nullable Long identity, List<Coverage> shards, long evictedMicros,
        List<String> elsewhere, @Since(value = 8, ignorable = true) @Nullable String spare,
        @Since(value = 8, ignorable = true) @Nullable Integer withoutSpare) {
    /** What it means for a later location, of which the node has yet to hear. */
    public ArchiveReport beforeAMove() {
        return new ArchiveReport(location, null, List.of(), evictedMicros,
                evictedMicros == 0 ? List.of() : List.of(location), null, null);
    }
}
