package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A loop that pays 30 µs for each turn, and 10 µs for each of the requests that have come since the last. */
class PaceTest {
    private static final long SECOND = 1_000_000_000;

    private long nowNanos;
    private long busyNanos;
    private boolean crowded = true;
    private final Pace pace = new Pace(Duration.ofNanos(500_000), Pace.Work.CALLERS, () -> busyNanos,
            () -> crowded ? busyNanos / 4 : 0, 0);
    private long restedNanos;
    private int turns;

    private void runForASecond(int requests) {
        restedNanos = turns = 0;
        long start = nowNanos;
        for (long served = 0; served < requests; turns++) {
            long rest = Math.max(0, pace.restNanos(nowNanos));
            long nextRequestNanos = start + (served + 1) * SECOND / requests;
            restedNanos += Math.max(0, nowNanos + rest - Math.max(nowNanos, nextRequestNanos));
            nowNanos = Math.max(nowNanos + rest, nextRequestNanos);
            long arrived = Math.max(served + 1, (nowNanos - start) * requests / SECOND);
            long workNanos = 30_000 + 10_000 * (arrived - served);
            served = arrived;
            nowNanos += workNanos;
            busyNanos += workNanos;
            pace.turned(nowNanos, false);
        }
    }

    @Test
    void aQuietLoopMakesNoRequestWait() {
        runForASecond(1000);
        assertThat(restedNanos).isZero();
    }

    @Test
    void aFullLoopThatDoesEverythingRestsLongOnlyIfItHasPeersOnOtherMachines() {
        for (boolean remote : new boolean[]{false, true}) {
            var full = new Pace(Duration.ofNanos(500_000), Pace.Work.EVERYTHING, () -> SECOND, () -> SECOND / 4, 0);
            for (int turn = 0; turn < 3; turn++)
                full.turned(SECOND, remote);
            assertThat(full.restNanos(SECOND)).isEqualTo(remote ? 4_000_000 : 500_000);
        }
    }

    @Test
    void onlyAReplicasOwnLoopThatIsNeitherFullNorKeptFromItsCoreHasTimeToSpare() {
        assertThat(hasTimeToSpare(Pace.Work.REPLICAS, SECOND / 3, SECOND / 20)).isTrue();
        assertThat(hasTimeToSpare(Pace.Work.REPLICAS, SECOND * 3 / 4, 0)).isFalse();
        assertThat(hasTimeToSpare(Pace.Work.REPLICAS, SECOND / 3, SECOND / 5)).isFalse();
        assertThat(hasTimeToSpare(Pace.Work.EVERYTHING, SECOND / 10, 0)).isFalse();
    }

    private static boolean hasTimeToSpare(Pace.Work work, long wantedNanos, long waitedNanos) {
        var after = new Pace(Duration.ofNanos(500_000), work, () -> wantedNanos, () -> waitedNanos, 0);
        after.turned(SECOND, false);
        return after.hasTimeToSpare();
    }

    @Test
    void aBusyLoopSpendsLittleOnItsTurns() {
        runForASecond(60_000);
        runForASecond(60_000);
        assertThat(turns).isBetween(200, 2000);
    }

    @Test
    void aBusyLoopThatNeverWaitsForACoreMakesNoRequestWait() {
        crowded = false;
        runForASecond(60_000);
        assertThat(restedNanos).isZero();
    }

    @Test
    void aFullLoopKeepsUpAndThenSoonWaitsForNothing() {
        runForASecond(95_000);
        assertThat(nowNanos).isLessThan(SECOND + SECOND / 50);
        runForASecond(1000);
        runForASecond(1000);
        assertThat(restedNanos).isZero();
    }
}
