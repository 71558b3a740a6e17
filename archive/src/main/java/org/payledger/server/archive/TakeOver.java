package org.payledger.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.FileFailures;

/**
 * A restore's {@linkplain ArchiveFences fence} around the old cluster. It {@linkplain Fence fences} the source's cluster, in every archive that
 * this has used, and each cluster that took over from it before. It blocks.
 */
public final class TakeOver implements AutoCloseable {
    /** Lets so much time pass that every leader which reaches its archive has uploaded, and has read the fences. */
    @FunctionalInterface
    public interface Pause {
        void waitOutUploads() throws IOException;
    }

    /** Hears that a step failed in some archives. If it returns, the takeover goes on, and fences the others. */
    @FunctionalInterface
    public interface Missed {
        void accept(IOException failure) throws IOException;
    }

    /** Another history is alive. The message names the next step. */
    public static final class Declined extends IOException {
        Declined(String why) {
            super(why);
        }
    }

    /** One cluster's folder in one archive. */
    public record Place(Location location, String cluster) {}

    /** The cluster that is restored, and the time. */
    public record Source(String cluster, long timeMicros) {}

    /**
     * @param archive null if the new cluster has none
     * @param reachMicros the time up to which it has the fenced cluster's history
     * @param number greater than that of each earlier fence in the same archive
     */
    private record Successor(@Nullable String archive, long reachMicros, int number) {}

    private interface Step {
        void on(Fence fence) throws IOException;
    }

    private static final Sealed<Successor> FORMAT = new Sealed<>(0x504c4154, Successor.class);

    private final Function<Location, ObjectStore> opener;
    private final Executor briefly;
    private final Map<Location, ObjectStore> stores = new HashMap<>();
    private final List<Place> places = new ArrayList<>();
    private final List<String> unreached = new ArrayList<>();
    private final List<String> successors = new ArrayList<>();
    private final Map<String, ClusterArchive.Move> lastMoves = new HashMap<>();
    /** For each cluster, those that have fenced it. */
    private final Map<String, List<String>> fencers = new HashMap<>();
    private final Set<String> haveRun = new HashSet<>();
    private @Nullable String raised;

    private TakeOver(Function<Location, ObjectStore> opener, Executor briefly) {
        this.briefly = briefly;
        this.opener = opener;
    }

    /** For a caller that only reads, or whose archives cannot hang. */
    public static TakeOver from(List<Place> sources, Function<Location, ObjectStore> opener) {
        return from(sources, opener, Runnable::run);
    }

    /**
     * Finds where a takeover has to fence, and writes nothing. What cannot be read is {@link #unreached}.
     *
     * @param sources archives of the cluster that is restored, and of any other that may be the ledger
     * @param briefly runs work that may never end, and waits a while for it
     */
    public static TakeOver from(List<Place> sources, Function<Location, ObjectStore> opener, Executor briefly) {
        var takeOver = new TakeOver(opener, briefly);
        List<Place> found = new ArrayList<>(sources);
        for (int next = 0; next < found.size(); next++) {
            Place place = found.get(next);
            try {
                takeOver.archiveAt(place).origin();
                takeOver.leadsOf(place).stream().filter(lead -> !found.contains(lead)).forEach(found::add);
                if (takeOver.archiveAt(place).lastShard() >= 0) takeOver.haveRun.add(place.cluster);
                takeOver.places.add(place);
            } catch (IOException e) {
                takeOver.unreached.add("the archive of the cluster " + place.cluster + " in " + place.location
                        + " cannot be read: " + FileFailures.describe(e));
            }
        }
        takeOver.lastMoves.forEach((cluster, move) -> {
            if (move.successor() == null)
                takeOver.unreached.add("the cluster " + cluster + " turned its archive off, and went on without it");
        });
        return takeOver;
    }

    /** The time after which the latest cluster to take over has nothing of an archive's cluster. */
    public static OptionalLong reachOf(ClusterArchive archive) throws IOException {
        return latestIn(archive).stream().mapToLong(Successor::reachMicros).findAny();
    }

    private static Optional<Successor> latestIn(ClusterArchive archive) throws IOException {
        List<Successor> all = new ArrayList<>();
        for (String cluster : ArchiveFences.in(archive).successors())
            all.add(fenceStatusOf(cluster, archive));
        return all.stream().max(Comparator.comparingInt(Successor::number));
    }

