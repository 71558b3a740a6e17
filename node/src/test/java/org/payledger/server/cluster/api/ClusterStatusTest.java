package org.payledger.server.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.server.api.Contract;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Clusters;
import org.payledger.server.cluster.Finalization;
import org.payledger.server.cluster.FirstShardTrouble;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.Placement;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.http.Response;

class ClusterStatusTest {
    private static final ClusterMap MAP = Clusters.founded(3, 3, 2, 3);
    private static final NodeReport LEADER = Clusters.report(0, 0,
            List.of(Clusters.replica(0, Phase.LEADING, 5, null)));
    private static final NodeReport SICK = Clusters.report(1, 60_000_000,
            List.of(Clusters.replica(0, Phase.HALTED, 1, "its disk failed")));
    private static final ClusterStatus STATUS = ClusterStatus.of(MAP, LEADER, 0, List.of(LEADER, SICK), null);

    @Test
    void namesEachProblemAndSumsTheTraffic() {
        assertThat(STATUS.problems()).contains("Node 1's clock is 60 s ahead.", "Node 1, shard 0: its disk failed",
                "Node 1: Healing is stuck.", "Node 2 does not answer.",
                "Shard 1 has no leader.").doesNotContain("Shard 0 has no leader.");
        assertThat(STATUS.shards().getFirst().caughtUp()).containsExactly(0);
        assertThat(STATUS.traffic()).isEqualTo(new ClusterStatus.Traffic(200, 2, 9.001));
    }

