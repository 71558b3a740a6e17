package org.payledger.server.archive;

import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.server.objects.Location;

/**
 * Where a cluster keeps its archive.
 *
 * @param location a relative directory starts at each node's own
 * @param restoreDays how far back a restore reaches at least
 * @param hotDays how long history stays on the nodes at least, or null for what suits the location
 * @param identity that of the only archive that the nodes may use there, in hexadecimal. Null until one has been begun
 * @param hasHistory true from before the first history leaves the nodes, and otherwise null
 * @param sinceMicros the ledger time at which a running cluster was given this archive, which has yet to catch up until it reaches that
 * @param former the location that it had before then, if any
 * @param spare a second location, which has a copy of the history that has left the nodes
 */
public record ArchiveSettings(String location, int restoreDays, @Nullable Integer hotDays,
        @Since(7) @Nullable String identity, @Since(7) @Nullable Boolean hasHistory,
        @Since(7) @Nullable Long sinceMicros, @Since(7) @Nullable String former, @Since(8) @Nullable String spare) {
    /** What a restored cluster inherits. */
    public record Days(int restore, @Nullable Integer hot) {
        public static final int FIRST_VERSION = 7;

        /** Null if there is no archive, or an earlier release may have to read the answer. */
        public static @Nullable Days of(@Nullable ArchiveSettings settings, int clusterVersion) {
            return settings == null || clusterVersion < FIRST_VERSION
                    ? null
                    : new Days(settings.restoreDays, settings.hotDays);
        }
    }

    /** The cluster version that brought the archive. */
    public static final int FIRST_VERSION = 6;
    public static final int DEFAULT_RESTORE_DAYS = 30;
    public static final int MAX_RESTORE_DAYS = 36_500;

    /** As {@code hotDays}, it means that history never leaves the nodes. */
    public static final int FOR_EVER = 36_500;
    /** A little longer than keys last by default. */
    public static final int DEFAULT_HOT_DAYS = 40;

    public ArchiveSettings(String location, int restoreDays) {
        this(location, restoreDays, null);
    }

    public ArchiveSettings(String location, int restoreDays, @Nullable Integer hotDays) {
        this(location, restoreDays, hotDays, null, null, null, null, null);
    }

    public ArchiveSettings {
        if (identity != null && !identity.matches("[0-9a-f]{16}"))
            throw new IllegalArgumentException("an archive's identity has 16 hexadecimal digits");
        if (hotDays != null && (hotDays < 0 || hotDays > FOR_EVER))
            throw new IllegalArgumentException("history can stay on the nodes for 0 to " + FOR_EVER + " days");
        location = new Location(location).text();
        if (restoreDays < 1 || restoreDays > MAX_RESTORE_DAYS)
            throw new IllegalArgumentException("a restore can reach back from 1 to " + MAX_RESTORE_DAYS + " days");
    }

    public ArchiveSettings withIdentity(long of) {
        return new ArchiveSettings(location, restoreDays, hotDays, HexFormat.of().toHexDigits(of), hasHistory,
                sinceMicros, former, spare);
    }

    /** A bucket is in one region, so a cluster that spans several keeps its history on the nodes unless it is told otherwise. */
    public ArchiveSettings forRegions() {
        return new ArchiveSettings(location, restoreDays, hotDays == null ? FOR_EVER : hotDays, identity, hasHistory,
                sinceMicros, former, spare);
    }

    public ArchiveSettings withSpare(@Nullable String next) {
        return new ArchiveSettings(location, restoreDays, hotDays, identity, hasHistory, sinceMicros, former, next);
    }

    public ArchiveSettings withHistory() {
        return new ArchiveSettings(location, restoreDays, hotDays, identity, true, sinceMicros, former, spare);
    }

    public ArchiveSettings after(@Nullable ArchiveSettings old, long micros) {
        return new ArchiveSettings(location, restoreDays, hotDays, identity, hasHistory, micros,
                old == null || old.location.equals(location) ? null : old.location, spare);
    }

    public @Nullable Long identityAsNumber() {
        return identity == null ? null : HexFormat.fromHexDigitsToLong(identity);
    }

    /** Whether later settings still name this archive. */
    public boolean isKeptBy(@Nullable ArchiveSettings later) {
        return later != null && location.equals(later.location)
                && (identity == null || identity.equals(later.identity));
    }

    /** The location as a node with this directory sees it. */
    public Location from(Path nodeDirectory) {
        return new Location(location).from(nodeDirectory);
    }

    /** Null if history stays on the nodes for ever. It does by default with a directory, which is no substitute for three replicas. */
    public @Nullable Integer daysOnNodes() {
        int days = hotDays != null ? hotDays : Location.isBucket(location) ? DEFAULT_HOT_DAYS : FOR_EVER;
        return days == FOR_EVER ? null : days;
    }
}
