package org.payledger.server.shipping;

import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ForceRequest;
import org.payledger.server.config.ConfigFiles;

/**
 * What the operator has said of the archive, with a request to force a quorum.
 *
 * @param location the present archive, or {@link #NONE} to do without. Terms that lack it are refused, since the cluster map and
 *     the survivor may both have missed a change of the archive
 */
public record ArchiveTerms(@Nullable String location, @Nullable Preference preference) {
    /** Which of two histories served last. */
    public enum Preference {
        REPLICA, ARCHIVE
    }

    public static final String NONE = "none";
    public static final ArchiveTerms WITHOUT = new ArchiveTerms(NONE, null);
    /** For the operator, with no full stop. */
    public static final String UNNAMED = "Name the cluster's present archive with `--archive LOCATION`, or give"
            + " `--archive none` if it has none";

    static ArchiveTerms of(ForceRequest forceRequest) {
        return forceRequest.terms() == null
                ? new ArchiveTerms(null, null)
                : ConfigFiles.MAPPER.readValue(forceRequest.terms(), ArchiveTerms.class);
    }

    /** As a force request carries them. */
    public String text() {
        return ConfigFiles.MAPPER.writeValueAsString(this);
    }

    /** Where to look first, or null if no archive is to be read. */
    public @Nullable String toRead() {
        return NONE.equals(location) ? null : location;
    }
}
