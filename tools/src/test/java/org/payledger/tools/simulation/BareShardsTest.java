package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Cause;

/** A quick share of the seeds. {@link Seeds} runs more. */
final class BareShardsTest {
    @Test
    void keepsEveryPromiseAndReachesEveryRareState() {
        List<Run.Result> results = LongStream.range(0, 200).parallel().mapToObj(BareRun::of).toList();
        // About one seed in 200 redirects a reservation, so that is left to longer runs.
        assertThat(results.stream().flatMap(result -> result.reached().stream()))
                .containsAll(
                        Rare.OF_BARE_SHARDS.stream().filter(state -> state != Rare.RESERVATION_REDIRECTED).toList());
    }

    @Test
    void keepsEveryPromiseAtMidnight() {
        assertThat(LongStream.range(0, 16).parallel().mapToObj(number -> BareRun.of(HttpCallers.FIRST_SEED + number))
                .flatMap(result -> result.reached().stream())).contains(Rare.PAYOUT_AT_MIDNIGHT);
    }

    @Test
    void reachesEveryKindOfTransaction() {
        assertThat(LongStream.range(0, 20).flatMap(seed -> LongStream.of(seed, Traffic.FIRST_SEED_WITH_CARDS + seed))
                .mapToObj(BareRun::causesOf).flatMap(List::stream)
                .<Class<?>>map(Cause::getClass).distinct())
                .containsExactlyInAnyOrder(Cause.class.getPermittedSubclasses());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 8; seed++)
            assertThat(BareRun.of(seed)).isEqualTo(BareRun.of(seed));
    }
}
