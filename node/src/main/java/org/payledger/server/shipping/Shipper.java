package org.payledger.server.shipping;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.Chunk;
import org.payledger.server.archive.Coverage;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.archive.Standing;
import org.payledger.server.archive.Stretch;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Batch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ships one shard's log for as long as this node leads it. It trusts nothing but the archive: it looks up where the log ends
 * there, and a chunk is written only if its name is free. So a deposed leader that still ships does no harm.
 */
final class Shipper {
    /** Where the next chunk goes. Its standing is that at the end of the last. */
    private record Tail(Stretch stretch, long last, long lastHash, Standing standing) {}

    private record Survey(long identity, List<Extent> extents, List<String> revoked, ArchiveFences fences) {}

    /** @param head null if the archive is no longer the one that was surveyed */
    private record Written(Chunk.@Nullable Head head, Checkpoint.@Nullable Name emptyCheckpoint) {}

    private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
    private static final int MAX_MARKS = 1024;
    /** How long it may go without learning of a rival lineage. */
    private static final long SURVEY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** How long it waits for a replica that may have log which the archive lacks. All later payments wait with it. */
    private static final long GAP_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    final ShardHost host;
    private final Peers peers;
    private final LogCheck check;
    private final Arbitration arbitration;
    private final Loop loop;
    private final Maps maps;
    private final Destination destination;
    private final ShardArchive archive;
    private final Duration chunkEvery;
    private final Checkpointing checkpointing;
    private final Runnable changed;
    private final Ranking ranking = new Ranking();
    private final List<Mark> marks = new ArrayList<>();
    private final Set<String> revoked = new HashSet<>();
    /** Null until the archive has been looked at, and when it must be again. */
    private @Nullable Long identity;
    private List<Extent> extents = List.of();
    private @Nullable Tail tail;
    private boolean busy;
    private long surveyedNanos;
    private long dueNanos;
    private long freshNanos;
    /** How far a restore reached then. */
    private long freshMicros;
    private @Nullable Long lackingSince;
    private long lackedAfter = -1;
    /** Of the last entry that it has uploaded itself. */
    private long uploadedHash;
    private @Nullable String failure;
    private @Nullable Coverage coverage;

    /** @param changed is run when there is something new to report */
    Shipper(ShardHost host, Loop loop, Maps maps, Destination destination, Duration chunkEvery,
            Checkpointing checkpointing, Peers peers, LogCheck check, Arbitration arbitration, Runnable changed) {
        this.arbitration = arbitration;
        this.check = check;
        this.peers = peers;
        this.changed = changed;
        this.host = host;
        this.loop = loop;
        this.maps = maps;
        this.destination = destination;
        this.chunkEvery = chunkEvery;
        this.checkpointing = checkpointing;
        archive = destination.archive.shard(host.number());
        freshNanos = loop.nanoTime();
        dueNanos = freshNanos;
    }

    /** Marks where the log ends now, and ships if that is due. */
    void round(int chunkBytes) {
        host.locally((shard, store) -> Mark.of(host, shard, store, maps.current())).thenAcceptAsync(mark -> {
            add(mark);
            if (!busy && loop.nanoTime() - dueNanos >= 0) ship(chunkBytes);
        }, loop);
    }

    /** Null until the archive has been looked at. */
    @Nullable
    Coverage coverage() {
        return coverage;
    }

    /** For how long the shard has done what the archive could not restore, as far as this leader has seen. */
    long lagNanos() {
        return loop.nanoTime() - freshNanos;
    }

    /** Whether the archive may be waiting for entries up to an index, and is further behind than uploads explain. Its own lag would not tell a new leader. */
    boolean mayAwait(long index, long usualLagNanos) {
        Tail known = tail;
        return known == null || (known.last < index
                && marks.getLast().standing().timeMicros() - known.standing.timeMicros() > usualLagNanos / 1000);
    }

    /** Why it lags, if it does. */
    String reason() {
        if (failure != null) return failure;
        if (ranking.isOutranked())
            return "another copy of the shard, from before or after a forced quorum, writes there";
        if (!marks.isEmpty() && isStuckAt(marks.getLast()))
            return "a restore stops before a write that has not been confirmed";
        Tail known = tail;
        if (known != null && known.last > marks.getLast().log().index())
            return "it holds more of the log than the leader has";
        return known == null || hasCheckpoint(known) ? "it is slow" : "a first checkpoint is being uploaded";
    }

