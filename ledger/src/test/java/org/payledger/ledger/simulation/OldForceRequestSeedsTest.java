package org.payledger.ledger.simulation;

import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Shards lose the ends of their logs under an older release. Afterwards every account must again be what the surviving entries say, and no key
 * may pay twice.
 */
@Tag("slow")
final class OldForceRequestSeedsTest {
    @Test
    void accountsAreMended() {
        // In the last three, an account's creation is lost while its slot moves.
        play(LongStream.concat(StorySeeds.oneIn(10), LongStream.of(18_389, 18_539, 24_863)),
                seed -> new OldForceRequestStory(seed, false));
    }

    @Test
    void slotsThatMovedManyTimesInTheLostTimeGetOneOwner() {
        // The chosen seeds have a late grant, a frozen part with rights, a loss in doubt, debt on a former home, and a
        // move that is resumed during another shard's walk.
        play(LongStream.concat(StorySeeds.oneIn(20),
                LongStream.of(22_898, 32_889, 43_336, 2077, 13_669, 22_169, 8_017_347)),
                seed -> new OldForceRequestStory(seed, true));
    }

    @Test
    void whatAPausedNodeLearnedBeforeTheLossDoesNoHarmAfterTheMending() {
        // In the last two, a second loss takes a fence away.
        play(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(543, 967)),
                seed -> new OldForceRequestStory(seed, seed % 4 == 3).withPausedNode());
    }

    @Test
    void lostMovesOfTheReleaseBeforeAreMendedOrNamed() {
        // The chosen seeds have a source that is still leaving, a move that gives way, a second loss, and a redone move.
        play(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(1060, 3481, 2168, 25_744)),
                seed -> new OldForceRequestStory(seed, false).withOldMoves());
    }

    @Test
    void aDeposedLeadersLastEntryHidesNoMoveOfTheReleaseBefore() {
        // In the first chosen seed, a shard outside a circle of owners sends the slots into it again. In the others, a key's new
        // owner has its reservation under an unknown slot.
        play(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(351, 12_100_151, 12_101_551, 12_103_839)),
                seed -> new OldForceRequestStory(seed, false).withOldMoves().withDeposedLeaders());
    }

    @Test
    void aDeposedLeaderMaySurvive() {
        // In the last, a key that it paid has another reservation on a shard that its slot returns to.
        play(LongStream.concat(StorySeeds.oneIn(10), LongStream.of(751)),
                seed -> new OldForceRequestStory(seed, seed % 4 == 3).withDeposedLeaders());
    }

    @Test
    void theLostReplicasClocksMayHaveBeenAhead() {
        // In the first chosen seed, a search goes on across a further loss, which has taken the record of where the loss began.
        // In the second, a slot returns to a shard that has kept a lost reservation of a key which a deposed leader paid.
        play(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(8_001_595, 9_210_163)),
                seed -> new OldForceRequestStory(seed, seed % 4 == 3).withPausedNode().withClocksAhead()
                        .withDeposedLeaders());
    }

    @Test
    void keysPayOnceThoughTheOlderReleaseMovedSlotsOnAfterItsMending() {
        // In the chosen seed, a payer's sub-account retires while it asks its home for rights.
        StorySeeds.tell(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(145)), seed -> {
            OldForceRequestStory story = new OldForceRequestStory(seed, true).withDeposedLeaders();
            (seed % 2 == 0 ? story : story.withRefundsAndTags()).runWithLateUpgrade();
        });
    }

    @Test
    void aBackupCarriesTheMending() {
        play(StorySeeds.oneIn(20), seed -> {
            OldForceRequestStory story = new OldForceRequestStory(seed, seed % 4 == 3).withRestores();
            return seed % 3 == 0 ? story.atVersion4() : story.withDeposedLeaders();
        });
    }

    @Test
    void aClusterAtVersion4IsMended() {
        play(StorySeeds.oneIn(10), seed -> {
            OldForceRequestStory story = new OldForceRequestStory(seed, seed % 4 == 3).atVersion4();
            return seed % 2 == 0 ? story.withDeposedLeaders() : story.withPausedNode();
        });
    }

    /** Under the old rules, the chosen seeds began a needless mending, and cost an account its definition. */
    @Test
    void aPausedNodeDoesNoHarmAtVersion4() {
        play(LongStream.concat(StorySeeds.oneIn(20), LongStream.of(1989, 8_018_187, 8_025_887)),
                seed -> new OldForceRequestStory(seed, seed % 4 == 3).atVersion4().withPausedNode());
    }

    /** No slots move in these stories. */
    @Test
    void aRivalOfAnEarlierSurvivorMayBeForced() {
        StorySeeds.tell(StorySeeds.oneIn(20), seed -> new OldForceRequestStory(2 * seed, false).runWithRivals());
    }

    @Test
    void refundsAndTaggedKeysPayOnce() {
        play(StorySeeds.oneIn(20), seed -> {
            OldForceRequestStory story = new OldForceRequestStory(seed, seed % 4 == 3).withRefundsAndTags();
            return seed % 3 == 0 ? story.atVersion4() : story.withDeposedLeaders();
        });
    }

    @Test
    void refundsAndTaggedKeysPayOnceAfterARival() {
        StorySeeds.tell(StorySeeds.oneIn(20),
                seed -> new OldForceRequestStory(2 * seed, false).withRefundsAndTags().runWithRivals());
    }

    private static void play(LongStream seeds, LongFunction<OldForceRequestStory> story) {
        StorySeeds.tell(seeds, seed -> story.apply(seed).run());
    }
}
