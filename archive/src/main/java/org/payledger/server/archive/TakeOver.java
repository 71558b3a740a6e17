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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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

    /**
     * An archive that a cluster has left, and which nodes that missed the move still read. It may have been left for being lost or
     * for hanging, so only an objection from there holds the takeover up.
     *
     * @param later the archive whose notes led to it
     */
    private record Former(Place place, Place later, Fence fence) {}

    private interface Step {
        void run() throws IOException;
    }

    private static final Sealed<Successor> FORMAT = new Sealed<>(0x504c4154, Successor.class);

    private final Function<Location, ObjectStore> opener;
    private final Executor briefly;
    private final Map<Location, ObjectStore> stores = new ConcurrentHashMap<>();
    private final List<Place> places = new ArrayList<>();
    private final List<String> unreached = new ArrayList<>();
    /** A step that was given up for being slow may still add to them. */
    private final Set<String> unfencedFormers = new CopyOnWriteArraySet<>();
    private final List<Former> formers = new CopyOnWriteArrayList<>();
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
     * Finds where a takeover has to fence, and writes nothing. What cannot be read is {@link #unreached}, and an archive that
     * is there is fenced whatever else of it is damaged.
     *
     * @param sources archives of the cluster that is restored, and of any other that may be the ledger
     * @param briefly runs work that may never end, and waits a while for it
     */
    public static TakeOver from(List<Place> sources, Function<Location, ObjectStore> opener, Executor briefly) {
        var takeOver = new TakeOver(opener, briefly);
        List<Place> found = new ArrayList<>(sources);
        for (int next = 0; next < found.size(); next++) {
            Place place = found.get(next);
            takeOver.survey(place).stream().filter(lead -> !found.contains(lead)).forEach(found::add);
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
        return unreached.stream().distinct().toList();
    }

    /** The same for the former archives, once the fence has been raised. */
    public List<String> unfencedFormers() {
        return List.copyOf(unfencedFormers);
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
        places.forEach(place -> findFormers(place, place));
        watchFormers();
        pause.waitOutUploads();
        watch(fence, missed);
        watchFormers();
        String name = ArchiveFences.ofTakeOver(cluster);
        raised = name;
        try {
            List<IOException> faults = new ArrayList<>();
            try {
                fence.raise(name, to -> contentsOf(to, to, archive, source, faults::add));
            } catch (IOException e) {
                faults.add(e);
            }
            for (IOException fault : faults)
                missed.accept(fault);
            for (Former former : formers) {
                tryIn(former.place, () -> former.fence.raise(name,
                        to -> contentsOf(to, archiveAt(former.later), archive, source, _ -> {})));
            }
            pause.waitOutUploads();
            watch(fence, missed);
            watchFormers();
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
            formers.forEach(former -> tryIn(former.place, () -> former.fence.withdraw(name)));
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
        if (objection.isPresent()) throw declinedFor(objection.get());
    }

    private void watchFormers() throws Declined {
        List<Fence.Objection> found = new CopyOnWriteArrayList<>();
        formers.forEach(former -> tryIn(former.place, () -> former.fence.watch().ifPresent(found::add)));
        if (!found.isEmpty()) throw declinedFor(found.getFirst());
    }

    private static Declined declinedFor(Fence.Objection objection) {
        ClusterArchive archive = objection.archive();
        return new Declined(switch (objection.sign()) {
            case UPLOAD -> "the cluster " + archive.cluster() + " still uploads to "
                    + archive.store().describe(archive.folder())
                    + ", so it may be serving. Stop all its nodes, and give the command again";
            case DISPUTE -> "the cluster " + archive.cluster() + " was serving when it read the fence in "
                    + archive.store().describe(archive.folder())
                    + ". Let it upload its last payments, stop all its nodes, and give the command again";
            case ELECTION -> "the cluster " + archive.cluster() + " has begun to serve again, and may have taken"
                    + " payments that " + archive.store().describe(archive.folder())
                    + " lacks. Let it upload them, stop all its nodes, and give the command again";
            case TAKEOVER, FORCED_QUORUM -> "another restore is taking the ledger over. Let only one of them run";
        });
    }

    /**
     * It does not fail, since any fence stops the old nodes. With no time in it, they can only list too much.
     *
     * @param measured the archive that shows how much of the cluster's history there is
     */
    private byte[] contentsOf(ClusterArchive fenced, ClusterArchive measured, @Nullable Location archive, Source source,
            Consumer<IOException> bad) {
        long reachMicros = 0;
        int number = successors.size();
        try {
            reachMicros = reachIn(measured, source);
            number = latestIn(fenced).map(last -> last.number + 1).orElse(0);
        } catch (IOException e) {
            bad.accept(e);
        }
        return FORMAT.seal(new Successor(archive == null ? null : archive.text(), reachMicros, number));
    }

    private void findFormers(Place place, Place later) {
        List<Location> noted = new CopyOnWriteArrayList<>();
        tryIn(place, () -> noted.addAll(archiveAt(place).movedFrom(place.location,
                bad -> unfencedFormers
                        .add("the note of a former archive cannot be read: " + FileFailures.describe(bad)))));
        for (Location location : noted) {
            var former = new Place(location, place.cluster);
            if (places.contains(former) || formers.stream().anyMatch(each -> each.place.equals(former))) continue;
            Set<String> superseded = new CopyOnWriteArraySet<>(successors);
            if (!tryIn(former, () -> {
                archiveAt(former).requireMounted();
                superseded.addAll(ArchiveFences.in(archiveAt(former)).successors());
            })) continue;
            formers.add(new Former(former, later, Fence.aroundClusters(List.of(archiveAt(former)), superseded)));
            findFormers(former, later);
        }
    }

    /** Says whether a step for the former archives has succeeded in time, and otherwise notes why not. */
    private boolean tryIn(Place place, Step step) {
        var failure = new AtomicReference<>(Optional.of("it does not answer"));
        briefly.execute(() -> {
            try {
                step.run();
                failure.set(Optional.empty());
            } catch (IOException e) {
                failure.set(Optional.of(FileFailures.describe(e)));
            }
        });
        Optional<String> why = failure.get();
        why.ifPresent(reason -> unfencedFormers.add(place.location + ": " + reason));
        return why.isEmpty();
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

    /** Returns the places to which one leads. No fault in it hides the rest. */
    private List<Place> survey(Place place) {
        ClusterArchive archive = archiveAt(place);
        List<Place> leads = new ArrayList<>();
        List<String> fencedBy = new ArrayList<>();
        if (!tryToRead(place, () -> {
            archive.requireMounted();
            fencedBy.addAll(ArchiveFences.in(archive).successors());
            if (archive.lastShard() >= 0) haveRun.add(place.cluster);
        })) return leads;
        places.add(place);
        tryToRead(place, archive::origin);
        tryToRead(place, () -> archive.moveAfter(0).ifPresent(move -> lastMoves.merge(place.cluster, move,
                (one, other) -> one.mapVersion() > other.mapVersion() ? one : other)));
        tryToRead(place,
                () -> archive.movedTo(place.location).forEach(next -> leads.add(new Place(next, place.cluster))));
        for (String cluster : fencedBy) {
            fencers.computeIfAbsent(place.cluster, _ -> new ArrayList<>()).add(cluster);
            if (successors.contains(cluster)) continue;
            successors.add(cluster);
            tryToRead(place, () -> {
                String location = fenceStatusOf(cluster, archive).archive;
                if (location == null) unreached.add("the cluster " + cluster + " took over before, with no archive");
                else
                    leads.add(new Place(new Location(location), cluster));
            });
        }
        return leads.stream().distinct().toList();
    }

    private boolean tryToRead(Place place, Step step) {
        try {
            step.run();
            return true;
        } catch (IOException e) {
            unreached.add("the archive of the cluster " + place.cluster + " in " + place.location + " cannot be read: "
                    + FileFailures.describe(e));
            return false;
        }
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
