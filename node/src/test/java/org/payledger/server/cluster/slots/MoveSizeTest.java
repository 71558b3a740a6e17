package org.payledger.server.cluster.slots;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.server.cluster.SlotMove;

class MoveSizeTest {
    private final MoveSize size = new MoveSize();

    @Test
    void aSlowClusterMovesOnePageAndNoLess() {
        assertThat(settle(10, 900_000, 0)).isEqualTo(80);
    }

    @Test
    void aFastClusterMovesMoreExceptAtFirst() {
        size.note(new SlotMove(0, 1, 3), new Pause(50, 20_000));
        assertThat(size.slots()).isEqualTo(3);
        assertThat(settle(50, 20_000, 0)).isEqualTo(160);
    }

    @Test
    void slowRoundTripsDoNotShrinkAMove() {
        assertThat(settle(200, 190_000, 40)).isBetween(15, 17);
    }

    @Test
    void costlyRowsDo() {
        assertThat(settle(200, 20_000, 100)).isBetween(6, 8);
    }

    @Test
    void aMoveThatAnotherDriverMadeOnlyDoublesTheNext() {
        int slots = settle(200, 190_000, 40);
        size.note(new SlotMove(0, slots, 3), new Pause(0, 0));
        assertThat(size.slots()).isBetween(slots, 2 * slots + 1);
    }

    @Test
    void slotsThatAreThereAlreadyAreNotedInBulk() {
        assertThat(settle(0, 0, 0)).isEqualTo(256);
    }

    @Test
    void soAreTheyAfterANewLeaderHasFinishedALargerMoveThanItAskedFor() {
        size.note(new SlotMove(0, 1, 3), new Pause(217, 1_146_000));
        assertThat(settle(0, 0, 0)).isEqualTo(256);
    }

    @Test
    void fullSlotsMoveOneAtATimeAndEmptyOnesInBulk() {
        assertThat(settle(10_000, 20_000, 0)).isEqualTo(1);
        assertThat(settle(0, 900_000, 0)).isEqualTo(256);
    }

    private int settle(int rowsPerSlot, long roundTripsMicros, long rowMicros) {
        for (int i = 0; i < 20; i++) {
            int slots = size.slots();
            int rows = slots * rowsPerSlot;
            size.note(new SlotMove(0, slots, 3), new Pause(rows, roundTripsMicros + rows * rowMicros));
        }
        return size.slots();
    }
}
