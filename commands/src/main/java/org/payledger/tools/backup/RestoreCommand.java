package org.payledger.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Times;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Progress;
import org.payledger.tools.cluster.ArchiveOptions;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.InitCommand;
import org.payledger.tools.cluster.JvmOptions;
import org.payledger.tools.cluster.LedgerOptions;
import org.payledger.tools.cluster.RegionOptions;
import org.payledger.tools.cluster.Site;
import org.payledger.tools.cluster.SiteOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code payledger restore}. */
@Command(name = "restore", description = "Write a new cluster, as init does, that starts from an archive or a backup.")
public final class RestoreCommand implements Callable<Integer> {
    private static final Instant LATEST = Instant.parse("9999-12-31T23:59:59Z");

    @Spec
    private CommandSpec spec;

    @Option(names = "--from", required = true, paramLabel = "LOCATION", description = "An archive, a .backup file, or a place with backups for the newest: a path, or s3://bucket/prefix.")
    private Location from;

    @Option(names = "--as-of", paramLabel = "TIME", converter = org.payledger.tools.cli.Times.class, description = "Default: the latest that the archive can restore. "
            + org.payledger.tools.cli.Times.HELP)
    private @Nullable Instant asOf;

    @Option(names = "--take-over", description = "Make the new cluster the ledger. The old one must have stopped, and its archive keeps it from serving again.")
    private boolean takesOver;

    @Option(names = "--accept-loss-after", paramLabel = "TIME", converter = org.payledger.tools.cli.Times.class, description = "Take over only if the source reaches this time, and lose whatever the ledger did after the source's end. A takeover needs this or --as-of.")
    private @Nullable Instant acceptedLossAfter;

    @Option(names = "--copy", description = "Make a copy, as for a drill, and leave the ledger as it is. This is the default on loopback.")
    private boolean copies;

    @Option(names = "--old-cluster-is-gone", description = "Take over even if no archive of the old cluster can be fenced.")
    private boolean isOldClusterGone;

    @Option(names = "--fetch-on-nodes", negatable = true, description = "Have each node fetch its own part when it first starts. Default: on, unless the nodes are on loopback or the source is a copied backup in a directory.")
    private @Nullable Boolean fetchOnNodes;

    @Option(names = "--accept-missing-history", description = "Restore even if some history that had left the nodes is missing or damaged. Balances do not depend on it.")
    private boolean acceptsMissingHistory;

    @Option(names = "--dir", paramLabel = "D", description = "Where to write the cluster. Default: .payledger")
    private Path dir = Path.of(".payledger");

    @Option(names = "--replicas", paramLabel = "N", description = LedgerOptions.REPLICAS)
    private @Nullable Integer replicas;

    @Mixin
    private SiteOptions nodes;

    @Mixin
    private RegionOptions regions;

    @Mixin
    private ArchiveOptions archive;

    @Override
    public Integer call() throws IOException {
        List<Site> sites = nodes.sites();
        PrintWriter err = spec.commandLine().getErr();
        archive.requireChoiceFor(sites);
        requirePurposeFor(sites);
        ArchiveSettings settings = archive.settings(null);
        RestoreSource.Found found = RestoreSource.find(from, asOf == null ? null : microsOf(asOf), takesOver,
                err::println);
        if (!takesOver) found.requireLatest(List.of());
        RestorePoint point = found.point();
        if (settings != null) settings = archive.inheriting(settings, point.days());
        if (takesOver && settings != null) settings = settings.withIdentity(new SecureRandom().nextLong());
        ClusterMap fresh = regions.applyTo(ClusterMap.empty(LedgerOptions.replicas(replicas, sites.size()),
                point.rules(), point.genesis(), point.slots()).withArchive(settings), sites);
        ClusterMap empty = takesOver && !ClusterMap.isCopy(point.history()) ? fresh : fresh.asCopy();
        var directory = new ClusterDirectory(dir);
        if (!takesOver) return write(found, directory, empty, sites);

        if (directory.holdsCluster()) throw new CommandFailure(dir + " already holds a cluster");
        requireAcceptedLoss(point);
        try (var predecessors = new Predecessors(found, empty)) {
            try {
                predecessors.raiseFence(asOf == null, isOldClusterGone, err::println);
                return write(found, directory, empty, sites);
            } finally {
                if (!directory.holdsCluster()) predecessors.withdraw(err::println);
            }
        }
    }

    private void requirePurposeFor(List<Site> sites) {
        if (takesOver == copies && (copies || !sites.getFirst().http().isLoopback())) {
            throw new CommandFailure("give either --take-over, to replace the ledger's cluster, or --copy, to leave it"
                    + " running", ExitCode.USAGE);
        }
        if (isOldClusterGone && !takesOver)
            throw new CommandFailure("--old-cluster-is-gone needs --take-over", ExitCode.USAGE);
        if (acceptedLossAfter != null && !takesOver)
            throw new CommandFailure("--accept-loss-after needs --take-over", ExitCode.USAGE);
    }

