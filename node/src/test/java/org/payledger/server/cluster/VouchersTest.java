package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.server.audit.findings.AuditStatus;
import org.payledger.server.host.log.ClusterVersions;

/** Shard 0 is on the nodes 0, 1 and 2, and shard 1 is about to start. Every node that answers runs 0.4.0. */
final class VouchersTest {
    private static final ClusterMap MAP = Clusters.founded(6, 0, 1, 3).withShards(2).with(0,
            new Placement(List.of(0, 1, 2), null, List.of(0, 1, 2)));

    @Test
    void nodesThatCannotSayWhatTheyHaveForgottenNeedMostOfTheFounders() {
        List<Integer> founders = List.of(3, 4, 5);
        assertThat(speak(founders, 0, 1)).isFalse();
        assertThat(speak(founders, 0, 1, 3)).isFalse();
        assertThat(speak(founders, 3, 5)).isTrue();
    }

    @Test
    void foundersThatHeldShardZeroAreNotWaitedFor() {
        List<Integer> founders = List.of(0, 1, 3);
        assertThat(speak(founders, 0, 4, 5)).isFalse();
        assertThat(speak(founders, 3)).isTrue();
    }

    private static boolean speak(List<Integer> founders, int... nodes) {
        return new Vouchers(MAP.with(1, new Placement(List.of(), null, founders)), 2,
                IntStream.of(nodes).mapToObj(node -> new NodeReport(node, "0.4.0", ClusterVersions.THIS_RELEASE, true,
                        0, 0, 0, 0, List.of(), new AuditStatus(0, List.of()), List.of(), null, null, null, null, null,
                        null, null, null, null))
                        .toList())
                .speakFor(1);
    }
}
