package org.payledger.server.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter.History;
import org.payledger.storage.files.FileFailures;

/**
 * Stops whoever else serves some shards, with a {@linkplain ArchiveFences record} in their archives. A forced quorum fences one shard, and a
 * takeover fences all the shards of several clusters.
 *
 * <p>
 * The caller {@linkplain #watch watches}, {@linkplain #raise raises it}, waits {@linkplain #periodFor until} every node must have
 * read the fence, and watches again. A side that was serving has then uploaded, noted its election, or disputed the fence as it stopped. If there is an objection, or it gives up for another reason, it {@linkplain #withdraw withdraws}.
 *
 * <p>
 * Each step tries every archive before it fails, so one that is out of reach never keeps another from being fenced or released, and
 * never hides an objection. The steps block, and any thread may run the next one. Only a withdrawal may overlap another step.
 */
public final class Fence {
    /** A sign that another history is alive. If there are several, the one that is declared first is reported. */
    public enum Sign {
        /** A fenced shard's log has grown since the first watch. */
        UPLOAD,
        /** Another forced quorum has fenced the shard since the first watch. */
        FORCED_QUORUM,
        /** A restore has fenced the cluster, and this fence does not supersede it. */
        TAKEOVER,
        /** A replica was serving when it read this fence's fence. */
        DISPUTE,
        /** A fenced shard has begun an election since the first watch. */
        ELECTION
    }

    /** @param fences those that the archive held when it showed the sign */
    public record Objection(Sign sign, ClusterArchive archive, ArchiveFences fences) {}

    /** What a fence's object holds in one archive. */
    @FunctionalInterface
    interface Contents {
        byte[] in(ClusterArchive archive) throws IOException;
    }

    private interface Step {
        void in(ClusterArchive archive) throws IOException;
    }

    private record Reading(ArchiveFences fences, Set<String> elections, Map<Integer, List<Extent>> logs) {}

    private final List<ClusterArchive> archives;
    /** Null if it fences every shard. */
    private final @Nullable Integer onlyShard;
    private final Set<String> superseded;
    /** The first whole reading of each archive, with which later ones are compared. */
    private final Map<ClusterArchive, Reading> baselines = new HashMap<>();
    /** The archives to which its own fence was written. */
    private final Set<ClusterArchive> fenced = new HashSet<>();
    private @Nullable String own;

    private Fence(List<ClusterArchive> archives, @Nullable Integer onlyShard, Set<String> superseded) {
        this.archives = archives;
        this.onlyShard = onlyShard;
        this.superseded = superseded;
    }

    /** Within this time, a leader that reaches its archive uploads, and a node reads a fence and disputes it. */
    public static Duration periodFor(Duration chunkEvery) {
        return chunkEvery.multipliedBy(3).dividedBy(2);
    }

    /** For a forced quorum. It supersedes those that its first watch finds, and gives way to every takeover. */
    public static Fence aroundShard(ClusterArchive archive, int shard) {
        return new Fence(List.of(archive), shard, Set.of());
    }

    /**
     * For a takeover, which supersedes every forced quorum.
     *
     * @param superseded the clusters that are known to have taken over before
     */
    static Fence aroundClusters(List<ClusterArchive> archives, Collection<String> superseded) {
        return new Fence(List.copyOf(archives), null, Set.copyOf(superseded));
    }

    /**
     * Reads the fences, the notes of elections and the ends of the logs.
     *
     * @throws IOException if an archive cannot be read or lacks this fence's fence, and what could be read shows no objection
     */
    public Optional<Objection> watch() throws IOException {
        List<Objection> found = new ArrayList<>();
        try {
            inEachArchive(archive -> watch(archive, found));
        } catch (IOException e) {
            if (found.isEmpty()) throw e;
        }
        return found.stream().min(Comparator.comparing(Objection::sign));
    }

