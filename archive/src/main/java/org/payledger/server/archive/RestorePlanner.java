package org.payledger.server.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.server.api.Times;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.files.FileFailures;

/** Works out how one cluster's archive restores a time. It reads only the objects' heads, of many shards at once. */
public final class RestorePlanner {
    /**
     * @param later for each shard that the archive holds more of, a sentence that says how much
     */
    public record Plan(RestorePoint point, List<String> later) {}

    /** The archive cannot restore that time. */
    public static final class NotRestorable extends IOException {
        /** A time before which the reason does not hold, or -1. */
        private final long earlierMicros;

        NotRestorable(String why, long earlierMicros) {
            super(why);
            this.earlierMicros = earlierMicros;
        }
    }

    /**
     * The latest time that can be restored.
     *
     * @param missing why the ledger's history may go on after it, beyond the last uploads of a cluster that stopped. It is part of
     *        a sentence
     */
    public record Latest(Plan plan, Optional<String> missing) {}

    /** A chunk on the way to a time is missing or damaged. */
    private static final class Hole extends IOException {
        private final BadObject chunk;
        private final long reachedMicros;

        Hole(BadObject chunk, long reachedMicros) {
            super(beyond(chunk, reachedMicros), chunk);
            this.chunk = chunk;
            this.reachedMicros = reachedMicros;
        }
    }

    /** @param beginMicros the time at which the chunk before {@code end} ended */
    private record Way(RestorePoint.Route route, Checkpoint start, long beginMicros, Standing end) {}

    /** @param notedMicros how far its leaders have noted that its log reaches */
    private record Survey(List<Extent> extents, long notedMicros) {}

    /** As much as the loss of every node may cost. */
    static final long LAST_UPLOADS_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final ClusterArchive archive;
    private final ClusterArchive.Origin origin;
    private final Executor executor;
    private final Consumer<String> warn;
    private final List<List<Extent>> extents = new ArrayList<>();
    private final List<Coverage> coverage = new ArrayList<>();
    private final List<Long> needed;
    private long notedMicros = -1;

    /** Surveys the archive. What is added to it later is not seen. */
    public RestorePlanner(ClusterArchive archive, Executor executor, Consumer<String> warn) throws IOException {
        this.archive = archive;
        this.executor = executor;
        this.warn = warn;
        origin = archive.origin();
        for (int known = origin.genesis().shards(); known > extents.size();) {
            for (Survey survey : forShards(extents.size(), known, shard -> surveyOf(archive.shard(shard)))) {
                List<Extent> found = survey.extents;
                notedMicros = Math.max(notedMicros, survey.notedMicros);
                coverage.add(Coverage.of(extents.size(), found));
                extents.add(found);
                found.stream().map(Extent::damage).filter(Objects::nonNull).forEach(warn);
            }
            known = coverage.stream().flatMap(shard -> shard.growth().stream()).mapToInt(Standing.Growth::shards)
                    .reduce(known, Math::max);
        }
        needed = Coverage.neededFrom(coverage, origin.genesis().shards());
    }

    private static Survey surveyOf(ShardArchive shard) throws IOException {
        List<Extent> all = shard.survey();
        long noted = -1;
        for (Extent extent : all)
            noted = Math.max(noted, extent.cappedAmong(all, shard.notedReach(extent.stretch())));
        return new Survey(all, noted);
    }

    static String beyond(BadObject chunk, long reachedMicros) {
        return chunk.getMessage() + (reachedMicros == 0
                ? ""
                : ". The log before it can restore the time " + Times.format(reachedMicros - 1) + ", with --as-of");
    }

    public ClusterArchive.Origin origin() {
        return origin;
    }

    /** How many restores lie behind this cluster's ledger. */
    public int restores() {
        return extents.getFirst().stream().map(Extent::last).filter(Objects::nonNull)
                .mapToInt(last -> last.end().restores())
                .max().orElse(0);
    }

    public List<Span> spans() {
        return Coverage.ofLedger(coverage, origin.genesis().shards());
    }

