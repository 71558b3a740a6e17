package org.payledger.tools.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Fence;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.archive.TakeOver.Place;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.shipping.Archiving;
import org.payledger.tools.cli.CommandFailure;

/** Stops every cluster that a restored one takes over from, or refuses the restore. */
final class Predecessors implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final RestoreSource.Found source;
    private final ClusterMap successor;
    private final @Nullable Location archive;
    private final List<String> unreached = new ArrayList<>();
    private final TakeOver takeOver;
    private boolean hasBegunArchive;

    /** @param successor the new cluster, whose archive has an identity and is begun before the fence */
    Predecessors(RestoreSource.Found source, ClusterMap successor) {
        this.source = source;
        this.successor = successor;
        archive = successor.archive() == null ? null : new Location(successor.archive().location());
        takeOver = TakeOver.from(find(), Location::openAsGuest, Predecessors::runBriefly);
        unreached.addAll(takeOver.unreached());
    }

    /**
     * @param wantsLatest whether anything later than the source refuses the restore
     * @param isOldClusterGone the operator's word, which stands in for each archive that cannot be fenced, and for no other
     */
    void raiseFence(boolean wantsLatest, boolean isOldClusterGone, Consumer<String> say) throws IOException {
        RestorePoint point = source.point();
        List<Place> rivals = notReplaced();
        if (wantsLatest) source.requireLatest(laterAmong(rivals));
        else
            laterAmong(rivals.stream().filter(place -> !place.cluster().equals(point.history())).toList())
                    .forEach(later -> say.accept("This gives up a later history: " + later));
        if (!isOldClusterGone && !unreached.isEmpty()) throw unfenced(String.join("; ", unreached));
        unreached.stream().distinct().forEach(why -> say.accept("Part of the old cluster may get no fence: " + why));
        if (takeOver.places().isEmpty()) {
            beginArchive();
            return;
        }
        say.accept("Making sure that the old cluster has stopped...");
        Set<String> missed = new LinkedHashSet<>();
        try {
            takeOver.raiseFence(successor.cluster(), archive, new TakeOver.Source(point.history(), point.timeMicros()),
                    () -> {
                        waitOutUploads();
                        beginArchive();
                    }, failure -> {
                        if (!isOldClusterGone) throw failure;
                        missed.add(CommandFailure.describe(failure));
                    });
        } catch (TakeOver.Declined e) {
            throw new CommandFailure(CommandFailure.describe(e) + ". For a drill, give --copy instead");
        } catch (IOException e) {
            if (isOldClusterGone) throw e;
            throw unfenced(CommandFailure.describe(e));
        }
        missed.forEach(why -> say.accept("An archive of the old cluster could not be fenced or watched: " + why));
        takeOver.unfencedFormers()
                .forEach(why -> say.accept("A former archive of the old cluster could not be fenced or"
                        + " watched, so make sure that no node which missed the move from it ever starts: " + why));
        if (wantsLatest) source.requireLatest(laterAmong(rivals));
    }

    /** Call it only if no cluster has been written. */
    void withdraw(Consumer<String> say) {
        try {
            takeOver.withdraw();
            if (archive == null || !hasBegunArchive) return;
            try (ObjectStore store = archive.openAsGuest()) {
                new ClusterArchive(store, successor.cluster()).abandon(identity());
            }
        } catch (IOException e) {
            say.accept("A fence may be left, which keeps the old cluster from serving: " + CommandFailure.describe(e));
        }
    }

    @Override
    public void close() {
        takeOver.close();
    }

    /** The new nodes must then read their fences before they first serve, and a later restore can tell that they never did. */
    private void beginArchive() {
        if (archive == null || hasBegunArchive) return;
        try (ObjectStore store = archive.openAsGuest()) {
            Optional<Path> old = takeOver.places().stream()
                    .flatMap(place -> Stream.ofNullable(place.location().directory())).findFirst();
            Path directory = archive.directory();
            if (directory != null && old.isPresent()) new DirectoryStore(directory, true).createRootLike(old.get());
            var own = new ClusterArchive(store, successor.cluster());
            own.begin(new ClusterArchive.Origin(identity(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                    successor.rules(), successor.genesis()));
            hasBegunArchive = true;
            own.stamp(identity());
        } catch (IOException e) {
            throw new CommandFailure("the new cluster's archive cannot be begun: " + CommandFailure.describe(e));
        }
    }

    private long identity() {
        return requireNonNull(requireNonNull(successor.archive()).identityAsNumber());
    }

    /**
     * The source's cluster, and each other one of its ledger in the locations at hand, since an earlier release's restores left no
     * fences and its backups name no cluster. A copy and the ledger never stop each other.
     */
    private List<Place> find() {
        RestorePoint point = source.point();
        Set<Place> places = new LinkedHashSet<>();
        if (point.replays() != null) places.add(new Place(source.places().getFirst(), point.history()));
        else if (point.source() instanceof RestorePoint.Source(String cluster, String location, _) && location != null)
            places.add(new Place(new Location(location), cluster));
        else
            unreached.add("the backup names no archive");
        if (ClusterMap.isCopy(point.history())) return List.copyOf(places);

        Set<Location> locations = new LinkedHashSet<>(source.places());
        places.forEach(place -> locations.add(place.location()));
        if (archive != null) locations.add(archive);
        for (Location location : locations) {
            try (ObjectStore store = location.open()) {
                ClusterArchive.in(store).stream().filter(this::mayBeTheLedger)
                        .forEach(other -> places.add(new Place(location, other.cluster())));
            } catch (IOException e) {
                unreached.add(location + " cannot be read: " + CommandFailure.describe(e));
            }
        }
        return List.copyOf(places);
    }

    private boolean mayBeTheLedger(ClusterArchive other) {
        if (other.cluster().equals(source.point().history())) return true;
        try {
            return !ClusterMap.isCopy(other.cluster())
                    && other.origin().rules().ledgerId() == source.point().rules().ledgerId();
        } catch (IOException e) {
            unreached.add(CommandFailure.describe(e));
            return false;
        }
    }

    /** What a cluster did after it had been replaced is not the ledger's history. A takeover that never ran has replaced nobody. */
    private List<Place> notReplaced() {
        return takeOver.places().stream().filter(place -> place.cluster().equals(source.point().history())
                || !takeOver.isReplaced(place.cluster(), source.point().history())).toList();
    }

    private List<String> laterAmong(List<Place> places) {
        RestorePoint point = source.point();
        List<Place> others = new ArrayList<>(places);
        List<String> later = new ArrayList<>();
        var own = new Place(source.places().getFirst(), point.history());
        // Whatever is missing there has been named already.
        if (point.replays() != null && others.remove(own) && source.missing().isEmpty())
            Sequels.ofSource(own, point.timeMicros()).ifPresent(later::add);
        later.addAll(Sequels.among(others, point.timeMicros(), takeOver.heirsOf(point.history())));
        return later;
    }

    private static CommandFailure unfenced(String why) {
        return new CommandFailure(why + ". So nothing would stop the old cluster from paying beside the new one. If its"
                + " nodes can never start again, give --old-cluster-is-gone");
    }

    private static void runBriefly(Runnable work) {
        try {
            Thread.ofPlatform().daemon().start(work).join(PATIENCE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void waitOutUploads() throws IOException {
        try {
            Thread.sleep(Fence.periodFor(Archiving.DEFAULT.chunkEvery()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
