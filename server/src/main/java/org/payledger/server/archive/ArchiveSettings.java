package org.payledger.server.archive;

import java.nio.file.Path;
import org.payledger.server.objects.Location;

/**
 * Where a cluster keeps its archive.
 *
 * @param location a relative directory starts at each node's own
 * @param restoreDays how far back a restore reaches at least
 */
public record ArchiveSettings(String location, int restoreDays) {
    /** The cluster version that brought the archive. */
    public static final int FIRST_VERSION = 6;
    public static final int DEFAULT_RESTORE_DAYS = 30;
    public static final int MAX_RESTORE_DAYS = 36_500;

    public ArchiveSettings {
        location = new Location(location).text();
        if (restoreDays < 1 || restoreDays > MAX_RESTORE_DAYS)
            throw new IllegalArgumentException("a restore can reach back from 1 to " + MAX_RESTORE_DAYS + " days");
    }

    /** The location as a node with this directory sees it. */
    public Location from(Path nodeDirectory) {
        return new Location(location).from(nodeDirectory);
    }
}
