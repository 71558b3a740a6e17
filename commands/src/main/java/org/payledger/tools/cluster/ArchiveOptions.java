package org.payledger.tools.cluster;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.LocalPaths;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** The archive of a cluster that is being written. */
public final class ArchiveOptions {
    static final String NONE = "none";
    static final String LOCATION = "A directory that every node has mounted, s3://bucket/prefix, or `none`.";
    static final String DAYS = "How many days back `restore --as-of` reaches.";
    static final String HOT = "How many days history stays on the nodes at least, or `forever`. Older history is only in the archive.";
    static final String NO_ARCHIVE = "There is no archive, so losing the cluster loses everything since the last backup."
            + " `payledger cluster archive LOCATION` sets one.";

    @Option(names = "--archive", paramLabel = "LOCATION", description = LOCATION
            + " Required beyond loopback. Default: none; for `up`, D/archive")
    private @Nullable String location;

    @Option(names = "--restore-days", paramLabel = "N", description = DAYS + " Default: 30, or a restored ledger's own")
    private @Nullable Integer days;

    @Option(names = "--hot-days", paramLabel = "N", description = HOT
            + " Default: a restored ledger's own, or else 40 with a bucket and no regions, and otherwise forever")
    private @Nullable String hot;

    /** Null for no archive. */
    public @Nullable ArchiveSettings settings(@Nullable String defaultLocation) {
        String chosen = location == null ? defaultLocation : location.equals(NONE) ? null : locationOf(location);
        if (days != null && (days < 1 || days > ArchiveSettings.MAX_RESTORE_DAYS))
            throw new CommandFailure("--restore-days must be from 1 to " + ArchiveSettings.MAX_RESTORE_DAYS,
                    ExitCode.USAGE);
        if (chosen == null && days != null) throw new CommandFailure("--restore-days needs --archive", ExitCode.USAGE);
        if (chosen == null && hot != null) throw new CommandFailure("--hot-days needs --archive", ExitCode.USAGE);
        return chosen == null
                ? null
                : new ArchiveSettings(chosen, Objects.requireNonNullElse(days, ArchiveSettings.DEFAULT_RESTORE_DAYS),
                        hot == null ? null : hotDaysOf(hot));
    }

    /** The same for a restored cluster, which has its source's days unless others are given. */
    public ArchiveSettings inheriting(ArchiveSettings given, ArchiveSettings.@Nullable Days source) {
        return source == null
                ? given
                : new ArchiveSettings(given.location(), days == null ? source.restore() : days,
                        hot == null ? source.hot() : given.hotDays());
    }

    /** A cluster that may hold real money goes without an archive only if its operator says so. */
    public void requireChoiceFor(List<Site> sites) {
        if (location == null && !sites.getFirst().http().isLoopback()) {
            throw new CommandFailure("give --archive LOCATION, or `--archive none` if losing the cluster may lose"
                    + " everything since the last backup", ExitCode.USAGE);
        }
    }

    /** Refuses options that an existing cluster contradicts. */
    void requireSameAs(@Nullable ArchiveSettings settings, NodeDirectory node) {
        String present = settings == null ? NONE : settings.from(node.root()).text();
        boolean agrees = (location == null || present.equals(location.equals(NONE) ? NONE : locationOf(location)))
                && (days == null || (settings != null && days == settings.restoreDays()))
                && (hot == null || (settings != null && hotDaysOf(hot) == Objects
                        .requireNonNullElse(settings.daysOnNodes(), ArchiveSettings.FOR_EVER)));
        if (!agrees) {
            throw new CommandFailure(
                    "the cluster in this directory has another --archive, --restore-days or --hot-days: leave them out,"
                            + " and change them with `payledger cluster archive` once it runs");
        }
    }

    static int hotDaysOf(String text) {
        if (text.equals("forever")) return ArchiveSettings.FOR_EVER;
        if (text.matches("[0-9]{1,5}") && Integer.parseInt(text) <= ArchiveSettings.FOR_EVER)
            return Integer.parseInt(text);
        throw new CommandFailure("--hot-days must be from 0 to " + ArchiveSettings.FOR_EVER + ", or `forever`",
                ExitCode.USAGE);
    }

    static String locationOf(String text) {
        try {
            return LocalPaths.parseLocation(text).text();
        } catch (TypeConversionException e) {
            throw new CommandFailure("the archive's location is wrong: " + e.getMessage(), ExitCode.USAGE);
        }
    }

    /** The archive's part of the status, in sentences. */
    static String describe(JsonNode archive) {
        if (!archive.path("location").isString()) return NO_ARCHIVE;
        String place = "The archive in " + archive.path("location").asString();
        if (!archive.path("restorable_until").isString())
            return "No time is known yet to which the archive in " + archive.path("location").asString()
                    + " can restore.";
        return place + " can restore from " + archive.path("restorable_from").asString() + " to "
                + archive.path("restorable_until").asString()
                + archive.path("gaps").valueStream()
                        .map(gap -> ", but not between " + gap.path("after").asString() + " and "
                                + gap.path("before").asString())
                        .collect(Collectors.joining())
                + "."
                + (archive.path("evicted_until").isString()
                        ? " Some history up to " + archive.path("evicted_until").asString()
                                + (archive.path("spare").isString() ? " has left the nodes." : " is only there.")
                        : "")
                + describeSpare(archive);
    }

    private static String describeSpare(JsonNode archive) {
        if (!archive.path("spare").isString()) return "";
        JsonNode missing = archive.path("volumes_without_spare");
        return " Old history is also kept in " + archive.path("spare").asString()
                + (missing.asInt(-1) == 0
                        ? "."
                        : ", which may still lack " + (missing.isNumber() ? missing : "some") + " volumes.");
    }
}
