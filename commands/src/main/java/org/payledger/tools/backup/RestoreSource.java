package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Times;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ElectionNotes;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/**
 * Finds what {@code restore --from} means: a backup, one cluster's archive, or a place that holds only one cluster's. Only fences
 * choose between histories, since no count or date tells the ledger from a drill or from a cluster that was given up.
 */
final class RestoreSource {
    /**
     * @param places first the one with the point's objects, and then that of a link which led there
     * @param notes sentences for the operator
     * @param missing why the source's own history may go on after the point, unless the operator has named the time
     * @param sequels the other archives in which it may, likewise
     */
    record Found(List<Location> places, RestorePoint point, List<String> notes, Optional<String> missing,
            List<String> sequels) {
        Found(List<Location> places, RestorePoint point, List<String> notes) {
            this(places, point, notes, Optional.empty(), List.of());
        }

        /** Refuses with every reason at once, since the {@code --as-of} that it offers does without them all. */
        void requireLatest(List<String> furtherSequels) {
            List<String> archives = Stream.concat(sequels.stream(), furtherSequels.stream()).distinct().toList();
            List<String> reasons = new ArrayList<>(missing.stream().toList());
            if (!archives.isEmpty()) {
                reasons.add("the ledger may have gone on, so give the archive that reaches furthest to --from: "
                        + String.join("; ", archives));
            }
            if (reasons.isEmpty()) return;
            throw new CommandFailure(String.join(". Also, ", reasons) + ". To do without anything later, give --as-of "
                    + Times.format(point.timeMicros()));
        }
    }

    private final Vault vault;
    private final @Nullable Long asOf;
    private final boolean takesOver;
    private final Executor threads;
    private final Consumer<String> warn;

    private RestoreSource(Vault vault, @Nullable Long asOf, boolean takesOver, Executor threads,
            Consumer<String> warn) {
        this.vault = vault;
        this.asOf = asOf;
        this.takesOver = takesOver;
        this.threads = threads;
        this.warn = warn;
    }

    /** @param asOf in microseconds; null for the latest time */
    static Found find(Location from, @Nullable Long asOf, boolean takesOver, Consumer<String> warn) throws IOException {
        Path path = from.directory();
        boolean isBackup = path == null ? RestorePoint.isBackup(from.name()) : !Files.isDirectory(path);
        if (path != null && Files.notExists(path, LinkOption.NOFOLLOW_LINKS))
            throw new CommandFailure("no such file or directory: " + path);
        Location parent = from.parent();
        String cluster = isBackup || parent == null ? null : clusterAt(from);
        try (Vault vault = Vault.at(parent != null && (isBackup || cluster != null) ? parent : from);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var source = new RestoreSource(vault, asOf, takesOver, threads, warn);
            if (isBackup) return source.backup(from.name());
            return cluster == null ? source.anywhere() : source.planned(cluster, source.planner(cluster));
        }
    }

    /** The id of the cluster whose own folder this is, if it is one. */
    private static @Nullable String clusterAt(Location place) throws IOException {
        try (ObjectStore store = place.open()) {
            return ClusterArchive.clusterOf(place.name(), store);
        }
    }

    private Found backup(String name) throws IOException {
        if (!RestorePoint.isBackup(name) && !RestorePoint.isBackup(vault.targetOf(name)))
            throw new CommandFailure(vault.store.describe(name) + " is not a .backup file or a directory of them");
        RestorePoint point = vault.read(name);
        if (asOf != null && asOf != point.timeMicros()) {
            throw new CommandFailure("only an archive can restore any time, and " + vault.store.describe(name)
                    + " is a backup as of " + Times.format(point.timeMicros()));
        }
        return new Found(Stream.of(vault.holding(name, point), vault.location).distinct().toList(), point,
                List.of("That is the time of the backup " + vault.store.describe(name) + "."));
    }

    private Found anywhere() throws IOException {
        List<Vault.Listed> backups = new ArrayList<>(vault.listed());
        List<ClusterArchive> archives = new ArrayList<>(ClusterArchive.in(vault.store));
        Set<String> histories = new HashSet<>();
        archives.forEach(archive -> histories.add(archive.cluster()));
        for (Vault.Listed backup : backups) {
            if (backup.point() != null) histories.add(backup.point().history());
            else if (backup.failure() instanceof BadObject e)
                warn.accept("A backup cannot be restored: " + e.getMessage());
            else
                throw undecided(CommandFailure.describe(Objects.requireNonNull(backup.failure())), archives, backups);
        }
        if (histories.size() > 1) {
            Set<String> unused = unusedAmong(archives, backups);
            if (!unused.containsAll(histories)) histories.removeAll(unused);
            if (histories.size() > 1 && asOf == null) histories.removeAll(outrankedAmong(archives, backups));
            if (histories.size() == 1) {
                archives.removeIf(archive -> !histories.contains(archive.cluster()));
                backups.removeIf(backup -> backup.point() != null && !histories.contains(backup.point().history()));
            }
        }
        if (histories.size() > 1) {
            throw undecided(vault.location + " holds the histories of several clusters, and only you know which is the"
                    + " ledger. A cluster's id is in its cluster-map.json, and in each node's map.json", archives,
                    backups);
        }
        if (takesOver && histories.stream().anyMatch(ClusterMap::isCopy))
            throw undecided(vault.location + " holds only a copy of the ledger, such as a drill makes", archives,
                    backups);
        for (Vault.Listed backup : backups) {
            if (asOf != null && backup.point() != null && backup.timeMicros() == asOf) return backup(backup.name());
        }
        Vault.Listed newest = backups.isEmpty() ? null : backups.getLast();
        if (archives.isEmpty()) {
            if (newest == null) throw new CommandFailure(vault.location + " holds no archive and no finished backup");
            if (newest.point() == null) throw undecided(newest.name() + " may be the newest backup", archives, backups);
            return backup(newest.name());
        }
        RestorePlanner planner = planner(archives.getFirst().cluster());
        // Either the archive has stopped, or a forced quorum has given that backup's history up.
        if (asOf == null && newest != null
                && planner.spans().stream().noneMatch(span -> span.untilMicros() >= newest.timeMicros()))
            throw undecided(newest.name() + " may hold what the archive beside it lacks", archives, backups);
        return planned(archives.getFirst().cluster(), planner);
    }

