package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.stripe.CardStory.Twist;

/**
 * A card sale's requests and events end in one state, whatever their order. A payout follows each step, and never takes
 * more than Stripe is known to have captured and kept. {@code -Dstories=N} tries N times as many.
 */
class StripeOrdersTest {
    private static final int FACTOR = Integer.getInteger("stories", 1);
    private static final int ORDERS = 4;

    @ParameterizedTest
    @CsvSource({"false, 40, false", "true, 8, false", "false, 80, true", "true, 8, true"})
    void everyOrderEndsAlikeAndNoPayoutTakesWhatWasNotCaptured(boolean negativeSeeds, int stories, boolean twisted,
            @TempDir Path dir)
            throws IOException {
        Set<Twist> twists = twisted ? EnumSet.allOf(Twist.class) : Set.of();
        try (var rig = withDecoy(new StripeRig(dir, true, false))) {
            for (int seed = 0; seed < stories * FACTOR; seed++)
                tell(rig, seed, twists, negativeSeeds);
        }
    }

    @Test
    void soDoesEveryOrderOfRefundsThatLookLikeTheRelease(@TempDir Path dir) throws IOException {
        try (var rig = withDecoy(new StripeRig(dir, true, false))) {
            for (int seed = 0; seed < 60 * FACTOR; seed++)
                tell(rig, seed, CardStory.CONFUSING, false);
        }
    }

    @Test
    void soDoesEveryOrderThoughStripeFindsNothing(@TempDir Path dir) throws IOException {
        try (var rig = withDecoy(new StripeRig(dir, false, false))) {
            for (int seed = 0; seed < 40 * FACTOR; seed++)
                tell(rig, seed, Set.of(), false);
        }
    }

    static StripeRig withDecoy(StripeRig rig) {
        rig.payByCard(CardStory.DECOY, CardStory.AMOUNT);
        // A failed payment is never overdue, and another charge could still collect it.
        rig.sale(CardStory.DECOY, CardStory.AMOUNT).cancel();
        rig.push();
        return rig;
    }

    static void tell(StripeRig rig, int seed, Set<Twist> twists, boolean negativeSeeds) {
        var orders = new SplittableRandom(seed).split();
        List<List<Object>> ends = new ArrayList<>();
        List<CardStory> tellings = new ArrayList<>();
        for (int order = 0; order < ORDERS; order++) {
            tellings.add(new CardStory(rig, negativeSeeds ? ~seed : seed, "story-" + seed + "-" + order, twists));
            ends.add(tellings.getLast().play(orders));
            assertThat(ends.getLast()).as("%s and %s", tellings.getLast(), tellings.getFirst())
                    .isEqualTo(ends.getFirst());
        }
    }
}