    /** Unlike {@link #newest}, it stops before a hole in the log. */
    public Latest latest() throws IOException {
        for (Hole hole = null;;) {
            try {
                Plan plan = newestUpTo(hole == null ? Long.MAX_VALUE : hole.reachedMicros - 1);
                return new Latest(plan,
                        hole == null
                                ? missingAfter(plan.point.timeMicros())
                                : Optional.of(FileFailures.describe(hole.chunk)));
            } catch (Hole earlier) {
                hole = earlier;
            } catch (NotRestorable e) {
                throw hole == null ? e : hole.chunk;
            }
        }
    }

    /** The time at which the logs end. It fails if they have a hole on the way there. */
    public Plan newest() throws IOException {
        return newestUpTo(Long.MAX_VALUE);
    }

    private Plan newestUpTo(long limitMicros) throws IOException {
        for (long limit = limitMicros;;) {
            List<Span> spans = Span.intersection(spans(), List.of(new Span(0, limit)));
            if (spans.isEmpty()) throw new NotRestorable(describe(), -1);
            try {
                return at(spans.getLast().untilMicros());
            } catch (NotRestorable e) {
                limit = Math.min(e.earlierMicros, spans.getLast().untilMicros() - 1);
            }
        }
    }

    public Plan at(long timeMicros) throws IOException {
        if (spans().stream().noneMatch(span -> span.holds(timeMicros)))
            throw new NotRestorable(Times.format(timeMicros) + " cannot be restored: " + describe(), -1);
        int shards = 0;
        while (neededFrom(shards) <= timeMicros)
            shards++;
        List<Way> ways = forShards(0, shards, shard -> wayOf(shard, timeMicros));
        requireOneHistory(ways, timeMicros);
        SlotMap slots = Objects.requireNonNullElse(ways.getFirst().end.slots(), origin.genesis());
        int founded = ways.stream().mapToInt(way -> way.end.founded()).reduce(Math.max(shards, slots.shards()),
                Math::max);
        var point = new RestorePoint(timeMicros, origin.rules(), origin.genesis(),
                new SlotMap(slots.version(), founded, slots.ranges()), List.of(),
                new RestorePoint.Replays(archive.cluster(), ways.stream().map(Way::route).toList()), null,
                ways.getFirst().end.days());
        return new Plan(point, IntStream.range(0, extents.size())
                .mapToObj(shard -> laterOf(shard, shard < ways.size() ? ways.get(shard).end.position() : 0))
                .flatMap(Optional::stream).toList());
    }

    private Optional<String> missingAfter(long timeMicros) throws IOException {
        long seenMicros = seenMicros();
        return damageAfter(timeMicros)
                .or(() -> neededAfter(timeMicros).flatMap(shard -> gapAfter(shard, timeMicros).stream()).findFirst())
                .or(() -> earlyEndAt(timeMicros, seenMicros));
    }

    private Optional<String> damageAfter(long timeMicros) {
        Comparator<Stretch> latest = Stretch.BY_RANK.thenComparingLong(Stretch::firstIndex);
        return extents.stream().flatMap(all -> all.stream().max(Comparator.comparing(Extent::stretch, latest)).stream())
                .filter(extent -> extent.untilMicros() <= timeMicros).map(Extent::damage).filter(Objects::nonNull)
                .findFirst();
    }

    private long neededFrom(int shard) {
        return shard < needed.size() ? needed.get(shard) : Long.MAX_VALUE;
    }

    private Stream<Integer> neededAfter(long timeMicros) {
        return IntStream.range(0, extents.size()).boxed()
                .filter(shard -> neededFrom(shard) <= timeMicros + 1);
    }

    private Optional<String> gapAfter(int shard, long timeMicros) {
        List<Extent> all = extents.get(shard);
        if (all.stream().allMatch(extent -> extent.last() == null))
            return Optional.of("the archive has nothing of shard " + shard + "'s log");
        return all.stream()
                .filter(extent -> extent.fromMicros() > timeMicros && extent.seenMicrosAmong(all) > timeMicros)
                .findFirst()
                .map(extent -> "the log of shard " + shard
                        + " goes on after a gap, and has no checkpoint at its start in "
                        + archive.store().describe(archive.shard(shard).folderOf(extent.stretch()))
                        + ". If the cluster used another archive meanwhile, give that to --from");
    }

