package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private static final long SECOND = 1_000_000;
    private static final long YEAR = TimeUnit.DAYS.toMicros(365);
    private static final long START = 57 * YEAR;

    private final SteadyClock clock = new SteadyClock(START, 0);
    private final ClockAlarms alarms = new ClockAlarms(clock::jumpMicros, () -> 0);

    @Test
    void aBriefJumpAheadRaisesAnAlarmAndMovesNothing() {
        assertThat(error(1, YEAR)).isZero();
        assertThat(alarms.problems()).singleElement().asString().contains("31536000 s ahead");
        assertThat(error(3, 0)).isZero();
        assertThat(alarms.problems()).isEmpty();
    }

    @Test
    void aJumpIsFollowedOnceItHasLastedTenMinutes() {
        error(1, YEAR);
        assertThat(error(300, 3600 * SECOND)).isZero();
        assertThat(error(899, 3600 * SECOND)).isZero();
        assertThat(error(900, 3600 * SECOND)).isEqualTo(3600 * SECOND);
        assertThat(alarms.problems()).isEmpty();
    }

    @Test
    void onlyAJumpThatLastedLetsLedgerTimeGoFurtherThanAWeek() {
        error(1, YEAR);
        error(600, YEAR);
        assertThat(clock.explains(YEAR)).isFalse();
        error(601, YEAR);
        assertThat(clock.explains(YEAR + SECOND)).isTrue();
        assertThat(clock.explains(YEAR / 2)).as("ledger time was ahead already").isTrue();
        assertThat(clock.explains(2 * YEAR)).as("a second jump, which only others saw").isFalse();
    }

    @Test
    void aJumpBackAndItsReturnAreFollowedAtOnce() {
        assertThat(error(1, -YEAR)).isEqualTo(-YEAR);
        assertThat(alarms.problems()).hasSize(1);
        assertThat(error(3, 0)).isZero();
    }

    @Test
    void aSmallCorrectionIsFollowedAtOnce() {
        assertThat(error(1, SECOND)).isEqualTo(SECOND);
        assertThat(alarms.problems()).isEmpty();
    }

    @Test
    void smallStepsThatAddUpAreAJump() {
        for (int step = 1; step <= 60; step++)
            assertThat(error(step, step * SECOND)).isLessThan(3 * SECOND);
        assertThat(alarms.problems()).singleElement().asString().contains("ahead");
        assertThat(error(660, 60 * SECOND)).isEqualTo(60 * SECOND);
    }

    @Test
    void smallStepsDoNotRideOnAJumpThatHasNearlyLasted() {
        error(1, 3 * SECOND);
        for (int step = 1; step <= 60; step++)
            assertThat(error(570 + step, (3 + step) * SECOND)).isZero();
    }

    @Test
    void aCorrectionEveryTenMinutesIsAlwaysFollowed() {
        for (int step = 1; step <= 60; step++)
            assertThat(error(600L * step, step * SECOND)).isEqualTo(step * SECOND);
    }

    /** How wrong the reading is after so many seconds, if the date is wrong by an offset. */
    private long error(long seconds, long offset) {
        return clock.read(START + seconds * SECOND + offset, seconds * SECOND) - START - seconds * SECOND;
    }
}
