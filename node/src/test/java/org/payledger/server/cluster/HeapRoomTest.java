package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.host.log.ClusterVersions;

final class HeapRoomTest {
    /** Each node has 30 replicas. */
    private static final ClusterMap MAP = Clusters.founded(4, 0, 40, 3);

    @Test
    void aDrainIsRefusedIfAnotherNodeHasNoRoomForItsShare() {
        ClusterMap drained = MAP.draining(3);
        assertThatThrownBy(() -> HeapRoom.checked(MAP, drained, List.of(report(0, 40), report(1, 39), report(2, 40))))
                .hasMessageStartingWith("node 1 would run out of memory");
        assertThat(HeapRoom.checked(MAP, drained, List.of(report(0, 40), report(1, 40), report(2, 40), report(3, 1))))
                .isEqualTo(drained);
    }

    @Test
    void aSilentNodeCountsAsTheSmallestThatAnswered() {
        assertThatThrownBy(() -> HeapRoom.checked(MAP, MAP.withShards(80), List.of(report(1, 99), report(2, 50))))
                .hasMessageStartingWith("node 0 would run out of memory");
    }

    @Test
    void aChangeThatAddsNothingToAFullNodeIsTaken() {
        assertThat(HeapRoom.checked(MAP, MAP, List.of(report(0, 1)))).isEqualTo(MAP);
    }

    @Test
    void aNodeThatJoinsIsDueItsShareBeforeItHoldsAnything() {
        ClusterMap three = Clusters.founded(3, 0, 40, 3);
        assertThat(HeapRoom.dueTo(3, Clusters.adding(three, "", 2))).as("in place of another").isEqualTo(40);
        assertThat(HeapRoom.dueTo(3, Clusters.adding(three, "", null))).isEqualTo(30);
        assertThat(HeapRoom.dueTo(3, Clusters.adding(Clusters.adding(three, "", null), "", null))).isEqualTo(24);
    }

    private static NodeReport report(int node, int room) {
        return new NodeReport(node, "", ClusterVersions.THIS_RELEASE, true, 0, 0, 0, 0, List.of(),
                new AuditStatus(0, List.of()), List.of(), null, null, null, null, room, null, null, null, null);
    }
}