    /** The latest time of which anything here tells, even a shard that was added after the others' logs end. */
    private long seenMicros() throws IOException {
        List<List<Extent>> shards = new ArrayList<>(extents);
        for (int shard = archive.lastShard(); shard >= extents.size(); shard--)
            shards.add(archive.shard(shard).survey());
        return shards.stream().flatMapToLong(all -> all.stream().mapToLong(each -> each.seenMicrosAmong(all)))
                .reduce(notedMicros, Math::max);
    }

    private Optional<String> earlyEndAt(long timeMicros, long seen) {
        List<Integer> ended = neededAfter(timeMicros)
                .filter(shard -> coverage.get(shard).untilMicros() <= timeMicros).toList();
        if (ended.isEmpty()) return Optional.of("every shard's log goes on, but no later time can be restored");
        return seen - timeMicros <= LAST_UPLOADS_MICROS
                ? Optional.empty()
                : Optional.of("the ledger ran until at least " + Times.format(seen)
                        + ", but the archived log of the shards " + ended + " ends before that");
    }

    /** What can be restored, as part of a sentence. */
    public String describe() {
        String place = archive.store().describe(archive.folder());
        List<Span> spans = spans();
        if (!spans.isEmpty())
            return place + " reaches from "
                    + spans.stream().map(Span::toString).collect(Collectors.joining(", and from "));
        List<Integer> lacking = coverage.stream().filter(shard -> shard.spans().isEmpty()).map(Coverage::shard)
                .toList();
        return place + " holds no time that can be restored"
                + (lacking.isEmpty() ? "" : ", since it lacks a checkpoint or the log of the shards " + lacking);
    }

    private Way wayOf(int shard, long timeMicros) throws IOException {
        List<Extent> all = extents.get(shard);
        Extent extent = all.stream()
                .filter(each -> new Span(each.fromMicros(), each.untilMicrosAmong(all)).holds(timeMicros))
                .max(Comparator.comparingLong(Extent::fromMicros)).orElseThrow();
        ShardArchive source = archive.shard(shard);
        var files = new SharedFiles(archive.store(), source.files());
        Map<String, Long> sizes = files.sizes();
        BadObject failure = null;
        for (Checkpoint.Name name : extent.checkpoints().reversed()) {
            if (name.timeMicros() > timeMicros) continue;
            Checkpoint start;
            try {
                start = source.checkpoint(extent.stretch(), name);
                files.requireListed(start, sizes);
            } catch (BadObject e) {
                if (failure == null) failure = e;
                continue;
            }
            if (failure != null) warn.accept(failure.getMessage() + ", so an earlier checkpoint is used");
            return follow(source, extent.stretch(), name, start, timeMicros);
        }
        throw Objects.requireNonNull(failure);
    }

    private static Way follow(ShardArchive source, Stretch stretch, Checkpoint.Name name, Checkpoint start,
            long timeMicros)
            throws IOException {
        long reached = 0;
        Set<VolumeFiles.Name> volumes = new LinkedHashSet<>(Objects.requireNonNullElse(start.volumes(), List.of()));
        for (long first = name.chunk();;) {
            Chunk.Head head;
            try {
                head = source.head(stretch, first);
            } catch (BadObject e) {
                throw new Hole(e, Math.max(reached, name.timeMicros()));
            }
            if (head.end().lastVolume() != null) volumes.add(head.end().lastVolume());
            if (head.end().timeMicros() > timeMicros) {
                return new Way(new RestorePoint.Route(stretch, name, first, head.end().floor(),
                        volumes.isEmpty() ? null : List.copyOf(volumes)), start, reached, head.end());
            }
            reached = head.end().timeMicros();
            first = head.last() + 1;
        }
    }

