package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;

/** Rebuilds a shard's state from an archive that may grow meanwhile. It blocks. */
public record LiveCopy(ShardArchive archive, LedgerRules rules, SlotMap genesis,
        RandomGenerator.SplittableGenerator random, ReplayBudget.Turn turn) {
    /** A shard could gain entries as fast as they are replayed. */
    private static final int PASSES = 10;

    /**
     * Writes the latest state as a replica's checkpoint, and works beside it.
     *
     * @param reached hears of the last entry so far
     */
    public LogMark writeTo(Path checkpoint, LongConsumer reached) throws IOException {
        Extent extent = archive.survey().stream().filter(each -> !each.checkpoints().isEmpty())
                .max(Comparator.comparing(Extent::stretch, Stretch.BY_RANK))
                .orElseThrow(() -> new IOException("it has no checkpoint of the shard"));
        var workshop = new Replay.Workshop(checkpoint.resolveSibling("replay"), rules, genesis, random, _ -> {}, turn);
        try (Replay replay = Replay.from(archive, extent.stretch(), extent.checkpoints().getLast(), workshop)) {
            for (int pass = 0; pass < PASSES; pass++) {
                long last = lastIndexOf(extent.stretch());
                if (replay.mark().index() >= last) break;
                while (replay.mark().index() < last) {
                    replay.applyChunk(Long.MAX_VALUE);
                    reached.accept(replay.mark().index());
                }
            }
            replay.requireLeadersState();
            replay.checkpoint(checkpoint);
            replay.checked.saveIn(checkpoint);
            return replay.mark();
        }
    }

    private long lastIndexOf(Stretch stretch) throws IOException {
        return archive.survey().stream().filter(each -> each.stretch().equals(stretch))
                .flatMap(each -> Stream.ofNullable(each.last())).mapToLong(Chunk.Head::last).max().orElse(0);
    }
}