    /** The clusters whose folders a takeover has begun, and which have never run. */
    private static Set<String> unusedAmong(List<ClusterArchive> archives, List<Vault.Listed> backups)
            throws IOException {
        Set<String> unused = new HashSet<>();
        for (ClusterArchive archive : archives) {
            if (archive.lastShard() < 0 && new ElectionNotes(archive).all().isEmpty()
                    && backups.stream().noneMatch(backup -> backup.isOf(archive.cluster())))
                unused.add(archive.cluster());
        }
        return unused;
    }

    /** The clusters that another has taken over from, if that one can be restored from here, and those that took over and never ran. */
    private Set<String> outrankedAmong(List<ClusterArchive> archives, List<Vault.Listed> backups) throws IOException {
        Set<String> outranked = new HashSet<>();
        for (ClusterArchive archive : archives) {
            for (String successor : ArchiveFences.in(archive).successors()) {
                if (isRestorable(successor)) outranked.add(archive.cluster());
                else if (new ClusterArchive(vault.store, successor).lastShard() < 0
                        && backups.stream().noneMatch(backup -> backup.isOf(successor)))
                    outranked.add(successor);
            }
        }
        return outranked;
    }

    private boolean isRestorable(String cluster) {
        try {
            return !planner(cluster).spans().isEmpty();
        } catch (IOException _) {
            // The list of choices gives the reason.
            return false;
        }
    }

    /** Lists each archive, and the newest backup of each history. */
    private CommandFailure undecided(String why, List<ClusterArchive> archives, List<Vault.Listed> backups) {
        List<String> choices = new ArrayList<>(archives.stream().map(this::describe).toList());
        Set<String> seen = new HashSet<>();
        for (Vault.Listed backup : backups.reversed()) {
            RestorePoint point = backup.point();
            if (point != null && seen.add(point.history())) {
                choices.add(vault.store.describe(backup.name()) + " is as of " + Times.format(point.timeMicros())
                        + ", and is the newest backup whose cluster is " + point.history());
            }
        }
        return new CommandFailure(choices.isEmpty()
                ? why + ", and there is nothing else to restore"
                : why + ". Give one of these to --from:\n  " + String.join("\n  ", choices));
    }

    private String describe(ClusterArchive archive) {
        try {
            RestorePlanner planner = planner(archive.cluster());
            return planner.describe() + " (begun on " + Times.format(planner.origin().begunMicros())
                    + "; earlier restores: " + planner.restores() + ")";
        } catch (IOException e) {
            return vault.store.describe(archive.folder()) + " cannot be read: " + CommandFailure.describe(e);
        }
    }

    private RestorePlanner planner(String cluster) throws IOException {
        return new RestorePlanner(new ClusterArchive(vault.store, cluster), threads, warn);
    }

    private Found planned(String cluster, RestorePlanner planner) throws IOException {
        if (asOf != null) {
            RestorePlanner.Plan plan = planner.at(asOf);
            return new Found(List.of(vault.location), plan.point(), plan.later());
        }
        RestorePlanner.Latest latest = planner.latest();
        RestorePoint point = latest.plan().point();
        return new Found(List.of(vault.location), point, latest.plan().later(), latest.missing(),
                sequelsOf(cluster, point.timeMicros()));
    }

    /** What the ledger may have done after a time without this archive. */
    private List<String> sequelsOf(String cluster, long timeMicros) throws IOException {
        var archive = new ClusterArchive(vault.store, cluster);
        boolean cameBack = archive.moveAfter(0).map(ClusterArchive.Move::successor)
                .filter(next -> next.location().equals(vault.location.text())).map(ArchiveSettings::sinceMicros)
                .filter(since -> since < timeMicros).isPresent();
        if (cameBack && ArchiveFences.in(archive).successor().isEmpty()) return List.of();
        return Sequels.of(new TakeOver.Place(vault.location, cluster), timeMicros);
    }
}