    /** A lineage with an id above all that the first watch found in the fences and the logs, so that its fence is the latest. */
    public History outranking(History proposed) {
        if (baselines.size() < archives.size()) throw new IllegalStateException("an archive has not been watched");
        List<Long> ids = baselines.values().stream()
                .flatMap(reading -> reading.logs.entrySet().stream()
                        .flatMap(log -> Stream.concat(reading.fences.of(log.getKey()).stream().map(History::id),
                                log.getValue().stream().map(extent -> extent.stretch().lineageId()))))
                .toList();
        History history = proposed;
        for (long id : ids)
            history = history.after(id);
        return history;
    }

    /** Writes a fence that is all in its name. After a failure it stands wherever it was written, and may yet appear elsewhere. */
    public void raise(String name) throws IOException {
        own = name;
        inEachArchive(archive -> {
            ArchiveFences.make(archive, name);
            fenced.add(archive);
        });
    }

    /** The same for a fence that has more to say. */
    void raise(String name, Contents contents) throws IOException {
        own = name;
        inEachArchive(archive -> {
            archive.store().create(ArchiveFences.objectOf(archive, name), contents.in(archive));
            fenced.add(archive);
        });
    }

    /** Takes back a fence that never served, even if its write has yet to arrive. It may be repeated. */
    public void withdraw(String name) throws IOException {
        inEachArchive(archive -> ArchiveFences.withdraw(archive, name));
    }

    private void watch(ClusterArchive archive, List<Objection> found) throws IOException {
        Reading before = baselines.get(archive);
        ArchiveFences fences = ArchiveFences.in(archive);
        if (fences.successors().stream()
                .anyMatch(cluster -> !superseded.contains(cluster) && !ArchiveFences.ofTakeOver(cluster).equals(own)))
            found.add(new Objection(Sign.TAKEOVER, archive, fences));
        if (before != null && onlyShard != null && hasRivalForceRequest(onlyShard, before.fences, fences))
            found.add(new Objection(Sign.FORCED_QUORUM, archive, fences));
        if (own != null && fences.isDisputed(own)) found.add(new Objection(Sign.DISPUTE, archive, fences));
        var notes = new ElectionNotes(archive);
        Set<String> elections = onlyShard == null ? notes.all() : notes.of(onlyShard);
        if (before != null && !before.elections.containsAll(elections))
            found.add(new Objection(Sign.ELECTION, archive, fences));

        Map<Integer, List<Extent>> logs = new HashMap<>();
        for (int shard : shardsIn(archive)) {
            List<Extent> log = archive.shard(shard).survey();
            logs.put(shard, log);
            if (before != null && Extent.haveGrown(before.logs.getOrDefault(shard, List.of()), log))
                found.add(new Objection(Sign.UPLOAD, archive, fences));
        }
        if (own != null && fenced.contains(archive) && !fences.names().contains(own))
            throw new IOException(archive.store().describe(ArchiveFences.objectOf(archive, own)) + " is missing");
        baselines.putIfAbsent(archive, new Reading(fences, elections, logs));
    }

    private boolean hasRivalForceRequest(int shard, ArchiveFences before, ArchiveFences now) {
        return now.of(shard).stream()
                .anyMatch(each -> !before.of(shard).contains(each) && !ArchiveFences.nameOf(shard, each).equals(own));
    }

    private List<Integer> shardsIn(ClusterArchive archive) throws IOException {
        return onlyShard == null ? IntStream.rangeClosed(0, archive.lastShard()).boxed().toList() : List.of(onlyShard);
    }

    private void inEachArchive(Step step) throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (ClusterArchive archive : archives) {
            try {
                archive.requireMounted();
                step.in(archive);
            } catch (IOException e) {
                failures.add(e);
            }
        }
        if (failures.size() == 1) throw failures.getFirst();
        if (!failures.isEmpty())
            throw new IOException(failures.stream().map(FileFailures::describe).collect(Collectors.joining("; ")));
    }
}
