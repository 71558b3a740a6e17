package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.cluster.api.ClusterStatus;

class ZoneSpreadTest {
    /** Node 2 is alone in its zone. */
    private final ClusterMap map = Clusters.settled(Clusters.founded(4, 3, 2, 3));
    private final List<NodeReport> reports = List.of(Clusters.report(2, 0, List.of()),
            Clusters.report(3, 0, List.of()));

    @Test
    void aZonesLastNodeLeavesOnlyOnceAnotherHasComeOrItHasStopped() {
        assertThatThrownBy(() -> ZoneSpread.checked(map, map.draining(2), 2, reports))
                .hasMessageContaining("one zone would hold most");
        assertThatThrownBy(() -> ZoneSpread.checked(map, Clusters.adding(map, "zone-0", 2), 2, reports))
                .hasMessageContaining("one zone would hold most");
        ClusterMap unstarted = Clusters.adding(map, "zone-2", null);
        assertThatThrownBy(() -> ZoneSpread.checked(unstarted, unstarted.draining(2), 2, reports))
                .hasMessageContaining("one zone would hold most");
        ClusterMap replacing = Clusters.adding(map, "zone-1", 0);
        assertAllowed(map, replacing, 0, reports);
        assertThatThrownBy(() -> ZoneSpread.checked(replacing, replacing.draining(3), 3, reports))
                .hasMessageContaining("one zone would hold most");
        assertAllowed(map, map.draining(3), 3, reports);
        assertAllowed(map, Clusters.adding(map, "zone-9", 2), 2, reports);
        assertAllowed(map, map.draining(2), 2, List.of());
        ClusterMap grown = Clusters.joined(map, "zone-2", null);
        assertAllowed(grown, grown.draining(2), 2, reports);
    }

    @Test
    void theStatusAsksForAThirdZone() {
        assertThat(ZoneSpread.toDo(map)).isEmpty();
        assertThat(ZoneSpread.toDo(map.draining(2))).isPresent();
        assertThat(ZoneSpread.toDo(Clusters.founded(3, 2, 1, 3))).isPresent();
        assertThat(ZoneSpread.toDo(Clusters.founded(3, 0, 1, 3))).isEmpty();
        assertThat(ZoneSpread.toDo(Clusters.founded(5, 3, 1, 5))).isEmpty();
    }

    private static void assertAllowed(ClusterMap before, ClusterMap after, int leaving, List<NodeReport> reports) {
        assertThat(ZoneSpread.checked(before, after, leaving, reports)).isEqualTo(after);
    }

    @Test
    void noNodeIsGivenUpIfOneZoneWouldThenHoldAMajority() {
        assertThat(map.dead(2)).isEqualTo(map);
        assertThat(map.dead(0).member(0).state()).isEqualTo(Member.State.DEAD);
        assertThat(Clusters.joined(map, "zone-2", null).dead(2).member(2).state()).isEqualTo(Member.State.DEAD);
        assertThat(Clusters.founded(4, 4, 2, 3).dead(2).member(2).state()).isEqualTo(Member.State.DEAD);
        assertThat(Clusters.founded(4, 1, 2, 3).dead(2).member(2).state()).isEqualTo(Member.State.DEAD);
        ClusterMap five = Clusters.joined(Clusters.founded(5, 3, 2, 5), "zone-0", null);
        assertThat(five.dead(1)).isEqualTo(five);
    }

    @Test
    void aMajorityInOneZoneIsAProblemUnlessTheClusterWasBuiltSo() {
        assertThat(ZoneSpread.problem(map)).isEmpty();
        ClusterMap crowded = Clusters.settled(map.draining(2));
        assertThat(ClusterStatus.of(crowded, reports.getLast(), 0, reports, null).problems())
                .anyMatch(problem -> problem.matches("One zone holds most replicas of the shards .0, 1.*Add a node.*"));
        ClusterMap mending = Clusters.joined(crowded, "zone-9", null);
        assertThat(ZoneSpread.problem(mending).orElseThrow()).contains("have been moved");
        assertThat(ZoneSpread.problem(Clusters.settled(mending))).isEmpty();
        assertThat(ZoneSpread.problem(Clusters.founded(3, 2, 1, 3))).isEmpty();
    }
}
