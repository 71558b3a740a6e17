package org.payledger.server.host.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class UnvouchedWritesTest {
    private final UnvouchedWrites writes = new UnvouchedWrites();

    @Test
    void noLapseOfTimeVouchesForAWrite() {
        writes.applied(10, 1, false);
        writes.applied(20, 2, true);
        writes.applied(Long.MAX_VALUE, 3, false);
        assertThat(writes.exist()).isTrue();
        assertThat(writes.vouchedTime()).isEqualTo(10);
    }

    @Test
    void aMarkedCheckpointNeedsWordOfItsOwnTime() {
        writes.vouchedFor(30);
        writes.restored(20, 2, true);
        writes.vouchedFor(19);
        assertThat(writes.exist()).isTrue();
        writes.vouchedFor(20);
        assertThat(writes.exist()).isFalse();
    }

    @Test
    void aConfirmationHoldsForAReplayOnlyIfThatComesToTheSameState() {
        writes.applied(20, 2, true);
        writes.confirmed(20, 2);
        writes.restored(10, 1, false);
        writes.applied(20, 2, true);
        assertThat(writes.exist()).isFalse();
        writes.restored(10, 1, false);
        writes.applied(20, -2, true);
        assertThat(writes.exist()).isTrue();
    }
}