    /**
     * A lineage that was given up may have run ahead of the one that took its place, or on beside it. It must not be restored with
     * a shard that has heard from the other. A forcing that a checkpoint already had, and that no lineage here fences, may be from
     * before a restore that left an added shard empty.
     */
    private void requireOneHistory(List<Way> ways, long timeMicros) throws NotRestorable {
        for (int shard = 0; shard < ways.size(); shard++) {
            Way way = ways.get(shard);
            for (Forcing forcing : way.end.forcings()) {
                // A copy that obeys a force request takes the other shards' news without their time, and that of their force requests too.
                boolean isInCheckpoint = way.start.forcings().contains(forcing);
                if ((forcing.isForceRequest() && !isInCheckpoint) || forcing.shard() >= ways.size()
                        || ways.get(forcing.shard()).end.forcings().contains(forcing))
                    continue;
                Optional<Standing> fencer = extents.get(forcing.shard()).stream().map(Extent::last)
                        .filter(Objects::nonNull).map(Chunk.Head::end).filter(end -> end.forcings().contains(forcing))
                        .findFirst();
                // One that runs takes the time too, so it had not heard of this before that shard was first forced.
                if (!isInCheckpoint && fencer.flatMap(end -> end.forcedMicros().stream().min(Long::compare))
                        .filter(first -> timeMicros < first).isPresent())
                    continue;
                boolean mayBeInherited = forcing.shard() >= origin.genesis().shards() && restores() > 0;
                if (fencer.isPresent() || !mayBeInherited || !isInCheckpoint)
                    throw mixed(way, Math.max(shard, forcing.shard()), forcing.shard(), timeMicros);
            }
            // A new shard remembers no other's force request, but the others remember its own.
            var forceRequest = new Forcing(shard, way.route.stretch().lineageId(), true);
            // One that was forced before it was needed gets slots only once shard 0 has heard of that.
            if (way.route.checkpoint().timeMicros() < neededFrom(shard)
                    && way.start.forcings().contains(forceRequest)
                    && !ways.getFirst().end.forcings().contains(forceRequest))
                throw mixed(way, shard, shard, timeMicros);
            for (int other = 0; other < shard; other++) {
                if (isHeardOnlyAfterAForcing(forceRequest, other, ways.get(other)))
                    throw mixed(way, shard, other, timeMicros);
            }
        }
    }

    /** Whether a way lacks some news that a lineage has which took its place. It may then lie in what that one lost. */
    private boolean isHeardOnlyAfterAForcing(Forcing news, int shard, Way way) {
        Stretch own = way.route.stretch();
        return !way.end.forcings().contains(news) && extents.get(shard).stream()
                .filter(extent -> extent.stretch().rank() > own.rank()).map(Extent::last)
                .anyMatch(last -> last != null && last.end().forcings().contains(news));
    }

    /** @param lastShard the later of the two that do not fit. No time before a restore needs it is spoiled */
    private NotRestorable mixed(Way way, int lastShard, int forcedShard, long timeMicros) {
        long neededMicros = neededFrom(lastShard);
        return new NotRestorable(
                Times.format(timeMicros) + " cannot be restored, since it lies between a forced quorum of shard "
                        + forcedShard + " and its next checkpoint",
                Math.max(neededMicros, Math.max(way.beginMicros, way.route.checkpoint().timeMicros())) - 1);
    }

    private Optional<String> laterOf(int shard, long position) {
        return extents.get(shard).stream().filter(extent -> extent.last() != null)
                .max(Comparator.comparing(Extent::stretch, Stretch.BY_RANK).thenComparingLong(Extent::untilMicros))
                .map(Extent::last).map(Chunk.Head::end).filter(end -> end.position() > position)
                .map(end -> "Shard " + shard + " has at least " + (end.position() - position)
                        + " later records in the archive, up to " + Times.format(end.timeMicros()) + ".");
    }

    private <T> List<T> forShards(int from, int to, AllAtOnce.Task<T> task) throws IOException {
        return AllAtOnce.run(IntStream.range(from, to).boxed().toList(), executor, task);
    }
}
