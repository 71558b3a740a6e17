package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.moves.Pause;

class MoveSizeTest {
    private final MoveSize size = new MoveSize();

    @Test
    void aSlowClusterMovesOnePageAndNoLess() {
        assertThat(settle(10, 900_000)).isEqualTo(80);
    }

    @Test
    void aFastClusterMovesMoreExceptToANewShard() {
        assertThat(settle(25, 20_000)).isEqualTo(160);
        assertThat(size.slotsFor(4)).isEqualTo(2);
    }

    @Test
    void fullSlotsMoveOneAtATimeAndEmptyOnesInBulk() {
        assertThat(settle(10_000, 20_000)).isEqualTo(1);
        assertThat(settle(0, 900_000)).isEqualTo(256);
    }

    private int settle(int rowsPerSlot, long pauseMicros) {
        for (int i = 0; i < 20; i++) {
            int slots = size.slotsFor(3);
            size.note(new SlotMove(0, slots, 3), new Pause(slots * rowsPerSlot, pauseMicros));
        }
        return size.slotsFor(3);
    }
}
