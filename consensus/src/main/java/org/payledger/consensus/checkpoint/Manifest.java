package org.payledger.consensus.checkpoint;

import java.util.List;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Position;

/**
 * Describes a checkpoint.
 *
 * @param last the last entry that it holds
 * @param configuration the members as of that entry
 */
public record Manifest(Position last, Configuration configuration, List<StoredFile> files) {
    /** Stands for the empty state before the first entry. */
    public static final Manifest NONE = new Manifest(Position.START, Configuration.NONE, List.of());

    public Manifest {
        files = List.copyOf(files);
    }

    public long index() {
        return last.index();
    }
}
