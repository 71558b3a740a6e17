package org.payledger.ledger.simulation;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/**
 * Shards lose the ends of their logs. Afterwards every account must again be what the surviving entries say, and no key
 * may pay twice.
 */
final class ForcedQuorumTest {
    private static final long SEEDS = Long.getLong("simulation.seeds", 3000) / 10;
    private static final long FIRST = Long.getLong("simulation.seed", 0);

    @Test
    void accountsAreMended() {
        // In the last three, an account's creation is lost while its slot moves.
        play(LongStream.concat(seeds(SEEDS), LongStream.of(18_389, 18_539, 24_863)),
                seed -> new LossStory(seed, false));
    }

    @Test
    void slotsThatMovedManyTimesInTheLostTimeGetOneOwner() {
        // The chosen seeds have a late grant, a frozen part with rights, a loss in doubt, debt on a former home, and a
        // move that is resumed during another shard's walk.
        play(LongStream.concat(seeds(SEEDS / 2),
                LongStream.of(22_898, 32_889, 43_336, 2077, 13_669, 22_169, 8_017_347)),
                seed -> new LossStory(seed, true));
    }

    @Test
    void whatAPausedNodeLearnedBeforeTheLossDoesNoHarmAfterTheMending() {
        // In the last two, a second loss takes a fence away.
        play(LongStream.concat(seeds(SEEDS / 2), LongStream.of(543, 967)),
                seed -> new LossStory(seed, seed % 4 == 3).withPausedNode());
    }

    @Test
    void lostMovesOfTheReleaseBeforeAreMendedOrNamed() {
        // The chosen seeds have a source that is still leaving, a move that gives way, a second loss, and a redone move.
        play(LongStream.concat(seeds(SEEDS / 2), LongStream.of(1060, 3481, 2168, 25_744)),
                seed -> new LossStory(seed, false).withOldMoves());
    }

    @Test
    void aDeposedLeadersLastEntryHidesNoMoveOfTheReleaseBefore() {
        // In the first chosen seed, a shard outside a circle of owners sends the slots into it again. In the others, a key's new
        // owner has its claim under an unknown slot.
        play(LongStream.concat(seeds(SEEDS / 2), LongStream.of(351, 12_100_151, 12_101_551, 12_103_839)),
                seed -> new LossStory(seed, false).withOldMoves().withDeposedLeaders());
    }

    @Test
    void aDeposedLeaderMaySurvive() {
        // In the last, a key that it paid has another claim on a shard that its slot returns to.
        play(LongStream.concat(seeds(SEEDS), LongStream.of(751)),
                seed -> new LossStory(seed, seed % 4 == 3).withDeposedLeaders());
    }

    @Test
    void aSurvivorKeepsAllOfItsLastEntriesThatWereCommitted() {
        play(seeds(SEEDS / 2), seed -> {
            LossStory story = new LossStory(seed, seed % 4 == 3).withDeposedLeaders().withCheckedTails();
            return seed % 3 == 0 ? story.atVersion4() : story;
        });
    }

    @Test
    void theLostReplicasClocksMayHaveBeenAhead() {
        // In the last, a search goes on across a further loss, which has taken the record of where the loss began.
        play(LongStream.concat(seeds(SEEDS / 2), LongStream.of(8_001_595)),
                seed -> new LossStory(seed, seed % 4 == 3).withPausedNode().withClocksAhead().withDeposedLeaders());
    }

    @Test
    void aBackupCarriesTheMending() {
        play(seeds(SEEDS / 2), seed -> {
            LossStory story = new LossStory(seed, seed % 4 == 3).withRestores();
            return seed % 3 == 0 ? story.atVersion4() : story.withDeposedLeaders();
        });
    }

    @Test
    void aClusterAtVersion4IsMended() {
        play(seeds(SEEDS), seed -> {
            LossStory story = new LossStory(seed, seed % 4 == 3).atVersion4();
            return seed % 2 == 0 ? story.withDeposedLeaders() : story.withPausedNode();
        });
    }

    /** Under the old rules, the chosen seeds began a needless mending, and cost an account its definition. */
    @Test
    void aPausedNodeDoesNoHarmAtVersion4() {
        play(LongStream.concat(seeds(SEEDS / 2), LongStream.of(1989, 8_018_187, 8_025_887)),
                seed -> new LossStory(seed, seed % 4 == 3).atVersion4().withPausedNode());
    }

    /** No slots move in these stories. */
    @Test
    void aRivalOfAnEarlierSurvivorMayBeForced() {
        tell(seeds(SEEDS / 2), seed -> new LossStory(2 * seed, false).runWithRivals());
    }

    @Test
    void refundsAndTaggedKeysPayOnce() {
        play(seeds(SEEDS / 2), seed -> {
            LossStory story = new LossStory(seed, seed % 4 == 3).withRefundsAndTags();
            return seed % 3 == 0 ? story.atVersion4() : story.withDeposedLeaders();
        });
    }

    @Test
    void alsoAfterARival() {
        tell(seeds(SEEDS / 2), seed -> new LossStory(2 * seed, false).withRefundsAndTags().runWithRivals());
    }

    private static LongStream seeds(long count) {
        return LongStream.range(FIRST, FIRST + count);
    }

    private static void play(LongStream seeds, LongFunction<LossStory> story) {
        tell(seeds, seed -> story.apply(seed).run());
    }

    /** A failure does not stop the other seeds, so that a long run names them all. */
    private static void tell(LongStream seeds, LongConsumer story) {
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
