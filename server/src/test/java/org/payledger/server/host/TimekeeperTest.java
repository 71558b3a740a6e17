package org.payledger.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.Stopwatch;

class TimekeeperTest {
    @Test
    void vouchesOnlyForShortSteps() {
        Timekeeper keeper = new Timekeeper(0, new AtomicLong(7)::getAndIncrement);
        keeper.read(-5, 0);
        assertThat(keeper.read(2_000_000 - 5, 0)).isEqualTo(new Stopwatch(7, 2_000_000));
        assertThat(keeper.read(TimeUnit.DAYS.toMicros(365), 0).run()).isNotEqualTo(7);
    }

    @Test
    void aNewLeaderCarriesOnFromTheLastEntryThatItApplied() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.follow(new Stopwatch(3, 900), 0, 5_000, 0);
        assertThat(keeper.read(6_000, 0)).isEqualTo(new Stopwatch(3, 1_900));
    }

    @Test
    void anEntryThatIsAppliedLateLosesNoTime() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.follow(new Stopwatch(3, 900), 50_000, 5_000, 50_000);
        keeper.follow(new Stopwatch(3, 1_000), 50_100, 25_000, 70_000);
        assertThat(keeper.read(26_000, 71_000)).isEqualTo(new Stopwatch(3, 21_900));
    }

    @Test
    void aReplicaThatHasAppliedNothingCarriesOnFromWhatAnotherSaw() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.heard(1, new Sighting(0, new Stopwatch(3, 900), 50_000, 4_000), 100);
        assertThat(keeper.read(600, 54_500)).isEqualTo(new Stopwatch(3, 5_400));
    }

    @Test
    void aPeerCannotAddMoreTimeThanTheDateHasMoved() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.heard(1, new Sighting(0, new Stopwatch(3, 0), 0, 900_000), 0);
        keeper.heard(2, new Sighting(0, new Stopwatch(4, 900_000), 0, 0), 0);
        keeper.follow(new Stopwatch(3, 900), 50_000, 5_000, 50_000);
        assertThat(keeper.read(6_000, 52_000)).isEqualTo(new Stopwatch(3, 2_900));
    }

    /** The peer saw 4,000 pass before the last entry, which the log took for a leap. */
    @Test
    void whatAPeerSawBeforeTheLastEntryIsNotAddedAfterIt() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.follow(new Stopwatch(3, 900), 54_900, 5_000, 54_900);
        keeper.heard(1, new Sighting(0, new Stopwatch(3, 0), 50_000, 5_100), 5_000);
        assertThat(keeper.read(6_000, 9_000_000)).isEqualTo(new Stopwatch(3, 2_100));
    }

    @Test
    void aDateThatJumpsAddsNoTimeThatNoReplicaSaw() {
        Timekeeper keeper = new Timekeeper(0, () -> 7);
        keeper.follow(new Stopwatch(3, 900), 50_000, 5_000, 50_000);
        keeper.heard(1, new Sighting(0, new Stopwatch(3, 900), 50_000, 200), 5_000);
        assertThat(keeper.read(6_000, 9_000_000)).isEqualTo(new Stopwatch(3, 2_100));
    }
}
