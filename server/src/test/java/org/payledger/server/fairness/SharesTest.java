package org.payledger.server.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class SharesTest {
    private final Shares shares = new Shares(new Usage(new SimpleMeterRegistry()), () -> 0, Runnable::run, _ -> {});

    /** A batch that is answered in parts has finished as a request once its first part is out. */
    @Test
    void aKeyKeepsItsLimitWhileAnItemOfALaterPartIsUnderWay() {
        Share share = shares.of(1, 1);
        share.requestStarted(true);
        share.requestFinished(true, 0);
        share.itemStarted();

        for (int minute = 0; minute < 3; minute++)
            shares.sweep();

        assertThat(shares.of(1, 1).holdsBack(false)).isTrue();
    }
}
