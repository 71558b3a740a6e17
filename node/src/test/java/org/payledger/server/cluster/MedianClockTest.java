package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MedianClockTest {
    private static final long YEAR = TimeUnit.DAYS.toMicros(365);
    private static final long NOW = 57 * YEAR;
    private static final List<Integer> THREE = List.of(0, 1, 2);
    private static final ClusterMap MAP = Clusters.founded(3, 0, 1, 3);

    private long wallMicros = NOW;
    private long nanos;
    private final MedianClock clock = new MedianClock(0, () -> wallMicros, () -> nanos, () -> 0);

    @Test
    void twoOfFiveClocksThatAreSetBackDoNotOutvoteTheOnlyOtherThatIsHeard() {
        List<Integer> five = List.of(0, 1, 2, 3, 4);
        long right = wallMicros;
        List.of(1, 2).forEach(node -> clock.heard(node, right, 0, 0));
        clock.remember(five);
        wallMicros -= 75_000_000;
        clock.heard(1, wallMicros, 0, 0);
        clock.remember(five);
        assertThat(clock.doubtedMicros(five, wallMicros)).isEqualTo(-75_000_000);
    }

    @Test
    void givesNoTimeUntilAMajorityIsKnown() {
        assertThat(clock.microsFor(MAP, 0, THREE, false)).isEmpty();
        clock.heard(2, NOW - 500, 0, 0);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
        assertThat(clock.microsFor(MAP, 0, List.of(0, 1, 2, 3, 4), false)).isEmpty();
        assertThat(clock.microsFor(Clusters.founded(1, 0, 1, 1), 0, List.of(0), false)).hasValue(NOW);
    }

    @Test
    void twoClocksAreTooFewToOutvoteOne() {
        clock.heard(1, NOW + YEAR, 0, 0);
        assertThat(clock.tooFewAmong(THREE)).containsExactly(NOW, NOW + YEAR);
        clock.heard(2, NOW, 0, 0);
        assertThat(clock.tooFewAmong(THREE)).isEmpty();
    }

    @Test
    void aNodesOwnJumpCountsAsDoubtedOnlyUntilAPeerHasSpokenAgain() {
        clock.heard(1, NOW, 0, 0);
        clock.heard(2, NOW, 0, 0);
        nanos += 1000;
        wallMicros += YEAR + 1;
        assertThat(doubted()).isEqualTo(YEAR);
        nanos += 1000;
        wallMicros += 1;
        clock.heard(1, NOW + 2, 0, 0);
        assertThat(doubted()).isZero();
        clock.heard(2, NOW + 2, YEAR, 0);
        assertThat(doubted()).isEqualTo(YEAR);
    }

    @Test
    void aSecondJumpOutdatesThePeersReadingsAgain() {
        wallMicros += 3_000_000;
        clock.ownMicros();
        nanos += 1_000_000;
        wallMicros += 1000;
        List.of(1, 2).forEach(peer -> clock.heard(peer, NOW + 1000, 3_000_000, 0));
        assertThat(doubted()).isEqualTo(3_000_000);

        nanos += 1000;
        wallMicros += YEAR + 1;
        assertThat(doubted()).isEqualTo(YEAR + 3_000_000);
        nanos += 1000;
        wallMicros += 1;
        clock.heard(1, NOW + 1002, 3_000_000, 5000);
        assertThat(doubted()).as("that answer was on its way during the jump").isEqualTo(YEAR + 3_000_000);
    }

    private long doubted() {
        return clock.doubtedMicros(THREE, clock.microsFor(MAP, 0, THREE, false).orElseThrow());
    }

    @Test
    void aClockThatIsSlightlyAheadDatesNothing() {
        clock.heard(1, NOW - 80_000, 0, 400_000);
        clock.heard(2, NOW - 80_000, 0, 400_000);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW - 80_000);
    }

    @Test
    void answersThatWereHeldUpDoNotSetTheTimeBack() {
        clock.heard(1, NOW - 1_500_000, 0, 1_600_000_000);
        clock.heard(2, NOW - 1_500_000, 0, 1_600_000_000);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
        wallMicros += 1_000_000;
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW - 1_500_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void ignoresItsOwnJumpOfAYearAtOnce(int direction) {
        clock.heard(1, NOW, 0, 0);
        clock.heard(2, NOW, 0, 0);
        nanos += 400_000_000;
        wallMicros += direction * YEAR;
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW + 400_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void ignoresAPeersJumpOfAYear(int direction) {
        clock.heard(1, NOW + direction * YEAR, 0, 0);
        clock.heard(2, NOW, 0, 0);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
    }

    @Test
    void neverRunsAheadWhenOnlyTwoClocksAreKnown() {
        clock.heard(1, NOW + YEAR, 0, 0);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).as("nothing shows which is right").isEmpty();
        agree();
        clock.heard(1, NOW + YEAR, 0, 0);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
        clock.heard(1, NOW, 0, 0);
        wallMicros += YEAR;
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
    }

    @Test
    void forgetsTheWildClockOfANodeThatIsGone() {
        agree();
        clock.heard(1, NOW + YEAR, 0, 0);
        nanos += TimeUnit.MINUTES.toNanos(1);
        clock.heard(2, NOW + YEAR, 0, 0);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
    }

    @Test
    void theFounderOfANewShardIsNotTrustedAlone() {
        ClusterMap young = MAP.with(0, new Placement(List.of(0), null, THREE));
        wallMicros += YEAR;
        assertThat(clock.microsFor(young, 0, List.of(0), false)).isEmpty();
        assertThat(clock.microsFor(young, 0, List.of(0), true)).isPresent();
        clock.heard(1, NOW, 0, 0);
        assertThat(clock.microsFor(young, 0, List.of(0), false)).hasValue(NOW);
    }

    @Test
    void aForcedQuorumServesAloneButHeedsAnyOtherClock() {
        assertThat(clock.microsFor(MAP, 0, List.of(0), false)).hasValue(NOW);
        wallMicros += YEAR;
        clock.heard(2, NOW, 0, 0);
        assertThat(clock.microsFor(MAP, 0, List.of(0), false)).hasValue(NOW);
    }

    /** Its monotonic clock has gone as wrong as its date. */
    @Test
    void aMachineThatRemembersItsOwnWrongTimeOutvotesNobody() {
        agree();
        clock.heard(1, NOW + YEAR, 0, 0);
        clock.tieBreak.remember(1, NOW + YEAR);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).isEmpty();
    }

    @Test
    void twoClocksThatHaveDriftedSecondsApartStopNothing() {
        agree();
        clock.heard(1, NOW + 30_000_000, 0, 0);
        clock.tieBreak.remember(1, NOW + 30_000_000);
        assertThat(clock.microsFor(MAP, 0, THREE, false)).hasValue(NOW);
    }

    private void agree() {
        clock.heard(1, NOW, 0, 0);
        clock.remember(THREE);
    }
}
