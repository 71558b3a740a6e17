package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.server.api.Times;
import org.payledger.server.objects.BadObject;

/** The latest state of one shard that its archive holds, for a replica that has less. */
public final class LastState {
    /** The place in the log, and the ledger time, that a state is as of. */
    public record Rebuilt(LogMark mark, long timeMicros, Milestones milestones) {}

    /** A replica's own state as of a place in its log. */
    public record Export(LogMark mark, Path files) {}

    /** Where and by what rules a state is rebuilt. It works beside {@code into}. */
    public record Site(Path into, LedgerRules rules, SlotMap genesis, RandomGenerator.SplittableGenerator random,
            ReplayBudget.Turn turn, Consumer<String> warn) {
        private Replay.Workshop workshop() {
            return new Replay.Workshop(into.resolveSibling(into.getFileName() + ".replay"), rules, genesis, random,
                    warn, turn);
        }
    }

    /**
     * How far a log passes a test.
     *
     * @param within the milestones as of the index, or null if no checkpoint passes
     * @param beyond the first that fail, or null if the log's end passes
     */
    public record Limit(long index, @Nullable Milestones within, @Nullable Milestones beyond) {}

    /** How its lineage compares with a replica's. */
    public enum Age {
        EARLIER, NOT_EARLIER, UNKNOWN
    }

    private final ShardArchive archive;
    private final Extent extent;
    private final Chunk.Head last;
    private final List<Extent> all;

    private LastState(ShardArchive archive, List<Extent> all, Extent extent, Chunk.Head last) {
        this.all = all;
        this.archive = archive;
        this.extent = extent;
        this.last = last;
    }

    /** Where the archived log ends, whether or not a checkpoint leads there. Empty if no chunk can be read. */
    public static Optional<LastState> among(ShardArchive archive, List<Extent> all) {
        return latest(archive, all, all.stream());
    }

    /** Where each stretch ends. It blocks. */
    public static List<LastState> ofEachStretch(ShardArchive archive) throws IOException {
        List<Extent> all = archive.survey();
        return all.stream().flatMap(extent -> latest(archive, all, Stream.of(extent)).stream()).toList();
    }

    public static Optional<LastState> furthestOf(History history, List<LastState> states) {
        return states.stream().filter(state -> state.extent.stretch().history().equals(history))
                .max(Comparator.comparingLong(state -> state.last.last()));
    }

    /** This state, or else the latest that has a checkpoint to be {@linkplain #rebuild rebuilt} from. */
    public Optional<LastState> withCheckpoint() {
        return latest(archive, all, all.stream().filter(each -> !each.checkpoints().isEmpty()));
    }

    private static Optional<LastState> latest(ShardArchive archive, List<Extent> all, Stream<Extent> candidates) {
        return candidates
                .flatMap(extent -> Stream.ofNullable(extent.last())
                        .map(last -> new LastState(archive, all, extent, last)))
                .max(Comparator.comparing((LastState state) -> state.extent.stretch(), Stretch.BY_RANK)
                        .thenComparingLong(state -> state.last.last()));
    }

    /** Why some later log cannot be read, if there is any. */
    public Optional<String> damageBeyond() {
        return all.stream().filter(each -> {
            int order = Stretch.BY_RANK.compare(each.stretch(), extent.stretch());
            return order > 0 || each.equals(extent) || (order == 0 && each.stretch().firstIndex() > last.last());
        }).flatMap(each -> Stream.ofNullable(each.damage())).findFirst();
    }

    /** The same, or that the log's leaders have noted a later end. It blocks. */
    public Optional<String> lossBeyond() throws IOException {
        Optional<String> damage = damageBeyond();
        if (damage.isPresent()) return damage;
        for (Extent each : all) {
            if (Stretch.BY_RANK.compare(each.stretch(), extent.stretch()) < 0) continue;
            long noted = archive.notedReach(each.stretch());
            if (noted - timeMicros() > RestorePlanner.LAST_UPLOADS_MICROS) {
                return Optional.of("the log up to " + Times.format(noted) + " is missing from "
                        + archive.store().describe(archive.folderOf(each.stretch()) + ShardArchive.LOG));
            }
        }
        return Optional.empty();
    }

    /** See {@link ArchiveFences#haveGivenUp}. It blocks. */
    public boolean isGivenUp() throws IOException {
        return ArchiveFences.in(archive.cluster()).haveGivenUp(archive.shard(), extent.stretch().history());
    }

    public long timeMicros() {
        return last.end().timeMicros();
    }

    /** It goes by the order in which lineages took the archive over, which no wrong clock changes. */
    public Age ageBeside(LogMark replica) {
        if (extent.stretch().isInLineageOf(replica)) return Age.NOT_EARLIER;
        return all.stream().map(Extent::stretch).filter(stretch -> stretch.isInLineageOf(replica)).max(Stretch.BY_RANK)
                .map(own -> Stretch.BY_RANK.compare(own, extent.stretch()) > 0 ? Age.EARLIER : Age.NOT_EARLIER)
                .orElse(Age.UNKNOWN);
    }

