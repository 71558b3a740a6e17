package org.payledger.server.shipping;

import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ForceOrder;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.ConfigFiles;

/**
 * What the operator has said of the archive, with an order to force a quorum.
 *
 * @param location null for the one in the cluster map, or {@link #NONE} to do without
 */
public record ArchiveTerms(@Nullable String location, @Nullable Preference preference) {
    /** Which of two histories served last. */
    public enum Preference {
        REPLICA, ARCHIVE
    }

    public static final String NONE = "none";
    public static final ArchiveTerms BY_THE_MAP = new ArchiveTerms(null, null);
    public static final ArchiveTerms WITHOUT = new ArchiveTerms(NONE, null);

    static ArchiveTerms of(ForceOrder order) {
        return order.terms() == null ? BY_THE_MAP : ConfigFiles.MAPPER.readValue(order.terms(), ArchiveTerms.class);
    }

    /** As an order carries them. */
    public String text() {
        return ConfigFiles.MAPPER.writeValueAsString(this);
    }

    /** Where to look first, or null if no archive is to be read. */
    public @Nullable String locationBy(ClusterMap map) {
        ArchiveSettings settings = map.archive();
        if (location == null) return settings == null ? null : settings.location();
        return location.equals(NONE) ? null : location;
    }
}
