package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;

class LeftoversTest {
    /** The leader has applied 100 entries after one forced quorum, and its voters are 0, 1 and 2. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            it has been removed,                3, REJOINING,   90,  1, true
            its disk has failed since,          3, HALTED,      0,   1, true
            a forced quorum has overruled it,   3, REJOINING,   500, 0, true
            it still votes,                     2, CATCHING_UP, 90,  1, false
            it follows a later leader,          3, FOLLOWING,   90,  1, false
            it has more than this leader,       3, CATCHING_UP, 101, 1, false
            it has overruled this leader,       3, CATCHING_UP, 90,  2, false
            """)
    void aReplicaGoesOnlyOnItsLeadersWord(String name, int node, Phase phase, long applied, int forced, boolean goes) {
        var leader = new NodeReport.Replica(0, Phase.LEADING, 100, 0, null, List.of(0, 1, 2), 1, List.of(), List.of(),
                true);
        var own = new ReplicaStatus(phase, ReplicaStatus.NO_LEADER, List.of(node), applied, forced, null);
        assertThat(Leftovers.releases(leader, node, own)).as(name).isEqualTo(goes);
    }
}
