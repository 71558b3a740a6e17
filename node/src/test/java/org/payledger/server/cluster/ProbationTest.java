package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The leader applies an entry every millisecond, so an index is also a time. */
class ProbationTest {
    private static final long BACKLOG = 20_000;

    private long millis;
    private final Probation probation = new Probation(() -> TimeUnit.MILLISECONDS.toNanos(millis));

    @Test
    void anHeirThatKeepsPaceWithASteadyLoadPassesSoon() {
        assertThat(passesAt(leader -> leader - 200)).isBetween(1_500L, 2_000L);
    }

    @Test
    void anHeirPassesOnlyAMomentAfterItHasAppliedItsBacklog() {
        // It applies five times as fast as the leader, and so draws level after 5 s.
        assertThat(passesAt(leader -> Math.min(leader, 5 * (leader - BACKLOG)))).isBetween(6_000L, 7_000L);
    }

    @Test
    void anHeirThatStallsStartsAgain() {
        assertThat(passesAt(leader -> millis < 2_000 ? Math.min(leader, BACKLOG + 1_000) : leader))
                .isBetween(3_500L, 4_000L);
    }

    @Test
    void anHeirThatAlwaysLagsPassesInTheEnd() {
        assertThat(passesAt(leader -> leader - 1_000)).isEqualTo(30_000);
    }

    @Test
    void timeWithoutAnHeirDoesNotCount() {
        millis = 60_000;
        probation.restart();
        assertThat(passesAt(leader -> leader)).isBetween(61_500L, 62_000L);
    }

    private long passesAt(LongUnaryOperator heirIndex) {
        while (!probation.isPassed()) {
            millis += 100;
            probation.compare(heirIndex.applyAsLong(BACKLOG + millis), BACKLOG + millis);
        }
        return millis;
    }
}