    /** Where its log ends, but for the term, the group's members and where its lineage began. */
    public LogMark end() {
        return markOf(0, last.last(), last.lastHash());
    }

    /** The same with its term, unless the last chunk is damaged. It blocks. */
    public Optional<LogMark> endWithTerm() throws IOException {
        return archive.entryAt(extent, last.last()).map(entry -> markOf(entry.term(), last.last(), entry.hash()));
    }

    /**
     * Whether a log of its lineage, which has dropped the place where this one ends, had the same entry there. Disks that go back lead
     * to an election, so the logs are one if they share an entry of the term in which this ends. It blocks.
     *
     * @param known the first entry that the other log knows of its term at that place
     * @param beginsTerm whether that is known to be the term's first
     */
    public Answer isInLogWith(LogMark known, boolean beginsTerm) throws IOException {
        if (Chunk.TermStart.of(known).equals(last.termStart())) return Answer.YES;
        if (last.termStart() != null && beginsTerm) return Answer.NO;
        Optional<LogMark> end = endWithTerm();
        if (end.isPresent() && end.get().term() != known.term()) return Answer.NO;
        Optional<LogEntry> own = archive.entryAt(extent, known.index());
        if (own.isPresent() && own.get().hash() != known.hash()) return Answer.NO;
        return own.isPresent() && end.isPresent() ? Answer.YES : Answer.UNKNOWN;
    }

    /** Whether it lies further on in the same stretch of the same archive. */
    public boolean goesOnFrom(LastState other) {
        return archive.equals(other.archive) && extent.stretch().equals(other.extent.stretch())
                && last.last() > other.last.last();
    }

    /** The checkpoints of its stretch that are ahead of the log, as one can be until the next upload. It blocks. */
    public List<LogMark> checkpointsBeyond() throws IOException {
        List<LogMark> marks = new ArrayList<>();
        for (Checkpoint.Name name : extent.checkpoints()) {
            try {
                if (name.index() > last.last()) marks.add(archive.checkpoint(extent.stretch(), name).mark());
            } catch (BadObject _) {
                // It shows nothing either way.
            }
        }
        return marks;
    }

    /** See {@link ShardArchive#agreesWith}. */
    public Optional<Boolean> agreesWith(LogMark committed) throws IOException {
        return archive.agreesWith(committed, all);
    }

    private LogMark markOf(long term, long index, long hash) {
        Stretch stretch = extent.stretch();
        return new LogMark(stretch.forcedQuorums(), stretch.lineageId(), 0, term, index, hash,
                LogMark.START.members());
    }

    /** Whether the next entry after a replica's can be read here, and continues that replica's log. It blocks. */
    public boolean goesOnFrom(LogMark own) throws IOException {
        return extent.stretch().isInLineageOf(own)
                && archive.entryAt(extent, own.index() + 1).filter(own::isFollowedBy).isPresent();
    }

    /**
     * Writes the state as a replica's checkpoint. If a chunk cannot be read, the state is that before it.
     *
     * @param own a state that the log {@linkplain #goesOnFrom goes on from}, or null to start from the archive's checkpoint
     */
    public Rebuilt rebuild(@Nullable Export own, Site site) throws IOException {
        return finish(own == null
                ? replayFrom(extent.checkpoints().getLast(), site)
                : Replay.after(archive, extent, own.mark, own.files, site.workshop()), last.last(), site);
    }

    /** The same for an earlier state, whose index {@link #limitOf} has given. */
    public Rebuilt rebuildUpTo(long index, Site site) throws IOException {
        return finish(replayFrom(extent.checkpoints().stream().filter(name -> name.index() <= index).toList().getLast(),
                site), index, site);
    }

    /** Replays the log from the latest checkpoint that passes a test, until an entry no longer does. It blocks. */
    public Limit limitOf(Predicate<Milestones> test, Site site) throws IOException {
        var search = new Object() {
            Limit limit = new Limit(0, null, null);

            boolean goesOn(Replay replay) {
                Milestones now = replay.shard.milestones();
                limit = test.test(now)
                        ? new Limit(replay.mark().index(), now, null)
                        : new Limit(limit.index, limit.within, now);
                return limit.beyond == null;
            }
        };
        for (Checkpoint.Name name : extent.checkpoints().reversed()) {
            try (Replay replay = replayFrom(name, site)) {
                while (search.goesOn(replay) && replay.mark().index() < last.last())
                    replay.applyChunk(() -> search.goesOn(replay));
            }
            if (search.limit.within != null) break;
        }
        return search.limit;
    }

    private Replay replayFrom(Checkpoint.Name name, Site site) throws IOException {
        return Replay.from(archive, extent.stretch(), name, site.workshop());
    }

    private static Rebuilt finish(Replay begun, long index, Site site) throws IOException {
        try (Replay replay = begun) {
            try {
                while (replay.mark().index() < index)
                    replay.applyChunk(() -> replay.mark().index() < index);
            } catch (BadObject e) {
                site.warn.accept(e.getMessage() + ", so the copy ends before it");
            }
            replay.requireLeadersState();
            replay.checkpoint(site.into);
            return new Rebuilt(replay.mark(), replay.shard.clock(), replay.shard.milestones());
        }
    }
}
