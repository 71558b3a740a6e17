package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.host.log.ClusterVersions;

/** What is refused. Success takes a later release, which tools' {@code RollingUpgradeTest} builds. */
class FinalizationTest {
    private static final ClusterMap MAP = Clusters.founded(3, 3, 2, 3);
    private static final int NOW = MAP.clusterVersion();
    private static final List<NodeReport> UPGRADED = List.of(report(0, NOW + 1), report(1, NOW + 1),
            report(2, NOW + 1));

    @Test
    void namesEachNodeThatIsNotReady() {
        assertThatThrownBy(() -> Finalization.to(NOW + 1, MAP, List.of(report(0, NOW + 1), report(1, NOW))))
                .hasMessageEndingWith("but node 1 supports only version " + NOW + ", node 2 does not answer");
    }

    @Test
    void waitsForANodeThatWasAddedAfterTheOthersAnswered() {
        assertThatThrownBy(() -> Finalization.to(NOW + 1, Clusters.joined(MAP, "zone-0", null), UPGRADED))
                .hasMessageEndingWith("but node 3 does not answer");
    }

    @Test
    void waitsForADeadNodeOnlyUntilItsReplicasAreRebuiltOrItAnswers() {
        ClusterMap dead = Clusters.founded(4, 0, 3, 3).atClusterVersion(NOW - 1).dead(3);
        ClusterMap rebuilt = Clusters.settled(dead);
        assertThatThrownBy(() -> Finalization.to(NOW, dead, List.of(report(0, NOW), report(1, NOW), report(2, NOW))))
                .hasMessageEndingWith("but node 3 does not answer");
        assertThat(Finalization.to(NOW, rebuilt, List.of(report(0, NOW), report(1, NOW), report(2, NOW)))
                .clusterVersion()).isEqualTo(NOW);
        assertThatThrownBy(() -> Finalization.to(NOW, rebuilt,
                List.of(report(0, NOW), report(1, NOW), report(2, NOW), report(3, NOW - 1))))
                .hasMessageContaining("node 3 supports");
    }

    @Test
    void goesToAnyVersionThatEveryNodeSupportsAndNoFurther() {
        assertThat(Finalization.to(NOW, MAP.atClusterVersion(NOW - 2), UPGRADED)).isEqualTo(MAP);
        assertThatThrownBy(() -> Finalization.to(NOW + 2, MAP, UPGRADED)).hasMessageContaining("node 0 supports");
    }

    @Test
    void aLateRequestDoesNotEndTheNextUpgrade() {
        assertThat(Finalization.to(NOW, MAP, UPGRADED)).isEqualTo(MAP);
        assertThat(Finalization.to(NOW - 1, MAP, List.of())).isEqualTo(MAP);
    }

    @Test
    void noShardIsAddedBeforeFinalizing() {
        ClusterMap unfinalized = MAP.atClusterVersion(NOW - 1);
        int shards = MAP.placements().size();
        assertThatThrownBy(() -> unfinalized.withShards(shards + 1)).hasMessageContaining("cluster finalize");
        assertThat(unfinalized.withShards(shards).placements()).hasSize(shards);
        assertThat(MAP.withShards(shards + 1).placements()).hasSize(shards + 1);
    }

    private static NodeReport report(int node, int newest) {
        return new NodeReport(node, "", new ClusterVersions(Math.min(NOW, newest), newest), true, 0, 0, 0, 0, List.of(),
                new AuditStatus(0, List.of()), List.of(), null, null, null, null, null, null, null, null, null);
    }
}