    /**
     * An archive that the cluster left without a note, or that was put back in time, looks like that of a cluster which died at
     * its end. Only the operator knows when the ledger stopped, and {@code --as-of} already says what may be lost.
     */
    private void requireAcceptedLoss(RestorePoint point) {
        String end = Times.format(point.timeMicros());
        boolean isAccepted = acceptedLossAfter == null
                ? asOf != null
                : !acceptedLossAfter.isAfter(Instant.EPOCH.plus(point.timeMicros(), ChronoUnit.MICROS));
        String reach = "What is to be restored from " + from.text() + " ends at " + end + ".";
        if (!isAccepted) {
            throw new CommandFailure("nothing has been fenced or written. " + reach
                    + (acceptedLossAfter == null ? "" : " That is before " + acceptedLossAfter + ".")
                    + " If the old cluster served for longer, its archive may have been moved, cut off or put back in"
                    + " time, so look for one that reaches further. To lose whatever came later, give"
                    + " --accept-loss-after " + end);
        }
        spec.commandLine().getErr().println(reach);
    }

    private int write(RestoreSource.Found found, ClusterDirectory directory, ClusterMap empty, List<Site> sites)
            throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        PrintWriter err = spec.commandLine().getErr();
        ArchiveSettings settings = empty.archive();
        RestorePoint point = found.point();
        Set<String> lacking = new TreeSet<>();
        Restoration restoration = withHistory(new Restoration(found.places().getFirst().text(), point,
                Revocations.inReachOf(found, settings, err::println)), settings, lacking::add);
        lacking.forEach(err::println);
        // What a backup never had was reported when it was made, and is no sign of a wrong or damaged source.
        boolean isNews = lacking.stream().anyMatch(fault -> point.neverCopied().stream().noneMatch(fault::contains));
        if (isNews && !acceptsMissingHistory) {
            throw new CommandFailure(
                    "the old history is incomplete, so no cluster was written. Put back the objects that"
                            + " are named above, or give --accept-missing-history");
        }
        boolean isShared = point.replays() != null || Location.isBucket(restoration.location());
        boolean onNodes = fetchOnNodes != null ? fetchOnNodes : isShared && !sites.getFirst().http().isLoopback();
        ClusterMap map = onNodes
                ? directory.foundOnNodes(empty, sites, nodes.security(), JvmOptions.forSites(sites), restoration)
                : fetchHere(directory, empty, sites, restoration);
        out.println("Restored the ledger as of " + Times.format(point.timeMicros()) + ".");
        found.notes().forEach(out::println);
        if (!takesOver) {
            out.println("This is a copy, so the old cluster can still pay. Use --take-over to replace it.");
            if (asOf == null) {
                out.println(
                        "The source cannot show that the ledger ended at that time. An archive that was moved, cut off"
                                + " or put back in time ends early, so compare the time with your own records.");
            }
        } else if (ClusterMap.isCopy(map.cluster())) {
            out.println("This replaces a copy, and does not stop the cluster which that was copied from.");
        }
        InitCommand.report(out, directory, map, nodes.security());
        if (onNodes)
            out.println("Each node fetches its shards from " + restoration.location() + " when it first starts.");
        out.println("The restored API keys are off, since any may have been revoked meanwhile."
                + " Review them with `payledger keys list`, and turn each on with `payledger keys enable ID`.");
        out.println(
                "Once the cluster runs, check its clocks and run `payledger cluster advance-time`. Have the lost requests"
                        + " sent again, and then run `payledger cluster end-resending`.");
        if (lacking.isEmpty()) return 0;
        err.println("The old history is incomplete. Copy the objects that are named above into the new archive.");
        return acceptsMissingHistory ? 0 : BackupCommand.INCOMPLETE;
    }

    private Restoration withHistory(Restoration found, @Nullable ArchiveSettings settings, Consumer<String> lacking)
            throws IOException {
        try (Vault source = Vault.at(new Location(found.location()))) {
            found.point().gapsIn(source.store).forEach(gap -> lacking.accept(gap.getMessage()));
            List<VolumeFiles.Name> volumes = found.point().volumesIn(source.store);
            if (volumes.isEmpty()) return found;
            if (settings == null) {
                throw new CommandFailure("old history had left this ledger's nodes, so give --archive LOCATION for it."
                        + " It is copied there, unless that is " + found.location(), ExitCode.USAGE);
            }
            try (ObjectStore target = settings.location().equals(found.location())
                    ? null
                    : new Location(settings.location()).openAsGuest()) {
                return found.withHistory(source.store, new Restoration.History(settings.location(), volumes), target,
                        source.scratch().resolve("volume"), lacking);
            }
        }
    }

    /** It copies, since a link would let damage to the cluster reach the source. */
    private ClusterMap fetchHere(ClusterDirectory directory, ClusterMap empty, List<Site> sites,
            Restoration restoration)
            throws IOException {
        PrintWriter err = spec.commandLine().getErr();
        try (ObjectStore store = new Location(restoration.location()).open();
                Progress progress = new Progress(err, "bytes")) {
            return directory.foundSideBySide(empty, sites, nodes.security(), JvmOptions.forSites(sites),
                    (shard, into) -> restoration.fetch(store, shard, empty.clusterVersion(), into,
                            new SplittableRandom(new SecureRandom().nextLong()),
                            new Restoration.Listener(progress::add, err::println)));
        }
    }

    private static long microsOf(Instant time) {
        if (time.isBefore(Instant.EPOCH) || time.isAfter(LATEST))
            throw new CommandFailure("--as-of must be from 1970 to 9999", ExitCode.USAGE);
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }
}