    /** Where it fences. Any other cluster than the source's has taken over before, and may hold later payments. */
    public List<Place> places() {
        return List.copyOf(places);
    }

    /** The clusters that took over from one, at first hand or not, and have run. */
    public Set<String> heirsOf(String cluster) {
        return fencersOf(cluster).filter(haveRun::contains).collect(Collectors.toSet());
    }

    /** Whether a cluster has such an heir. The one that is being restored has run, even if it had no archive to show that. */
    public boolean isReplaced(String cluster, String restored) {
        return fencersOf(cluster).anyMatch(each -> each.equals(restored) || haveRun.contains(each));
    }

    private Stream<String> fencersOf(String cluster) {
        List<String> line = new ArrayList<>(List.of(cluster));
        for (int next = 0; next < line.size(); next++)
            fencers.getOrDefault(line.get(next), List.of()).stream().filter(each -> !line.contains(each))
                    .forEach(line::add);
        return line.stream().skip(1);
    }

    /** For each history that the fence may fail to stop, part of a sentence that says why. */
    public List<String> unreached() {
        return List.copyOf(unreached);
    }

    /** The same as the other {@code raiseFence}, for a takeover that must fence every archive. */
    public void raiseFence(String cluster, @Nullable Location archive, Source source, Pause pause) throws IOException {
        raiseFence(cluster, archive, source, pause, failure -> {
            throw failure;
        });
    }

    /**
     * Fences the old cluster for a new cluster. Once it returns, no node that reaches the archives which were not missed acknowledges
     * anything. It watches first, so that a mistake does not stop a cluster that is alive. If it fails, it has tried to withdraw,
     * and {@link #withdraw} tells whether a fence is left.
     *
     * @param archive the new cluster's, where a later takeover looks for it. Null if it has none
     */
    public void raiseFence(String cluster, @Nullable Location archive, Source source, Pause pause, Missed missed)
            throws IOException {
        Fence fence = fence();
        watch(fence, missed);
        pause.waitOutUploads();
        watch(fence, missed);
        String name = ArchiveFences.ofTakeOver(cluster);
        raised = name;
        try {
            try {
                fence.raise(name, to -> contentsOf(to, archive, reachIn(to, source)));
            } catch (IOException e) {
                missed.accept(e);
            }
            for (Place place : places) {
                tryInFormersOf(place,
                        former -> former.raise(name, to -> contentsOf(to, archive, reachIn(archiveAt(place), source))));
            }
            pause.waitOutUploads();
            watch(fence, missed);
        } catch (IOException e) {
            try {
                withdraw();
            } catch (IOException left) {
                e.addSuppressed(left);
            }
            throw e;
        }
    }

    /** Lets the old cluster serve again. Call it only if the new one can never start. */
    public void withdraw() throws IOException {
        String name = raised;
        if (name == null) return;
        try {
            fence().withdraw(name);
            raised = null;
        } finally {
            places.forEach(place -> tryInFormersOf(place, former -> former.withdraw(name)));
        }
    }

    private Fence fence() {
        return Fence.aroundClusters(places.stream().map(this::archiveAt).toList(), successors);
    }

    private static void watch(Fence fence, Missed missed) throws IOException {
        Optional<Fence.Objection> objection = Optional.empty();
        try {
            objection = fence.watch();
        } catch (IOException e) {
            missed.accept(e);
        }
        if (objection.isEmpty()) return;
        ClusterArchive archive = objection.get().archive();
        throw new Declined(switch (objection.get().sign()) {
            case UPLOAD -> "the cluster " + archive.cluster() + " still uploads to "
                    + archive.store().describe(archive.folder())
                    + ", so it may be serving. Stop all its nodes, and give the command again";
            case DISPUTE -> "the cluster " + archive.cluster() + " was serving when it read the fence in "
                    + archive.store().describe(archive.folder())
                    + ". Let it upload its last payments, stop all its nodes, and give the command again";
            case TAKEOVER, FORCED_QUORUM -> "another restore is taking the ledger over. Let only one of them run";
        });
    }

    private static byte[] contentsOf(ClusterArchive fenced, @Nullable Location archive, long reachMicros)
            throws IOException {
        return FORMAT.seal(new Successor(archive == null ? null : archive.text(), reachMicros,
                latestIn(fenced).map(last -> last.number + 1).orElse(0)));
    }

