package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.objects.BadObject;

/** The latest state of one shard that its archive holds, for a replica that has less. */
public final class LastState {
    /** The place in the log, and the ledger time, that a state is as of. */
    public record Rebuilt(LogMark mark, long timeMicros) {}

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

    /** Empty if the archive could not rebuild the shard at all. */
    public static Optional<LastState> in(ShardArchive archive) throws IOException {
        List<Extent> all = archive.survey();
        return all.stream().filter(extent -> !extent.checkpoints().isEmpty())
                .flatMap(extent -> Stream.ofNullable(extent.last())
                        .map(last -> new LastState(archive, all, extent, last)))
                .max(Comparator.comparing((LastState state) -> state.extent.stretch(), Stretch.BY_RANK)
                        .thenComparingLong(state -> state.last.last()));
    }

    /** It goes by the order in which lineages took the archive over, which no wrong clock changes. */
    public Age ageBeside(LogMark replica) {
        if (extent.stretch().isInLineageOf(replica)) return Age.NOT_EARLIER;
        return all.stream().map(Extent::stretch).filter(stretch -> stretch.isInLineageOf(replica)).max(Stretch.BY_RANK)
                .map(own -> Stretch.BY_RANK.compare(own, extent.stretch()) > 0 ? Age.EARLIER : Age.NOT_EARLIER)
                .orElse(Age.UNKNOWN);
    }

    /** Where its log ends, but for the group's members and for where its lineage began. */
    public LogMark end() throws IOException {
        Stretch stretch = extent.stretch();
        LogEntry entry = archive.entries(stretch, last.first()).getLast();
        return new LogMark(stretch.forcedQuorums(), stretch.lineageId(), 0, entry.term(), last.last(), entry.hash(),
                LogMark.START.members());
    }

    /** Writes the state as a replica's checkpoint, and works beside it. If a chunk cannot be read, the state is that before it. */
    public Rebuilt rebuild(Path into, LedgerRules rules, SlotMap genesis, RandomGenerator.SplittableGenerator random,
            Consumer<String> warn) throws IOException {
        var workshop = new Replay.Workshop(into.resolveSibling(into.getFileName() + ".replay"), rules, genesis, random,
                _ -> {}, warn);
        try (Replay replay = Replay.from(archive, extent.stretch(), extent.checkpoints().getLast(), workshop)) {
            try {
                while (replay.mark().index() < last.last())
                    replay.applyChunk(Long.MAX_VALUE);
            } catch (BadObject e) {
                warn.accept(e.getMessage() + ", so the copy ends before it");
            }
            replay.requireLeadersState();
            replay.store.checkpoint(replay.mark().index(), into).join();
            return new Rebuilt(replay.mark(), replay.shard.clock());
        }
    }
}
