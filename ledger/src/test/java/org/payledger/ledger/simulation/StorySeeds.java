package org.payledger.ledger.simulation;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.function.Executable;

/** Runs stories for the seeds that {@code simulation.seed} and {@code simulation.seeds} name. */
final class StorySeeds {
    private static final long SEEDS = Long.getLong("simulation.seeds", 3000);
    private static final long FIRST = Long.getLong("simulation.seed", 0);

    private StorySeeds() {}

    /** The first seeds, for a story that costs as much as so many usual ones. */
    static LongStream oneIn(int cost) {
        return LongStream.range(FIRST, FIRST + Math.ceilDiv(SEEDS, cost));
    }

    /** A failure does not stop the other seeds, so that a long run names them all. */
    static void tell(LongStream seeds, LongConsumer story) {
        List<Executable> outcomes = seeds.parallel().<Executable>mapToObj(seed -> {
            try {
                story.accept(seed);
                return () -> {};
            } catch (RuntimeException | AssertionError failure) {
                return () -> fail("seed " + seed, failure);
            }
        }).toList();
        assertAll(outcomes);
    }
}
