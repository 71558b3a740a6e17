package org.payledger.server.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.fairness.Tally.Count;

class TallyTest {
    private static final long SECOND = 1_000_000_000;

    private final Tally tally = new Tally(0);
    private long nanos;

    private List<Long> hear(int node, Count... counts) {
        nanos += SECOND / 10;
        return tally.hear(node, new Tally.Report(List.of(counts)), nanos, SECOND).givingWay();
    }

    @Test
    void aLoneKeyNeverGivesWay() {
        assertThat(hear(0, new Count(1, 10, 100_000))).isEmpty();
        assertThat(hear(1, new Count(1, 10, 0))).isEmpty();
    }

    @Test
    void batchesGiveWayToWritesOnAnotherNodeUntilThatFallsSilent() {
        var flood = new Count(1, 0, 100_000);
        assertThat(hear(1, new Count(2, 3, 0))).isEmpty();
        assertThat(hear(0, flood)).containsExactly(1L);
        nanos += SECOND;
        assertThat(hear(0, flood)).isEmpty();
    }

    @Test
    void aStrayWriteSlowsNobody() {
        assertThat(hear(0, new Count(1, 0, 100_000), new Count(2, 2, 0))).isEmpty();
    }

    @Test
    void singleWritesNeverGiveWayAndCannotStarveBatches() {
        assertThat(hear(0, new Count(1, 100_000, 0), new Count(2, 10, 0), new Count(3, 0, 20_000))).isEmpty();
    }

    @Test
    void busyKeysLeaveEachOtherAloneButAllGiveWayToASmallBatcher() {
        assertThat(hear(0, new Count(1, 0, 100_000), new Count(2, 0, 30_000))).isEmpty();
        assertThat(hear(1, new Count(3, 0, 500))).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aKeyGivesWayUntilItIsNoHeavierThanTheOther() {
        var other = new Count(2, 0, 10_000);
        assertThat(hear(0, new Count(1, 0, 50_000), other)).containsExactly(1L);
        assertThat(hear(0, new Count(1, 0, 20_000), other)).containsExactly(1L);
        assertThat(hear(0, new Count(1, 0, 10_000), other)).isEmpty();
        assertThat(hear(0, new Count(1, 0, 20_000), other)).isEmpty();
    }
}
