package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendBudgetTest {
    private static final int HEAP_BYTES = 256 << 20;
    private static final int APPEND_BYTES = 512 << 10;

    private final SendBudget budget = new SendBudget(HEAP_BYTES, 2);

    /** Returns how much a link that sends nothing may queue. */
    private long fillALink() {
        long queued = 0;
        while (budget.reserve(APPEND_BYTES, queued))
            queued += APPEND_BYTES;
        return queued;
    }

    @Test
    void bothLinksOfASlowPeerLeaveRoomForAHealthyOne() {
        fillALink();
        fillALink();

        assertThat(fillALink()).isGreaterThanOrEqualTo(8 * APPEND_BYTES);
    }

    @Test
    void manySlowPeersTakeNoMoreThanTheLoopsPartOfTheHeapAndLeaveRoomForHeartbeats() {
        long queued = 0;
        for (int link = 0; link < 50; link++)
            queued += fillALink();

        assertThat(queued).isEqualTo(HEAP_BYTES / 8);
        assertThat(budget.reserve(100, 0)).isTrue();
    }
}
