package org.payledger.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BalancersTest {
    private long seconds;
    private long requests;
    private final Balancers balancers = new Balancers(() -> TimeUnit.SECONDS.toNanos(seconds), () -> requests);

    @Test
    void aScriptThatWaitedForTheNodeIsNoBalancer() {
        check(false, 5);
        check(true, 1);
        assertThat(balancers.mayStillSend()).isFalse();
    }

    @Test
    void aBalancerThatStoppedCheckingIsNotWaitedFor() {
        check(true, 5);
        seconds += 60;
        assertThat(balancers.mayStillSend()).isFalse();
    }

    @Test
    void waitsForThreeFailedChecksAndThenForRequestsToEnd() {
        check(true, 3);
        assertThat(balancers.mayStillSend()).isTrue();
        check(false, 2);
        assertThat(balancers.mayStillSend()).isTrue();
        check(false, 1);
        requests++;
        assertThat(balancers.mayStillSend()).isTrue();
        seconds++;
        assertThat(balancers.mayStillSend()).isFalse();
    }

    @Test
    void waitsUntilEachOfTwoBalancersHasSeenThreeFailures() {
        InetAddress second = InetAddress.ofLiteral("127.0.0.2");
        for (int round = 0; round < 6; round++) {
            if (round >= 3) assertThat(balancers.mayStillSend()).as("round %d", round).isTrue();
            balancers.checked(second, round < 3);
            check(round < 3, 1);
        }
        assertThat(balancers.mayStillSend()).isFalse();
    }

    @Test
    void givesUpOnClientsThatNeverLeave() {
        check(true, 3);
        long start = seconds;
        for (; balancers.mayStillSend(); requests++)
            check(false, 1);
        assertThat(seconds - start).isEqualTo(20);
    }

    private void check(boolean healthy, int times) {
        for (int i = 0; i < times; i++, seconds += 2)
            balancers.checked(InetAddress.ofLiteral("127.0.0.1"), healthy);
    }
}
