package org.payledger.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderWatchTest {
    private long now;
    private final CompletableFuture<Boolean> gone = new CompletableFuture<>();
    private final LeaderWatch watch = new LeaderWatch(200, () -> now, _ -> gone);

    @ParameterizedTest
    @CsvSource({"40, 200", "100, 300", "400, 500", "5000, 200"})
    void bearsALongerSilenceForAWhileAfterALeaderCameBackFromOne(int gapMillis, int bearableMillis) {
        watch.heardFrom(1, 7);
        now += gapMillis;
        watch.heardFrom(1, 7);
        assertThat(watch.silenceMillis()).isEqualTo(bearableMillis);
        now += 30_000;
        assertThat(watch.silenceMillis()).isEqualTo(200);
    }

    @Test
    void givesUpEarlyOnALeaderThatIsGoneButNotOnItsSuccessor() {
        watch.heardFrom(1, 7);
        now += 60;
        watch.look();
        gone.complete(true);
        assertThat(watch.silenceMillis()).isEqualTo(50);
        watch.forgetLeader();
        assertThat(watch.silenceMillis()).isEqualTo(200);
    }

    @Test
    void believesAHeartbeatOverAFailedProbe() {
        watch.heardFrom(1, 7);
        now += 60;
        watch.look();
        watch.heardFrom(1, 7);
        gone.complete(true);
        assertThat(watch.silenceMillis()).isEqualTo(200);
    }
}
