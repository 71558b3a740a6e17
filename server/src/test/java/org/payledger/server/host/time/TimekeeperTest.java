package org.payledger.server.host.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.state.Stopwatch;

/** The log's run is 3, and the first that this replica starts is 7. */
class TimekeeperTest {
    private static final long SECOND = 1_000_000;

    private final Timekeeper keeper = new Timekeeper(0, new AtomicLong(7)::getAndIncrement, () -> true);

    @Test
    void aLeaderVouchesOnlyForShortSteps() {
        keeper.read(-5, 0);
        assertThat(keeper.read(2 * SECOND - 5, 0)).isEqualTo(new Stopwatch(7, 2 * SECOND));
        assertThat(keeper.read(TimeUnit.DAYS.toMicros(365), 0).run()).isNotEqualTo(7);
    }

    @Test
    void aLeaderWhosePaceIsCorrectedStandsStillUntilItHasMadeUpForThat() {
        keeper.read(0, 0);
        keeper.read(900, 0);
        assertThat(keeper.read(300, 0).micros()).isEqualTo(900);
        assertThat(keeper.read(1000, 0).micros()).isEqualTo(1000);
    }

    @Test
    void aNewLeaderCarriesOnFromTheLastEntryThatItApplied() {
        keeper.heard(ofLeader(3, 0), 0, 4_900);
        apply(3, 900, 5_000);
        assertThat(keeper.read(5_500, 0)).isEqualTo(new Stopwatch(3, 1_400));
    }

    @Test
    void aRunThatThisReplicaMissedIsMeasuredByTheOneBeforeIt() {
        keeper.heard(ofLeader(3, 0), 0, 0);
        keeper.relate(new Stopwatch(4, 10), new Stopwatch(3, 110));
        keeper.relate(new Stopwatch(5, 0), new Stopwatch(4, 200));
        assertThat(keeper.readLapsed(900, new Stopwatch(4, 50))).isEqualTo(new Stopwatch(4, 800));
        assertThat(keeper.readLapsed(900, new Stopwatch(5, 50))).isEqualTo(new Stopwatch(5, 600));
    }

    @Test
    void runsThatOnlyMeasureEachOtherMeasureNothing() {
        keeper.relate(new Stopwatch(4, 0), new Stopwatch(3, 100));
        keeper.relate(new Stopwatch(3, 300), new Stopwatch(4, 200));
        assertThat(keeper.readLapsed(900, new Stopwatch(3, 350))).isNull();
    }

    @Test
    void anEntryThatIsAppliedLateLosesNoTime() {
        keeper.heard(ofLeader(3, 0), 0, 0);
        apply(3, 100, 20 * SECOND);
        assertThat(keeper.read(20 * SECOND, 0)).isEqualTo(new Stopwatch(3, 19_980_000));
    }

    @Test
    void aReplicaThatHasAppliedNothingCarriesOnFromWhatAnotherSaw() {
        keeper.heard(ofFollower(3, 900, 4_000), 0, 100);
        assertThat(keeper.read(600, 0)).isEqualTo(new Stopwatch(3, 5_400));
    }

    @Test
    void aReplicaThatHasOnlyItsLogStartsANewRun() {
        apply(3, 900, 0);
        assertThat(keeper.sighting(0)).isNull();
        assertThat(keeper.read(500, 0)).isEqualTo(new Stopwatch(7, 0));
    }

    @Test
    void anAnswerThatWasHeldUpPutsNoReplicaInStep() {
        keeper.heard(ofLeader(3, 900), 4 * SECOND, 0);
        assertThat(keeper.read(0, 0).run()).isEqualTo(7);
    }

    @Test
    void anOutageThatTheLogLeftOutIsNotAddedByALaterLeader() {
        apply(3, 900, 0);
        keeper.heard(ofFollower(3, 900, 10 * SECOND), 0, 0);
        apply(4, 0, 100);
        keeper.heard(ofLeader(4, 200), 0, 200);
        keeper.heard(ofFollower(3, 900, 10 * SECOND), 0, 300);
        assertThat(keeper.read(500, 0)).isEqualTo(new Stopwatch(4, 500));
    }

    @Test
    void theLeadersWordTakesBackAJumpOfAFollowersMonotonicClock() {
        keeper.heard(ofLeader(3, 0), 0, 0);
        keeper.heard(ofLeader(3, 500), 100, 30 * SECOND);
        assertThat(keeper.read(30 * SECOND, 0)).isEqualTo(new Stopwatch(3, 600));
    }

    @Test
    void aFollowersWordTakesBackNothing() {
        keeper.heard(ofLeader(3, 0), 0, 0);
        keeper.heard(ofFollower(3, 0, 100), 0, 900);
        assertThat(keeper.read(900, 0)).isEqualTo(new Stopwatch(3, 900));
    }

    @Test
    void aLeadersStopwatchIgnoresItsFollowers() {
        keeper.read(0, 0);
        keeper.heard(ofFollower(7, 0, 30 * SECOND), 0, 100);
        keeper.heard(ofFollower(3, 900, 0), 0, 100);
        assertThat(keeper.read(500, 0)).isEqualTo(new Stopwatch(7, 500));
    }

    @Test
    void aReplicaThatHasHeardNothingForAMinuteIsOutOfStep() {
        keeper.heard(ofLeader(3, 0), 0, 0);
        assertThat(Objects.requireNonNull(keeper.sighting(59 * SECOND)).isSecondHand()).isTrue();
        var other = new Timekeeper(0, () -> 9, () -> true);
        other.heard(Objects.requireNonNull(keeper.sighting(61 * SECOND)), 0, 0);
        assertThat(keeper.read(61 * SECOND, 0)).isEqualTo(new Stopwatch(7, 0));
        assertThat(other.read(SECOND, 0)).isEqualTo(new Stopwatch(9, 0));
        assertThat(other.readLapsed(SECOND)).isEqualTo(new Stopwatch(3, 62 * SECOND));
    }

    @Test
    void aDateThatJumpsAddsNoTimeThatNoReplicaSaw() {
        keeper.heard(ofFollower(3, 900, 200), 0, 5_000);
        assertThat(keeper.read(5_500, 9 * SECOND)).isEqualTo(new Stopwatch(3, 1_600));
    }

    private void apply(long run, long micros, long nowMicros) {
        keeper.follow(new Stopwatch(run, micros), 0, nowMicros);
        keeper.applied(new Stopwatch(run, micros));
    }

    private static Sighting ofLeader(long run, long micros) {
        return new Sighting(0, new Stopwatch(run, micros), 0, 0, false, Sighting.Role.WRITER);
    }

    private static Sighting ofFollower(long run, long micros, long ageMicros) {
        return new Sighting(0, new Stopwatch(run, micros), 0, ageMicros, false, Sighting.Role.FOLLOWER);
    }
}
