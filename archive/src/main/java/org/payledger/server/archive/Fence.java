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
 * Stops whoever else serves some shards, with a {@linkplain Claims claim} in their archives. A forced quorum fences one shard, and a
 * takeover fences all the shards of several clusters.
 *
 * <p>
 * The caller {@linkplain #watch watches}, {@linkplain #claim claims}, waits {@linkplain #periodFor until} every node must have
 * read the claim, and watches again. A side that was serving has then uploaded, or has disputed the claim as it stopped. If there is an objection, or it gives up for another reason, it {@linkplain #withdraw withdraws}.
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
        /** Another forced quorum has claimed the shard since the first watch. */
        FORCED_QUORUM,
        /** A restore has claimed the cluster, and this fence does not supersede it. */
        TAKEOVER,
        /** A replica was serving when it read this fence's claim. */
        DISPUTE
    }

    /** @param claims those that the archive held when it showed the sign */
    public record Objection(Sign sign, ClusterArchive archive, Claims claims) {}

    /** What a claim's object holds in one archive. */
    @FunctionalInterface
    interface Contents {
        byte[] in(ClusterArchive archive) throws IOException;
    }

    private interface Step {
        void in(ClusterArchive archive) throws IOException;
    }

    private record Reading(Claims claims, Map<Integer, List<Extent>> logs) {}

    private final List<ClusterArchive> archives;
    /** Null if it fences every shard. */
    private final @Nullable Integer onlyShard;
    private final Set<String> superseded;
    /** The first whole reading of each archive, with which later ones are compared. */
    private final Map<ClusterArchive, Reading> baselines = new HashMap<>();
    /** The archives to which its own claim was written. */
    private final Set<ClusterArchive> claimed = new HashSet<>();
    private @Nullable String own;

    private Fence(List<ClusterArchive> archives, @Nullable Integer onlyShard, Set<String> superseded) {
        this.archives = archives;
        this.onlyShard = onlyShard;
        this.superseded = superseded;
    }

    /** Within this time, a leader that reaches its archive uploads, and a node reads a claim and disputes it. */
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
     * Reads the claims and the ends of the logs.
     *
     * @throws IOException if an archive cannot be read or lacks this fence's claim, and what could be read shows no objection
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

    /** A lineage with an id above all that the first watch found in the claims and the logs, so that its claim is the latest. */
    public History outranking(History proposed) {
        if (baselines.size() < archives.size()) throw new IllegalStateException("an archive has not been watched");
        List<Long> ids = baselines.values().stream()
                .flatMap(reading -> reading.logs.entrySet().stream()
                        .flatMap(log -> Stream.concat(reading.claims.of(log.getKey()).stream().map(History::id),
                                log.getValue().stream().map(extent -> extent.stretch().lineageId()))))
                .toList();
        History history = proposed;
        for (long id : ids)
            history = history.after(id);
        return history;
    }

    /** Writes a claim that is all in its name. After a failure it stands wherever it was written, and may yet appear elsewhere. */
    public void claim(String name) throws IOException {
        own = name;
        inEachArchive(archive -> {
            Claims.make(archive, name);
            claimed.add(archive);
        });
    }

    /** The same for a claim that has more to say. */
    void claim(String name, Contents contents) throws IOException {
        own = name;
        inEachArchive(archive -> {
            archive.store().create(Claims.objectOf(archive, name), contents.in(archive));
            claimed.add(archive);
        });
    }

    /** Takes back a claim that never served, even if its write has yet to arrive. It may be repeated. */
    public void withdraw(String name) throws IOException {
        inEachArchive(archive -> Claims.withdraw(archive, name));
    }

    private void watch(ClusterArchive archive, List<Objection> found) throws IOException {
        Reading before = baselines.get(archive);
        Claims claims = Claims.in(archive);
        if (claims.successors().stream()
                .anyMatch(cluster -> !superseded.contains(cluster) && !Claims.ofTakeOver(cluster).equals(own)))
            found.add(new Objection(Sign.TAKEOVER, archive, claims));
        if (before != null && onlyShard != null && hasRivalOrder(onlyShard, before.claims, claims))
            found.add(new Objection(Sign.FORCED_QUORUM, archive, claims));
        if (own != null && claims.isDisputed(own)) found.add(new Objection(Sign.DISPUTE, archive, claims));

        Map<Integer, List<Extent>> logs = new HashMap<>();
        for (int shard : shardsIn(archive)) {
            List<Extent> log = archive.shard(shard).survey();
            logs.put(shard, log);
            if (before != null && Extent.haveGrown(before.logs.getOrDefault(shard, List.of()), log))
                found.add(new Objection(Sign.UPLOAD, archive, claims));
        }
        if (own != null && claimed.contains(archive) && !claims.names().contains(own))
            throw new IOException(archive.store().describe(Claims.objectOf(archive, own)) + " is missing");
        baselines.putIfAbsent(archive, new Reading(claims, logs));
    }

    private boolean hasRivalOrder(int shard, Claims before, Claims now) {
        return now.of(shard).stream()
                .anyMatch(each -> !before.of(shard).contains(each) && !Claims.nameOf(shard, each).equals(own));
    }

    private List<Integer> shardsIn(ClusterArchive archive) throws IOException {
        return onlyShard == null ? IntStream.rangeClosed(0, archive.lastShard()).boxed().toList() : List.of(onlyShard);
    }

    private void inEachArchive(Step step) throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (ClusterArchive archive : archives) {
            try {
                requireMounted(archive);
                step.in(archive);
            } catch (IOException e) {
                failures.add(e);
            }
        }
        if (failures.size() == 1) throw failures.getFirst();
        if (!failures.isEmpty())
            throw new IOException(failures.stream().map(FileFailures::describe).collect(Collectors.joining("; ")));
    }

    /**
     * A bare mount point would look silent, and would take a claim or its withdrawal, which no node could then read. It may hold
     * claims that were being written as it was unmounted.
     */
    private static void requireMounted(ClusterArchive archive) throws IOException {
        if (archive.store().list(archive.folder()).stream().allMatch(each -> each.name().equals(Claims.FOLDER)))
            throw new IOException(archive.store().describe(archive.folder()) + " is missing");
    }
}
