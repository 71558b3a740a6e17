package org.payledger.server.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of the archive.
 *
 * @param location as the cluster map has it
 * @param identity of the archive that the node last saw there, if it has reached any
 * @param shards those that it leads and has looked up
 */
public record ArchiveReport(String location, @Nullable Long identity, List<Coverage> shards) {}
