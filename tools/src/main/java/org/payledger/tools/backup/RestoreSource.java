package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Times;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/** Finds what {@code restore --from} means: a backup, one cluster's archive, or a place that holds any number of either. */
final class RestoreSource {
    /** @param notes sentences for the operator */
    record Found(Restoration restoration, List<String> notes) {}

    private final Vault vault;
    private final @Nullable Long asOf;
    private final Executor threads;
    private final Consumer<String> warn;

    private RestoreSource(Vault vault, @Nullable Long asOf, Executor threads, Consumer<String> warn) {
        this.vault = vault;
        this.asOf = asOf;
        this.threads = threads;
        this.warn = warn;
    }

    /** @param asOf in microseconds; null for the latest time */
    static Found find(Location from, @Nullable Long asOf, Consumer<String> warn) throws IOException {
        Path path = from.directory();
        boolean isBackup = path == null ? RestorePoint.isBackup(from.name()) : !Files.isDirectory(path);
        if (path != null && Files.notExists(path, LinkOption.NOFOLLOW_LINKS))
            throw new CommandFailure("no such file or directory: " + path);
        Location parent = from.parent();
        String cluster = isBackup || parent == null ? null : clusterAt(from);
        try (Vault vault = Vault.at(parent != null && (isBackup || cluster != null) ? parent : from);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var source = new RestoreSource(vault, asOf, threads, warn);
            if (isBackup) return source.backup(from.name());
            return cluster == null ? source.anywhere() : source.planned(source.planner(cluster), List.of());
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
        return found(vault.holding(name, point), point, List.of());
    }

    private Found anywhere() throws IOException {
        List<RestorePlanner> clusters = new ArrayList<>();
        for (ClusterArchive archive : ClusterArchive.in(vault.store))
            clusters.add(planner(archive.cluster()));
        // A restored cluster carries the ledger on, even if the one that it came from has run for longer.
        clusters.sort(Comparator.comparingInt(RestorePlanner::restores)
                .thenComparingLong(each -> each.origin().begunMicros()).reversed());
        if (clusters.stream().map(each -> each.origin().rules().ledgerId()).distinct().count() > 1) {
            throw new CommandFailure(
                    vault.location + " holds the archives of several ledgers. Give one of these to --from:"
                            + clusters.stream().map(each -> "\n  " + each.describe()).collect(Collectors.joining()));
        }
        RestorePlanner chosen = clusters.stream().filter(each -> !each.spans().isEmpty()
                && (asOf == null || each.spans().getFirst().fromMicros() <= asOf)).findFirst().orElse(null);
        String backup = backupInsteadOf(chosen, clusters.isEmpty());
        if (backup != null) return backup(backup);
        if (clusters.isEmpty()) throw new CommandFailure(vault.location + " holds no archive and no finished backup");
        RestorePlanner used = chosen == null ? clusters.getFirst() : chosen;
        return planned(used, clusters.stream().filter(other -> !other.equals(used))
                .map(other -> "Another cluster has kept this ledger, and can be given to --from: " + other.describe()
                        + ".")
                .toList());
    }

    /** One that is of the very time that was asked for, or is later than the archive's. */
    private @Nullable String backupInsteadOf(@Nullable RestorePlanner archive, boolean isAlone) throws IOException {
        List<String> backups = vault.backups();
        if (backups.isEmpty()) return null;
        if (isAlone && asOf == null) return backups.getLast();
        long archived = archive == null ? -1 : archive.spans().getLast().untilMicros();
        for (String name : backups.reversed()) {
            try {
                long time = vault.read(name).timeMicros();
                if (asOf == null ? time > archived : time == asOf) return name;
            } catch (BadObject e) {
                warn.accept("A backup cannot be restored: " + e.getMessage());
            }
        }
        return isAlone ? backups.getLast() : null;
    }

    private RestorePlanner planner(String cluster) throws IOException {
        return new RestorePlanner(new ClusterArchive(vault.store, cluster), threads, warn);
    }

    private Found planned(RestorePlanner planner, List<String> notes) throws IOException {
        notes.forEach(warn);
        RestorePlanner.Plan plan = asOf == null ? planner.newest() : planner.at(asOf);
        return found(vault.location, plan.point(), plan.later());
    }

    /** A key that any cluster of the ledger has revoked stays so. */
    private static Found found(Location holder, RestorePoint point, List<String> notes) throws IOException {
        Set<String> revoked = new TreeSet<>();
        try (ObjectStore store = holder.open()) {
            for (ClusterArchive archive : ClusterArchive.in(store))
                revoked.addAll(archive.revoked());
        }
        return new Found(new Restoration(holder.text(), point, List.copyOf(revoked)), notes);
    }
}
