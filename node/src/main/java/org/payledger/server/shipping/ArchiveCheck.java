package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.AppliedLog.Relation;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.runtime.Loop;
import org.payledger.server.api.Times;
import org.payledger.server.archive.Answer;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.LastState;
import org.payledger.server.archive.LastState.Age;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.ShardHost;
import org.payledger.server.shipping.ArchiveTerms.Preference;

/**
 * Compares a replica that is to be forced with the cluster's present archive. Whatever keeps it from being sure is a failure.
 * Any loop may call it.
 *
 * @param seenEnds the furthest that it has read of each log, which damage may since have cut short
 * @param seenBeyond by the hash of a log's end, the checkpoints that it has read beyond that
 * @param misfits for each shard, the hashes of the ends that its last fetch found not to {@linkplain Refit fit}
 */
record ArchiveCheck(Loop loop, Maps maps, Volumes volumes, Silence silence, Map<ShardArchive, LastState> seenEnds,
        Map<Long, List<LogMark>> seenBeyond, Map<Integer, List<Long>> misfits) {
    ArchiveCheck(Loop loop, Maps maps, Volumes volumes, Silence silence) {
        this(loop, maps, volumes, silence, new ConcurrentHashMap<>(), new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>());
    }

    /** What a replica has to do about a state in the archive. */
    enum Need {
        NOTHING, FETCH, OPERATORS_CHOICE
    }

    /** @param sentence for the operator, with no full stop. Unless nothing is needed, it names the next step */
    record Finding(Need need, String sentence) {}

    /** See {@link ArchiveSettings}. */
    record Present(ClusterArchive archive, long sinceMicros, @Nullable String former) {}

    /**
     * The archives that a cluster has used since some map, the present one last.
     *
     * @param settings those of the last, if they are known
     * @param endsOff whether the last was turned off
     */
    record Trail(List<ClusterArchive> archives, @Nullable ArchiveSettings settings, boolean endsOff) {
        /** Throws unless the last is the cluster's own. It blocks. */
        void requireOwn() throws IOException {
            ClusterArchive archive = archives.getLast();
            Long identity = settings == null ? null : settings.identityAsNumber();
            if (identity != null && archive.hasStamp(identity)) return;
            long found = archive.origin().identity();
            if (identity != null && found != identity) throw fault(archive, "is another archive than the cluster's");
        }
    }

    private static final String DO_WITHOUT = "`--archive none` does without the archive, and loses what only that holds";
    private static final String LATER_MAP = "Give a later one with --map, or restore the cluster";
    private static final int ATTEMPTS = 3;
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long EARLIER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A failure as a sentence for the operator, with no full stop. */
    static String refusal(int shard, Throwable failure) {
        String refusal = "The archive of shard " + shard + " cannot be used: " + Destination.reasonOf(failure);
        // Doing without the archive would only hide the growth.
        if (refusal.endsWith(LATER_MAP)) return refusal;
        return refusal
                + ". Put that right and give the command again, or name the present archive with `--archive LOCATION`."
                + " If it was moved lately, `--archive FORMER` fetches what the former one holds. If it is still refused after that, "
                + DO_WITHOUT;
    }

    /** Tries again after a failure, a few times. */
    <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = Chore.DONE.thenComposeAsync(_ -> attempt.get(), loop);
        for (int made = 1; made < ATTEMPTS; made++)
            result = result.exceptionallyComposeAsync(_ -> loop.after(PAUSE_NANOS).thenCompose(_ -> attempt.get()),
                    loop);
        return result;
    }

    /** Completes on the loop, and is empty if the step fails or takes longer. */
    <T> CompletableFuture<Optional<T>> within(long nanos, CompletableFuture<T> step) {
        return Chore.DONE.thenComposeAsync(_ -> step.thenApply(Optional::of).exceptionally(_ -> Optional.empty())
                .applyToEither(loop.after(nanos).thenApply(_ -> Optional.empty()), first -> first), loop);
    }

    ClusterArchive at(String location) {
        return new ClusterArchive(volumes.storeAt(location), maps.current().cluster());
    }

    /**
     * The archive at a location, or the one that the cluster has since moved to. If the map leads to another, that comes first,
     * since nothing shows which of the two is the present one.
     */
    CompletableFuture<List<Present>> presentFrom(String location) {
        return loop.offload(Loop.Workers.URGENT, () -> {
            ClusterMap map = maps.current();
            Present named = lastOf(trailFrom(location, map), map);
            Trail own = map.archive() == null ? null : trailFrom(map.archive().location(), map);
            if (own == null || own.endsOff) return List.of(named);
            // The note of a move tells what the name alone does not: since when the archive is used, and which came before.
            Present mapped = lastOf(own, map);
            return mapped.archive.equals(named.archive) ? List.of(mapped) : List.of(mapped, named);
        });
    }

    /** Follows the notes of moves that a map does not know of. It blocks. */
    Trail trailFrom(String first, ClusterMap map) throws IOException {
        ArchiveSettings known = map.archive();
        if (known != null && !volumes.resolve(known.location()).equals(volumes.resolve(first))) known = null;
        List<ClusterArchive> archives = new ArrayList<>(List.of(at(first)));
        for (var move = archives.getLast().moveAfter(known == null ? 0 : map.version()); move.isPresent();) {
            ArchiveSettings next = move.get().successor();
            if (next == null) return new Trail(archives, known, true);
            known = next;
            archives.add(at(next.location()));
            move = archives.getLast().moveAfter(move.get().mapVersion());
        }
        return new Trail(archives, known, false);
    }

    private static Present lastOf(Trail trail, ClusterMap map) throws IOException {
        ClusterArchive archive = trail.archives.getLast();
        ArchiveSettings known = trail.settings;
        if (trail.endsOff) throw fault(archive, "was turned off, and another archive may have been set since");
        trail.requireOwn();
        int lastShard = archive.lastShard();
        if (lastShard >= map.placements().size()) {
            throw fault(archive,
                    "shows a shard " + lastShard + ", so this node's cluster map is too old, and a key could"
                            + " pay twice. " + LATER_MAP);
        }
        return known == null
                ? new Present(archive, 0, null)
                : new Present(archive, Objects.requireNonNullElse(known.sinceMicros(), 0L), known.former());
    }

    /** Empty only for a new shard, since any other's log has been there. */
    CompletableFuture<Optional<LastState>> endOf(ClusterArchive archive, int shard) {
        return loop.offload(Loop.Workers.URGENT, () -> {
            List<Extent> extents = archive.shard(shard).survey();
            Optional<LastState> end = LastState.among(archive.shard(shard), extents);
            if (end.isEmpty()
                    && !(extents.stream().allMatch(extent -> extent.damage() == null) && maps.current().isNew(shard)))
                throw fault(archive, "has no log of the shard that can be read");
            end.ifPresent(state -> seenEnds.merge(archive.shard(shard), state,
                    (seen, now) -> seen.goesOnFrom(now) ? seen : now));
            return end;
        });
    }

    /** Whether the replica holds a state, even if its log no longer reaches back that far. It lacks nothing of another lineage. */
    CompletableFuture<Answer> holds(ShardHost host, LastState state) {
        AppliedLog log = host.replica().appliedLog();
        return heldInLog(log, state.end()).thenCompose(ifUnknown(() -> heldInItsTerm(log, state)))
                .thenCompose(ifUnknown(() -> heldLater(log, state)))
                .thenApplyAsync(held -> held == Answer.UNKNOWN && isFromAnEarlierUse(state) ? Answer.YES : held, loop);
    }

    /** The same for the furthest that an archive has of the replica's lineage. */
    CompletableFuture<Answer> holdsEndIn(ShardArchive archive, ShardHost host) {
        return endIn(archive, host.replica().appliedLog().history())
                .thenCompose(end -> end.map(state -> holds(host, state)).orElse(completedFuture(Answer.YES)));
    }

    CompletableFuture<Optional<LastState>> endIn(ShardArchive archive, History history) {
        return loop.offload(Loop.Workers.URGENT, () -> LastState.furthestOf(history, LastState.ofEachStretch(archive)));
    }

    private static Function<Answer, CompletableFuture<Answer>> ifUnknown(Supplier<CompletableFuture<Answer>> next) {
        return answer -> answer == Answer.UNKNOWN ? next.get() : completedFuture(answer);
    }

    private static CompletableFuture<Answer> heldInLog(AppliedLog log, LogMark mark) {
        return log.lacks(mark.history(), mark.index(), mark.hash()).thenCompose(lacks -> lacks
                ? completedFuture(Answer.NO)
                : log.hasDropped(mark.history(), mark.index())
                        .thenApply(isDropped -> isDropped ? Answer.UNKNOWN : Answer.YES));
    }

    /** A replica that was rebuilt from the archive has never had the log before that state, which may lie beyond the present end. */
    private CompletableFuture<Answer> heldLater(AppliedLog log, LastState state) {
        List<LogMark> seen = seenEnds.values().stream().filter(end -> end.goesOnFrom(state)).map(LastState::end)
                .toList();
        return loop.offload(Loop.Workers.URGENT,
                () -> Stream.concat(seen.stream(), checkpointsBeyond(state).stream()).toList())
                .thenCompose(marks -> Futures.all(marks, mark -> heldInLog(log, mark)))
                .thenApply(held -> held.contains(Answer.YES) ? Answer.YES : Answer.UNKNOWN);
    }

    /** With those that have since been damaged. It blocks. */
    private List<LogMark> checkpointsBeyond(LastState state) throws IOException {
        List<LogMark> marks = state.checkpointsBeyond();
        List<LogMark> seen = seenBeyond.getOrDefault(state.end().hash(), List.of());
        if (marks.size() > seen.size()) seenBeyond.put(state.end().hash(), marks);
        return Stream.concat(marks.stream(), seen.stream()).toList();
    }

    private CompletableFuture<Answer> heldInItsTerm(AppliedLog log, LastState state) {
        LogMark end = state.end();
        return log.termStartOfDropped(end.history(), end.index()).thenCompose(known -> known.isEmpty()
                ? completedFuture(Answer.UNKNOWN)
                : log.termStartOf(end.history(), end.index()).thenComposeAsync(start -> loop
                        .offload(Loop.Workers.URGENT, () -> state.isInLogWith(known.get(), start.isPresent())), loop));
    }

    /** The cluster has gone on from there under another archive, and has come back. That one held it to the rest of its history. */
    private boolean isFromAnEarlierUse(LastState state) {
        ArchiveSettings settings = maps.current().archive();
        return settings != null && settings.sinceMicros() != null && state.timeMicros() < settings.sinceMicros();
    }

    /** Whether the replica may be forced as it is. */
    CompletableFuture<Finding> judge(ShardHost host, Present present, ArchiveTerms terms) {
        ClusterArchive archive = present.archive;
        String subject = "The archive of shard " + host.number() + " in " + archive.store().describe("");
        return endOf(archive, host.number()).thenCompose(found -> found
                .map(end -> needOf(host, end, terms)
                        .thenCompose(need -> loop.offload(Loop.Workers.URGENT,
                                () -> findingOf(subject, end, need, present.sinceMicros))))
                .orElse(completedFuture(new Finding(Need.NOTHING, subject + " is empty, as the shard is new"))));
    }

    private static Finding findingOf(String subject, LastState end, Need need, long sinceMicros) throws IOException {
        String reach = subject + " reaches " + Times.format(end.timeMicros());
        Optional<String> damage = end.lossBeyond();
        if (need == Need.NOTHING && damage.isPresent()) {
            return new Finding(Need.FETCH, reach + ", and after that " + damage.get()
                    + ". Put a sound copy in its place and give the command again. " + DO_WITHOUT);
        }
        if (need == Need.NOTHING && end.timeMicros() < sinceMicros) {
            return new Finding(Need.FETCH,
                    reach + ", and has not caught up since it was set. If the command has not"
                            + " read the archive before it, fetch that with `--archive FORMER`. After that, "
                            + DO_WITHOUT);
        }
        return new Finding(need, reach + switch (need) {
            case NOTHING -> ", and the replica needs nothing more of it";
            case FETCH ->
                ", and the replica lacks some of that. Give the command again. If it still cannot fetch the rest"
                        + " and the archive was moved lately, give it with `--archive FORMER`. After that, "
                        + DO_WITHOUT;
            case OPERATORS_CHOICE ->
                ", but in another history than the replica's, or one that cannot be compared with it. Give the command"
                        + " for this shard alone, and add"
                        + " `--prefer replica` if this node's copy served last. Otherwise add `--prefer archive`, and if that is refused, stop the node and move"
                        + " only this shard's data/consensus/group-N and data/stores/shard-N aside";
        });
    }

    /** A replica goes by the dates of force requests, which a wrong clock can reverse. So the archive's own order counts first. */
    CompletableFuture<Need> needOf(ShardHost host, LastState state, ArchiveTerms terms) {
        if (misfits.getOrDefault(host.number(), List.of()).contains(state.end().hash()))
            return completedFuture(Need.NOTHING);
        return loop.offload(Loop.Workers.URGENT, state::isGivenUp).thenCompose(givenUp -> needOf(host, state, terms,
                givenUp && !host.replica().appliedLog().history().equals(state.end().history())));
    }

    private CompletableFuture<Need> needOf(ShardHost host, LastState state, ArchiveTerms terms, boolean isRival) {
        AppliedLog log = host.replica().appliedLog();
        Need choice = terms.preference() == Preference.REPLICA ? Need.NOTHING : Need.OPERATORS_CHOICE;
        CompletableFuture<Relation> compared = log.relationTo(state.end())
                .thenCompose(relation -> (switch (relation) {
                    case HOLDS -> holds(host, state).thenApply(held -> held != Answer.YES);
                    case LACKS -> hasLeft(host, state, terms);
                    default -> completedFuture(false);
                }).thenApply(differs -> differs ? Relation.DIFFERS : relation));
        return compared.thenCompose(relation -> log.endIfForced().thenApplyAsync(forced -> {
            Age age = forced.map(state::ageBeside).orElse(Age.NOT_EARLIER);
            if (age == Age.EARLIER) return Need.NOTHING;
            return switch (relation) {
                case LED -> throw new Unavailable("the shard has a leader", false);
                case HOLDS -> Need.NOTHING;
                case LACKS ->
                    (isRival || age == Age.UNKNOWN) && terms.preference() != Preference.ARCHIVE ? choice : Need.FETCH;
                case PLEDGED -> terms.preference() == Preference.ARCHIVE ? Need.FETCH : choice;
                case OVERRULES -> age == Age.UNKNOWN ? Need.NOTHING : choice;
                case DIFFERS -> choice;
            };
        }, loop));
    }

    /** Whether a replica that has less than a state has committed something else. Only an operator may guess. */
    private CompletableFuture<Boolean> hasLeft(ShardHost host, LastState state, ArchiveTerms terms) {
        return host.replica().appliedLog().lastCommitted().thenComposeAsync(last -> {
            // The checkpoints of early releases have no hash.
            LogMark own = last.filter(mark -> mark.index() > 0 && mark.hash() != 0
                    && mark.history().equals(state.end().history())).orElse(null);
            if (own == null) return completedFuture(false);
            return loop.offload(Loop.Workers.URGENT, () -> state.agreesWith(own))
                    .thenCompose(agrees -> agrees.isPresent() ? completedFuture(agrees) : earlierAgree(host, own))
                    .thenApply(agrees -> {
                        if (agrees.isPresent() || terms.preference() == Preference.ARCHIVE) return !agrees.orElse(true);
                        throw new Unavailable("it lacks the log that would show whether it goes on from the replica."
                                + " If that is only behind, give the command for this shard alone, with `--prefer archive`",
                                false);
                    });
        }, loop);
    }

    /** Asks the archives that the map knows of, since the replica may be from before a move. They may be gone, or hang. */
    private CompletableFuture<Optional<Boolean>> earlierAgree(ShardHost host, LogMark own) {
        ArchiveSettings settings = maps.current().archive();
        if (settings == null) return completedFuture(Optional.empty());
        return within(EARLIER_NANOS, loop.offload(Loop.Workers.URGENT, () -> {
            for (String location : Stream.of(settings.location(), settings.former()).filter(Objects::nonNull)
                    .toList()) {
                ShardArchive shard = at(location).shard(host.number());
                Optional<Boolean> agrees = shard.agreesWith(own, shard.survey());
                if (agrees.isPresent()) return agrees;
            }
            return Optional.<Boolean>empty();
        })).thenApply(answer -> answer.flatMap(agrees -> agrees));
    }

    private static IOException fault(ClusterArchive archive, String what) {
        return new IOException(archive.store().describe(archive.folder()) + " " + what);
    }
}