    @Nullable
    String problem() {
        return checkpointing.problem() != null ? checkpointing.problem() : check.problem();
    }

    private void add(Mark mark) {
        if (!marks.isEmpty() && !marks.getLast().log().sharesLineageWith(mark.log())) {
            marks.clear();
            forget();
        }
        if (!marks.isEmpty() && marks.getLast().log().index() == mark.log().index()) marks.removeLast();
        // During a long outage the earliest stay, as they are the ones that the next chunks can end at.
        if (marks.size() == MAX_MARKS) marks.removeLast();
        marks.add(mark);
    }

    private void forget() {
        identity = null;
        tail = null;
    }

    private void ship(int chunkBytes) {
        busy = true;
        Mark latest = marks.getLast();
        lookUp(latest).thenCompose(from -> read(from, latest, chunkBytes)).whenCompleteAsync((more, failed) -> {
            busy = false;
            String reason = failed == null ? null : Destination.reasonOf(failed);
            if (reason != null && failure == null)
                LOG.warn("Could not ship the log of shard {}: {}", host.number(), reason);
            failure = reason;
            changed.run();
            Tail end = tail;
            if (end != null && end.last > 0) arbitration.compare(host, end.stretch.history(), end.last, end.lastHash);
            if (failed != null || !host.leads()) return;
            if (more) ship(chunkBytes);
            else if (end != null) {
                tellReplicas(end, latest);
                extentOf(end).ifPresent(extent -> check.runIfDue(extent, extents, latest.log(), chunkBytes));
            }
        }, loop);
    }

    private CompletableFuture<Tail> lookUp(Mark latest) {
        boolean isKnown = identity != null && !ranking.isOutranked() && loop.nanoTime() - surveyedNanos < SURVEY_NANOS;
        if (isKnown && tail != null) return CompletableFuture.completedFuture(tail);
        boolean keepsSpares = maps.clusterVersion() >= Chunk.FULL_VERSION;
        return destination
                .write(found -> new Survey(found, keepsSpares ? archive.surveyToAppend(latest.log()) : archive.survey(),
                        host.number() == 0 ? destination.archive.revoked() : List.of(),
                        ArchiveFences.in(destination.archive)))
                .thenApply(survey -> {
                    if (!survey.fences.admit(host.number(), latest.log().history()))
                        throw new Unavailable("another history has fenced the shard", false);
                    survey.extents.stream().map(Extent::damage).filter(Objects::nonNull)
                            .forEach(damage -> LOG.error("The archive's log ends early, since {}", damage));
                    identity = survey.identity;
                    revoked.clear();
                    revoked.addAll(survey.revoked);
                    show(survey.extents);
                    surveyedNanos = loop.nanoTime();
                    int rank = ranking.rankOf(latest.log(), survey.extents,
                            survey.fences.of(host.number()).contains(latest.log().history()), surveyedNanos);
                    Tail kept = tail;
                    tail = kept != null && kept.stretch.isInLineageOf(latest.log()) && kept.stretch.rank() == rank
                            ? kept
                            : tailAmongExtents(latest, rank);
                    return tail;
                });
    }

    private Tail tailAmongExtents(Mark latest, int rank) {
        Extent longest = extents.stream()
                .filter(extent -> extent.stretch().isInLineageOf(latest.log()) && extent.stretch().rank() == rank
                        && extent.last() != null)
                .max(Comparator.comparingLong(Extent::untilMicros)).orElse(null);
        Chunk.Head last = longest == null ? null : longest.last();
        if (longest != null && last != null && longest.damage() == null)
            return new Tail(longest.stretch(), last.last(), last.lastHash(), last.end());
        // A leader may have died between the empty checkpoint and the first chunk.
        boolean hasLog = extents.stream().anyMatch(extent -> extent.last() != null || extent.damage() != null
                || extent.stretch().firstIndex() > 1);
        if (hasLog || !latest.log().sharesLineageWith(LogMark.START)) return tailAt(latest, rank);
        SlotMap genesis = maps.current().genesis();
        return new Tail(Stretch.after(LogMark.START, rank), 0, 0, new Standing(0, 0, 0,
                List.of(new Standing.Growth(genesis.shards(), 0)), 0, List.of(), List.of(), 0,
                host.number() == 0 ? genesis : null, null));
    }

