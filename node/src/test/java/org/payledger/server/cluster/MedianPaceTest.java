package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Node 0's clock is right. Node 1's is slewed during an outage, and node 1 returns first. */
class MedianPaceTest {
    private static final long SECOND = 1_000_000;

    private final MedianPace pace = new MedianPace(0, new SynchronisedClocks());

    MedianPaceTest() {
        hear(1, 0, 0);
        hear(2, 0, 0);
    }

    @Test
    void aClockThatWasWrongLongAgoHasItsSay() {
        pace.suspect(0, 0);
        hear(1, 48, 4);
        assertThat(pace.correctionMicros()).isZero();
    }

    @Test
    void theThirdClockUndoesWhatTheSlowerOfTwoDecided() {
        hear(1, 48, -4);
        hear(1, 49, -4);
        hear(2, 50, 0);
        assertThat(pace.correctionMicros()).isZero();
    }

    private void hear(int node, int second, int gained) {
        pace.heard(node, (second + gained) * SECOND, second * SECOND, second * SECOND);
    }
}