    /**
     * Nodes that missed a move read only the archive before it, which may have no note of it. That may have been given up for
     * being lost or for hanging, so it must not hold the takeover up.
     */
    private void tryInFormersOf(Place place, Step step) {
        briefly.execute(() -> {
            List<Place> line = new ArrayList<>(List.of(place));
            for (int next = 0; next < line.size(); next++) {
                Location location = line.get(next).location;
                try (ObjectStore store = opener.apply(location)) {
                    var archive = new ClusterArchive(store, place.cluster);
                    archive.origin();
                    try {
                        if (next > 0) step.on(Fence.aroundClusters(List.of(archive), successors));
                    } finally {
                        archive.movedFrom(location).stream().map(former -> new Place(former, place.cluster))
                                .filter(former -> !places.contains(former) && !line.contains(former))
                                .forEach(line::add);
                    }
                } catch (IOException _) {
                    // Nodes that cannot read it either wait for it.
                }
            }
        });
    }

    /** The archives of the clusters that have fenced one. */
    public static List<Place> successorsOf(ClusterArchive archive) throws IOException {
        List<Place> found = new ArrayList<>();
        for (String cluster : ArchiveFences.in(archive).successors()) {
            String location = fenceStatusOf(cluster, archive).archive;
            if (location != null) found.add(new Place(new Location(location), cluster));
        }
        return found;
    }

    private static Successor fenceStatusOf(String successor, ClusterArchive fenced) throws IOException {
        return FORMAT.read(fenced.store(), ArchiveFences.objectOf(fenced, ArchiveFences.ofTakeOver(successor)));
    }

    @Override
    public void close() {
        stores.values().forEach(ObjectStore::close);
    }

    private List<Place> leadsOf(Place place) throws IOException {
        ClusterArchive archive = archiveAt(place);
        List<Place> leads = new ArrayList<>();
        archive.movedTo(place.location).forEach(next -> leads.add(new Place(next, place.cluster)));
        archive.moveAfter(0).ifPresent(move -> lastMoves.merge(place.cluster, move,
                (one, other) -> one.mapVersion() > other.mapVersion() ? one : other));
        for (String cluster : ArchiveFences.in(archive).successors()) {
            fencers.computeIfAbsent(place.cluster, _ -> new ArrayList<>()).add(cluster);
            if (successors.contains(cluster)) continue;
            successors.add(cluster);
            String location = fenceStatusOf(cluster, archive).archive;
            if (location == null) unreached.add("the cluster " + cluster + " took over before, with no archive");
            else
                leads.add(new Place(new Location(location), cluster));
        }
        return leads.stream().distinct().toList();
    }

    /** The source has only so much of an earlier cluster's history as it was given. */
    private long reachIn(ClusterArchive archive, Source source) throws IOException {
        if (archive.cluster().equals(source.cluster)) return source.timeMicros;
        OptionalLong given = ArchiveFences.in(archive).successors().contains(source.cluster)
                ? OptionalLong.of(fenceStatusOf(source.cluster, archive).reachMicros)
                : reachOf(archive);
        return Math.min(source.timeMicros, given.isPresent() ? given.getAsLong() : measure(archive));
    }

    /**
     * The latest time to which any of a cluster's archives can restore it. If none can, the date when the first was begun. One that
     * has gone out of reach must not keep another from being fenced, and without it the old nodes can only list too much.
     */
    private long measure(ClusterArchive fenced) throws IOException {
        long reach = -1;
        long begun = Long.MAX_VALUE;
        for (Place place : places) {
            if (!place.cluster.equals(fenced.cluster())) continue;
            try {
                var planner = new RestorePlanner(archiveAt(place), Runnable::run, _ -> {});
                reach = planner.spans().stream().mapToLong(Span::untilMicros).reduce(reach, Math::max);
                begun = Math.min(begun, planner.origin().begunMicros());
            } catch (IOException e) {
                if (archiveAt(place).equals(fenced)) throw e;
            }
        }
        return reach < 0 ? begun : reach;
    }

    private ClusterArchive archiveAt(Place place) {
        return new ClusterArchive(stores.computeIfAbsent(place.location, opener), place.cluster);
    }
}
