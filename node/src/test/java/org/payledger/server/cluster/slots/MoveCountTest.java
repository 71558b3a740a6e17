package org.payledger.server.cluster.slots;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.moves.Pause;

class MoveCountTest {
    private final MoveCount count = new MoveCount();

    @Test
    void idleMachinesMakeManyMovesAtOnce() {
        assertThat(settle(100, 1_000)).isEqualTo(64);
    }

    @Test
    void busyOnesMakeAsManyAsKeepThePausesShort() {
        settle(100, 1_000);
        assertThat(settle(100, 20_000)).isBetween(18, 21);
    }

    @Test
    void distantOnesStillMakeEight() {
        assertThat(settle(100, 900_000)).isEqualTo(8);
    }

    @Test
    void aFewSourcesDoNotRaiseTheCountForALaterGrowth() {
        assertThat(settle(3, 1_000)).isEqualTo(8);
    }

    private int settle(int sources, long microsForEachMove) {
        for (int i = 0; i < 500; i++) {
            int underWay = Math.min(sources, count.most());
            count.note(new Pause(1000, underWay * microsForEachMove), underWay);
        }
        return count.most();
    }
}
