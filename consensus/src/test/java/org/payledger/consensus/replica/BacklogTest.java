package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader commits an entry each millisecond. */
class BacklogTest {
    private final Backlog backlog = new Backlog();
    private long millis = 10_000;

    private boolean isCaughtUpAfter(int seconds, int lagMillis) {
        for (long end = millis + 1000L * seconds; millis < end; millis += 10)
            backlog.note(millis - lagMillis, millis, millis * 1_000_000);
        return backlog.isCaughtUp();
    }

    @Test
    void aFollowerMustComeCloseAndMayThenFallBackALittle() {
        assertThat(isCaughtUpAfter(5, 1500)).isFalse();
        assertThat(isCaughtUpAfter(1, 200)).isTrue();
        assertThat(isCaughtUpAfter(5, 1500)).isTrue();
        assertThat(isCaughtUpAfter(5, 2500)).isFalse();
        assertThat(isCaughtUpAfter(3, 1500)).isFalse();
    }

    @Test
    void oneThatAlwaysLagsALittleCountsInTheEndButOneThatIsFarBehindNeverDoes() {
        assertThat(isCaughtUpAfter(30, 3000)).isFalse();
        assertThat(isCaughtUpAfter(13, 800)).isTrue();
    }
}