    @Test
    void namesTheLastTwoNodesOfAShardIfTheirClocksDifferWhileSomeShardCannotBeRead() {
        var ahead = Clusters.report(1, 2_000_000, List.of(Clusters.replica(0, Phase.FOLLOWING, 5, null)));
        String tie = "Node 0's clock is 2 s earlier than node 1's";
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(LEADER, ahead), null).problems())
                .filteredOn(problem -> problem.startsWith(tie)).hasSize(1);
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(LEADER, ahead), List.of()).problems())
                .noneMatch(problem -> problem.startsWith(tie));
    }

    @Test
    void aReplicaThatIsBehindOrMissingIsAProblem() {
        var behind = Clusters.report(2, 0, List.of(Clusters.replica(0, Phase.CATCHING_UP, 1, null)));
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(LEADER, SICK, behind), null).problems())
                .contains("Shard 0 has not caught up on the nodes [2].");
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(LEADER, SICK, Clusters.report(2, 0, List.of())), null)
                .problems()).contains("Shard 0 has not caught up on the nodes [2].");
    }

    @Test
    void aShardWithTooFewReplicasIsAProblemThoughAllOfThemAreWell() {
        ClusterMap thin = MAP.with(0, new Placement(List.of(0), null, List.of(0, 1, 2)));
        assertThat(ClusterStatus.of(thin, LEADER, 0, List.of(LEADER), null).problems())
                .contains("Shard 0 has only 1 of its 3 replicas.");
    }

    @Test
    void aDeadNodeIsAProblemOnlyUntilItsReplicasAreRebuilt() {
        ClusterMap dead = Clusters.founded(4, 0, 2, 3).dead(2);
        assertThat(ClusterStatus.of(dead, LEADER, 0, List.of(LEADER), null).problems())
                .contains("Node 2 does not answer.");
        ClusterStatus rebuilt = ClusterStatus.of(Clusters.settled(dead), LEADER, 0, List.of(LEADER), null);
        assertThat(rebuilt.problems()).contains("Node 3 does not answer.").doesNotContain("Node 2 does not answer.");
        assertThat(rebuilt.nodes().get(2).membership()).isEqualTo("dead");
    }

    @Test
    void aRegionWithNoNodeUpIsNotLeading() {
        ClusterMap map = MAP.withRegions(List.of("zone-0", "zone-1", "zone-2"));
        assertThat(ClusterStatus.of(map, SICK, 0, List.of(LEADER, SICK), null).regions()).map(RegionStatus::leading)
                .containsExactly(true, false, false);
        assertThat(ClusterStatus.of(map, SICK, 0, List.of(SICK), null).regions()).map(RegionStatus::leading)
                .containsExactly(false, false, false);
    }

    @Test
    void namesTheRemedyForAShardThatWaitsForASilentNode() {
        assertThat(STATUS.problems()).filteredOn(problem -> problem.contains("waits for")).singleElement().asString()
                .startsWith("Shard 1 waits for the nodes [2]").contains("force-quorum` on one of the nodes [0, 1]");
    }

    @Test
    void finalizingIsToBeDoneAndIsNoProblem() {
        ClusterMap lone = Clusters.founded(1, 0, 1, 1);
        ClusterMap old = lone.atClusterVersion(ClusterVersions.THIS_RELEASE.oldest());
        ClusterStatus status = ClusterStatus.of(old, LEADER, 0, List.of(LEADER), null);
        assertThat(status.problems()).isEmpty();
        assertThat(status.toDo()).singleElement().asString().contains("so run `payledger cluster finalize`");
        assertThat(ClusterStatus.of(lone, LEADER, 0, List.of(LEADER), null).toDo()).isEmpty();
    }

    @Test
    void waitingForALongBackfillIsToBeDone() {
        List<ShardStatus> shards = List.of(
                new ShardStatus(0, 0, List.of(), List.of(1L, 2L), 0, 1, 700_000L, 5, null, null, null, null),
                new ShardStatus(0, 0, List.of(), List.of(4L), 0, 1, null, 5, null, null, null, null));
        ClusterStatus status = ClusterStatus.of(Clusters.founded(1, 0, 1, 1), LEADER, 0, List.of(LEADER), shards);
        assertThat(status.toDo()).singleElement().asString().contains("700000 more records");
        assertThat(status.openExceptions()).isEqualTo(7);
    }

    @Test
    void waitingForTheIndexOfOldVoidsIsToBeDone() {
        List<ShardStatus> shards = List
                .of(new ShardStatus(0, 0, List.of(), List.of(), 0, 1, null, 7, true, null, null, null));
        assertThat(Finalization.toDo(Clusters.founded(1, 0, 1, 1), List.of(LEADER), shards)).singleElement().asString()
                .contains("voids and expiries");
    }

    /** Node 2 does not say, as one of 0.4.0. */
    @Test
    void givingANodeTheEventListsThatOthersHealFromIsToBeDone() {
        NodeReport heals = SICK.withEventLists(List.of("stripe"));
        NodeReport earlier = Clusters.report(2, 0, List.of());
        NodeReport lacks = LEADER.withEventLists(List.of());
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(lacks, heals, earlier), null).toDo()).singleElement()
                .asString().contains("The nodes [0] do not heal from all of the lists [stripe]");
        NodeReport alike = LEADER.withEventLists(List.of("stripe"));
        assertThat(ClusterStatus.of(MAP, LEADER, 0, List.of(alike, heals, earlier), null).toDo()).isEmpty();
    }

    @Test
    void namesTheNodeThatTheFirstShardWaitsFor() {
        assertThat(FirstShardTrouble.describe(MAP, List.of(LEADER, SICK))).isEqualTo("That shard is on the nodes "
                + "[0, 1, 2]; node 2 (host-2:7401) does not answer; on node 1, its disk failed");
    }

    @Test
    void matchesTheOpenApiFile() {
        Contract.validate("/components/schemas/Status", ConfigFiles.MAPPER.readTree(Response.of(200, STATUS).body()));
        Contract.validate("/components/responses/ClusterMap/content/application~1json/schema",
                ConfigFiles.MAPPER.valueToTree(MAP));
    }

    @Test
    void blamesNeitherOfTwoClocksWhileNothingShowsWhichIsRight() {
        List<NodeReport> reports = List.of(Clusters.report(0, 0, List.of()), Clusters.report(1, 60_000_000, List.of()));
        assertThat(ClusterStatus.of(MAP, LEADER, ClusterStatus.NO_TIME, reports, null).problems())
                .filteredOn(problem -> problem.contains("clock")).singleElement().asString()
                .startsWith("Node 0's clock is 60 s earlier than node 1's");
    }
}
