package org.payledger.server.cluster.slots;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.server.cluster.SlotMove;

class MoveSizeTest {
    private final MoveSize size = new MoveSize();

    @Test
    void aSlowClusterMovesOnePageAndNoLess() {
        assertThat(settle(10, 900_000)).isEqualTo(80);
    }

    @Test
    void aFastClusterMovesMoreExceptAtFirst() {
        size.note(new SlotMove(0, 1, 3), new Pause(25, 20_000));
        assertThat(size.slots()).isEqualTo(2);
        assertThat(settle(25, 20_000)).isEqualTo(160);

    }

    @Test
    void fullSlotsMoveOneAtATimeAndEmptyOnesInBulk() {
        assertThat(settle(10_000, 20_000)).isEqualTo(1);
        assertThat(settle(0, 900_000)).isEqualTo(256);
    }

    private int settle(int rowsPerSlot, long pauseMicros) {
        for (int i = 0; i < 20; i++) {
            int slots = size.slots();
            size.note(new SlotMove(0, slots, 3), new Pause(slots * rowsPerSlot, pauseMicros));
        }
        return size.slots();
    }
}