    private static Tail tailAt(Mark mark, int rank) {
        return new Tail(Stretch.after(mark.log(), rank), mark.log().index(), mark.log().hash(), mark.standing());
    }

    /** Completes with whether there is more to ship at once. */
    private CompletableFuture<Boolean> read(Tail from, Mark latest, int chunkBytes) {
        return host.replica().appliedLog().read(from.last, from.lastHash, latest.log(), chunkBytes)
                .thenComposeAsync(own -> own.isPresent() || !hasCaughtUpOnce(from)
                        ? CompletableFuture.completedFuture(own)
                        : borrow(from, latest, chunkBytes), loop)
                .thenCompose(found -> {
                    if (found.isEmpty() && from.equals(tail) && hasCaughtUpOnce(from) && lackedAfter != from.last) {
                        // A deposed leader may have shipped those entries since the survey.
                        lackedAfter = from.last;
                        forget();
                        return CompletableFuture.completedFuture(true);
                    }
                    lackingSince = null;
                    if (!from.equals(tail)) return CompletableFuture.completedFuture(false);
                    if (found.isEmpty()) {
                        if (from.last >= from.stretch.firstIndex())
                            LOG.warn("Shard {} no longer has the log after the archive's, which gets a gap",
                                    host.number());
                        tail = tailAt(latest, from.stretch.rank());
                    }
                    List<LogEntry> entries = found.orElse(List.of());
                    // A shard that has no slots yet may never have had an entry of its own, and then needs no archive.
                    boolean isUnused = from.last == 0 && entries.stream().noneMatch(LogEntry::isData);
                    // The first chunk needs such an entry for its time, so it may have to be larger.
                    if (isUnused && !entries.isEmpty() && entries.size() < latest.log().index())
                        return read(from, latest, 2 * chunkBytes);
                    if (!entries.isEmpty() && !isUnused)
                        return mayFollow(from).thenCompose(_ -> upload(from, entries, latest));
                    if (latest.standing().timeMicros() == 0 || from.last == latest.log().index())
                        caughtUpWith(latest);
                    return CompletableFuture.completedFuture(false);
                });
    }

    private CompletableFuture<?> mayFollow(Tail end) {
        return end.last > 0 && end.last < end.stretch.firstIndex()
                ? arbitration.compareBeforeGap(host, end.stretch.history(), archive, uploadedHash)
                : Chore.DONE;
    }

    /** Log from before the archive was set was not kept for it. */
    private boolean hasCaughtUpOnce(Tail end) {
        return end.last >= end.stretch.firstIndex()
                && end.standing.timeMicros() >= Objects.requireNonNullElse(destination.settings.sinceMicros(), 0L);
    }

