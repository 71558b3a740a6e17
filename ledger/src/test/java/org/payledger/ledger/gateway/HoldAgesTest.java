package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.state.RuleVersion;

@Tag("slow")
final class HoldAgesTest {
    private static final int SEEDS = Integer.getInteger("holds.seeds", 400);

    @Test
    void noAnswerAboutAHoldContradictsItsRealAge() {
        forEachSeed(seed -> {
            var story = new HoldStory(seed, RuleVersion.LATEST);
            story.play(story::anyFault);
        });
    }

    @Test
    void holdsFromBeforeVersion6KeepBothOfTheirAges() {
        forEachSeed(seed -> {
            var story = new HoldStory(seed, RuleVersion.V0_5);
            story.play(story::stop).stop();
            story.follow(RuleVersion.V0_6);
            story.play(story::anyFault);
        });
    }

    @Test
    void wrongClocksBeforeVersion6CauseNoWrongAnswerAfterIt() {
        forEachSeed(seed -> {
            var story = new HoldStory(seed, RuleVersion.V0_5);
            story.play(story::anyFault).follow(RuleVersion.V0_6);
            story.play(story::anyFault);
        });
    }

    @Test
    void skewBetweenClocksAndAnUpgradeMakeNoRequestWait() {
        forEachSeed(seed -> {
            var story = new HoldStory(seed, RuleVersion.V0_5);
            story.play(story::skew).follow(RuleVersion.V0_6);
            assertThat(story.play(story::skew).waits).isZero();
        });
    }

    /** The sum is what release 0.5.0 makes of the same stories. */
    @Test
    void version5StillWritesTheRowsThatItDid() {
        assertThat(LongStream.range(0, 100).map(seed -> {
            var story = new HoldStory(seed, RuleVersion.V0_5);
            return story.play(story::anyFault).digest();
        }).sum()).isEqualTo(4374459812558142684L);
    }

    private static void forEachSeed(LongConsumer story) {
        LongStream.range(0, SEEDS)
                .forEach(seed -> assertThatCode(() -> story.accept(seed)).as("seed %d", seed)
                        .doesNotThrowAnyException());
    }
}
