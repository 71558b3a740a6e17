package org.payledger.server.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;

/**
 * What an operator has asked of the archive. A null stays as it is in the map that is changed, which may be later than any that
 * this node had seen. A change that makes no sense throws {@link IllegalArgumentException}.
 */
public record ArchiveChanges(@Nullable String location, @Nullable Integer restoreDays, @Nullable Integer hotDays,
        @Nullable String spare) {
    /** As {@code spare}, it means that there is to be none. */
    public static final String NO_SPARE = "none";

    private static final String SAME_LOCATION = "the spare must be in another location than the archive";
    private static final String NO_ARCHIVE = "the cluster has no archive, so give a location";
    static final String HAS_HISTORY = "some history is only in the archive, so that can be moved but not turned off";

    public ArchiveChanges(@Nullable String location, @Nullable Integer restoreDays, @Nullable Integer hotDays) {
        this(location, restoreDays, hotDays, null);
    }

    /**
     * Tries the locations out, if there are any, and completes with the change of the map.
     *
     * @param ledger tells the time
     */
    public CompletableFuture<UnaryOperator<ClusterMap>> prepare(Archiver archiver, ClusterMap known,
            BackgroundGateway ledger) {
        return tryOutSpare(archiver, known).thenCompose(_ -> prepareArchive(archiver, known, ledger))
                .thenApply(change -> spare == null ? change : map -> withSpare(change.apply(map), spare));
    }

    /** A spare location that is down must not keep a lost archive from being replaced. */
    private CompletableFuture<Void> tryOutSpare(Archiver archiver, ClusterMap known) {
        if (spare == null && location == null) return Chore.DONE;
        if (location == null && known.archive() == null) throw new Problem(422, "cluster_change_refused", NO_ARCHIVE);
        ArchiveSettings next = over(known);
        String tried = spare != null ? spare : next.spare();
        if (tried == null || tried.equals(NO_SPARE) || tried.equals(next.location())) return Chore.DONE;
        return archiver.tryOutSpare(tried, next.location()).exceptionally(failure -> {
            if (spare == null) return false;
            throw new Problem(422, "cluster_change_refused",
                    "the node cannot write to the spare location, or compare it with the archive: "
                            + Destination.reasonOf(failure));
        }).thenAccept(isAlias -> {
            if (isAlias) {
                throw new Problem(422, "cluster_change_refused",
                        SAME_LOCATION + ", and " + tried + " is another name for " + next.location());
            }
        });
    }

    private static ClusterMap withSpare(ClusterMap map, String spare) {
        ArchiveSettings archive = requireNonNull(map.archive());
        if (spare.equals(NO_SPARE)) return map.withArchive(archive.withSpare(null));
        if (map.clusterVersion() < Gateway.VERSION_8) {
            throw new IllegalArgumentException(
                    "a spare location cannot be set during an upgrade: run `payledger cluster finalize` first");
        }
        if (spare.equals(archive.location()))
            throw new IllegalArgumentException(SAME_LOCATION);
        return map.withArchive(archive.withSpare(spare));
    }

    private CompletableFuture<UnaryOperator<ClusterMap>> prepareArchive(Archiver archiver, ClusterMap known,
            BackgroundGateway ledger) {
        if (location == null) return completedFuture(map -> map.withArchive(over(map)));
        return archiver.tryOut(over(known)).exceptionally(failure -> {
            throw new Problem(422, "cluster_change_refused",
                    "the node cannot write to the archive: " + Destination.reasonOf(failure));
        }).thenCompose(identity -> ledger.call(gateway -> gateway.tick(0)).thenApply(now -> map -> {
            ArchiveSettings old = map.archive();
            if (map.clusterVersion() < Gateway.VERSION_7) {
                // Such a map cannot say when the archive was set, so an old log there could pass for the present one.
                if (old != null && old.location().equals(location)) return map.withArchive(over(map));
                throw new IllegalArgumentException(
                        "an archive cannot be set or moved during an upgrade: run `payledger cluster finalize` first");
            }
            ArchiveSettings next = over(map).withIdentity(identity);
            return map.withArchive(old != null && old.isKeptBy(next) ? next : next.after(old, now));
        }));
    }

    /** Ask the shards first, since history that left under 0.6.0 or before a restore is not noted in the map. */
    public static ClusterMap turnOff(ClusterMap map) {
        ArchiveSettings old = map.archive();
        if (old == null) return map;
        if (old.hasHistory() != null) throw new IllegalArgumentException(HAS_HISTORY);
        if (old.daysOnNodes() != null && map.clusterVersion() < Gateway.VERSION_7) {
            throw new IllegalArgumentException(
                    "history may be on its way to the archive: run `payledger cluster finalize` first");
        }
        return map.withArchive(null);
    }

    private ArchiveSettings over(ClusterMap map) {
        ArchiveSettings old = map.archive();
        if (old == null) {
            if (location == null) throw new IllegalArgumentException(NO_ARCHIVE);
            var first = new ArchiveSettings(location,
                    requireNonNullElse(restoreDays, ArchiveSettings.DEFAULT_RESTORE_DAYS), hotDays);
            return map.regions() == null ? first : first.forRegions();
        }
        String next = requireNonNullElse(location, old.location());
        var kept = new ArchiveSettings(next, requireNonNullElse(restoreDays, old.restoreDays()),
                hotDays == null ? old.hotDays() : hotDays, next.equals(old.location()) ? old.identity() : null,
                old.hasHistory(), old.sinceMicros(), old.former(), next.equals(old.spare()) ? null : old.spare());
        // A move from a directory to a bucket would change the default.
        return map.regions() != null && old.daysOnNodes() == null ? kept.forRegions() : kept;
    }
}