    /** A replica that was copied has no log before its checkpoint, but the others have kept theirs. */
    private CompletableFuture<Optional<List<LogEntry>>> borrow(Tail from, Mark latest, int chunkBytes) {
        long since = Objects.requireNonNullElse(lackingSince, loop.nanoTime());
        lackingSince = since;
        return peers.read(host, from.last, from.lastHash, latest.log(), chunkBytes)
                .exceptionallyCompose(unsure -> loop.nanoTime() - since < GAP_PATIENCE_NANOS
                        ? CompletableFuture.failedFuture(unsure)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<Boolean> upload(Tail from, List<LogEntry> read, Mark latest) {
        long reach = from.last + read.size();
        Mark end = marks.reversed().stream()
                .filter(mark -> mark.log().index() > from.last && mark.log().index() <= reach)
                .findFirst().orElse(null);
        List<LogEntry> entries = end == null ? read : read.subList(0, (int) (end.log().index() - from.last));
        Mark next = end != null
                ? end
                : marks.stream().filter(mark -> mark.log().index() > reach).findFirst().orElse(latest);
        Standing standing = next.standing().following(from.standing,
                end != null ? end.standing().timeMicros() : earliestEnd(entries));
        Long surveyed = identity;
        Set<String> known = Set.copyOf(revoked);
        boolean isFull = maps.clusterVersion() >= Chunk.FULL_VERSION;
        return termStartOf(from, entries).thenComposeAsync(termStart -> destination.write(found -> {
            if (surveyed == null || found != surveyed) return new Written(null, null);
            for (String hash : latest.revoked().get()) {
                if (!known.contains(hash)) destination.archive.revoke(hash);
            }
            Checkpoint.Name empty = from.last == 0
                    ? archive.addEmptyCheckpoint(from.stretch, start(read, latest))
                    : null;
            return new Written(isFull
                    ? archive.append(from.stretch, from.last + 1, entries, standing, termStart.orElse(null))
                    : archive.append(from.stretch, from.last + 1, entries, standing), empty);
        }), loop).thenApplyAsync(written -> {
            Chunk.Head head = written.head;
            if (head == null || !from.equals(tail)) {
                forget();
                return false;
            }
            revoked.addAll(latest.revoked().get());
            uploadedHash = entries.getLast().hash();
            boolean reachedMark = end != null && head.last() == end.log().index()
                    && head.lastHash() == end.log().hash();
            advance(from.stretch, head, written.emptyCheckpoint, reachedMark ? end : null);
            return head.last() < latest.log().index();
        }, loop);
    }

    private CompletableFuture<Optional<Chunk.TermStart>> termStartOf(Tail from, List<LogEntry> entries) {
        return host.replica().appliedLog().termStartOf(from.stretch.history(), from.last + entries.size())
                .thenApply(start -> start.filter(mark -> mark.term() == entries.getLast().term())
                        .map(Chunk.TermStart::of));
    }

    private void advance(Stretch stretch, Chunk.Head head, Checkpoint.@Nullable Name added, @Nullable Mark reached) {
        var next = new Tail(stretch, head.last(), head.lastHash(),
                reached == null ? head.end() : head.end().withSlots(reached.standing().slots()));
        tail = next;
        List<Checkpoint.Name> checkpoints = added != null ? List.of(added) : checkpointsOf(next);
        show(Stream.concat(extents.stream().filter(extent -> !extent.stretch().equals(stretch)),
                Stream.of(new Extent(stretch, checkpoints, head, null))).toList());
        if (reached != null && !checkpoints.isEmpty() && !ranking.isOutranked()) caughtUpWith(reached);
        marks.subList(0, marks.size() - 1).removeIf(mark -> mark.log().index() <= head.last());
    }

    /** Log that lies behind an unconfirmed write takes a restore no further. */
    private void caughtUpWith(Mark mark) {
        if (isStuckAt(mark)) return;
        freshNanos = mark.takenNanos();
        freshMicros = mark.standing().timeMicros();
    }

    private boolean isStuckAt(Mark mark) {
        return mark.isHeldBack() && mark.standing().timeMicros() == freshMicros;
    }

    private void tellReplicas(Tail end, Mark latest) {
        boolean hasChunk = end.last >= end.stretch.firstIndex();
        // Rounds come a second apart, so this falls between two of them.
        if (hasChunk && hasCheckpoint(end)) dueNanos = latest.takenNanos() + chunkEvery.toNanos() * 7 / 8;
        checkpointing
                .tell(end.stretch, end.last, hasChunk ? checkpointsOf(end) : null, check.spoiled(),
                        latest.standing().timeMicros())
                .thenAccept(uploaded -> {
                    if (!uploaded) return;
                    identity = null;
                    dueNanos = loop.nanoTime();
                });
    }

    private void show(List<Extent> all) {
        extents = all;
        coverage = Coverage.of(host.number(), all);
    }

    private boolean hasCheckpoint(Tail end) {
        return !checkpointsOf(end).isEmpty();
    }

    private List<Checkpoint.Name> checkpointsOf(Tail end) {
        return extentOf(end).map(Extent::checkpoints).orElse(List.of());
    }

    private Optional<Extent> extentOf(Tail end) {
        return extents.stream().filter(extent -> extent.stretch().equals(end.stretch)).findAny();
    }

    /** Each entry has the time that its leader's state had reached, which is not later than its own. */
    static long earliestEnd(List<LogEntry> entries) {
        return batches(entries.reversed()).mapToLong(Batch::digestTime).findFirst().orElse(0);
    }

    /** When the empty state ends. A shard that was added has been empty for as long as the ledger has existed. */
    private long start(List<LogEntry> entries, Mark latest) {
        return host.number() >= maps.current().genesis().shards()
                ? 0
                : Math.clamp(batches(entries).findFirst().orElseThrow().clockMicros(), 0,
                        latest.standing().timeMicros());
    }

    private static Stream<Batch> batches(List<LogEntry> entries) {
        return entries.stream().filter(LogEntry::isData).map(entry -> Batch.decode(ByteBuffer.wrap(entry.data())));
    }
}
