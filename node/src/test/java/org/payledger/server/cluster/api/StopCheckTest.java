package org.payledger.server.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.server.api.Contract;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Clusters;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.cluster.NodeReport.Replica;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.http.Response;
import org.payledger.server.process.CertificateExpiry;

class StopCheckTest {
    private static final ClusterMap THREE = Clusters.founded(3, 3, 1, 3);

    @Test
    void aWholeZoneOfAWellClusterCanStopButNotTwoNodesOfAShard() {
        ClusterMap map = Clusters.founded(24, 3, 8, 3);
        ClusterStatus status = status(map, reports(map));
        StopCheck zone = StopCheck.of(status.nodes(), status.shards(), List.of(), "zone-1");
        assertThat(zone.safe()).isTrue();
        assertThat(zone.nodes()).hasSize(8);
        assertThat(check(status, map.holdersOf(5).get(0), map.holdersOf(5).get(1)).reasons()).singleElement().asString()
                .startsWith("Shard 5 needs 2").endsWith("only 1 would be left.");
        Contract.validate("/components/schemas/StopCheck", ConfigFiles.MAPPER.readTree(Response.of(200, zone).body()));
    }

    @Test
    void besideANodeThatIsDownOnlyThatOneCanStop() {
        ClusterStatus status = status(THREE, reports(THREE).subList(0, 2));
        assertThat(check(status, 1).reasons()).singleElement().asString().contains("the nodes [2] are down");
        assertThat(check(status, 2).safe()).isTrue();
    }

    @Test
    void aNodeThatMayStopCountsAsDownUntilItHasRestartedOrItsTimeIsUp() {
        List<NodeReport> reports = reports(THREE);
        ClusterStatus status = status(THREE, reports);
        assertThat(StopCheck.of(status.nodes(), status.shards(), List.of(1), "", List.of(2)).reasons()).singleElement()
                .asString().contains("the nodes [2] have been told that they can stop");
        assertThat(StopCheck.of(status.nodes(), status.shards(), List.of(2), "", List.of(2)).safe()).isTrue();

        StopReservation leave = StopReservation.of(2, reports, 0);
        assertThat(leave.holds(reports, time -> time < 599_000_000)).isTrue();
        assertThat(leave.holds(reports, time -> time < 601_000_000)).isFalse();
        assertThat(leave.holds(List.of(), _ -> false)).as("while it is silent").isTrue();
        long age = 1000 * Objects.requireNonNull(reports.get(2).process()).ageMillis();
        StopReservation unseen = StopReservation.of(2, List.of(), 0);
        assertThat(unseen.holds(reports, time -> time < 1000)).as("if it was only silent").isTrue();
        assertThat(unseen.holds(reports, time -> time <= age)).as("if it has started since").isFalse();
        assertThat(new StopReservation(2, 1L, 0).holds(reports, _ -> false)).as("in another process").isFalse();
    }

    @Test
    void aCopyThatHasNotBeenComparedCountsForNothingEvenIfItLeads() {
        assertThat(check(with(2, Replica::asUncomparedCopy), 1).safe()).isFalse();
        assertThat(check(with(0, Replica::asUncomparedCopy), 1).safe()).isFalse();
        assertThat(check(with(2, Replica::asUncomparedCopy), 2).safe()).isTrue();
    }

    @Test
    void aNodeIsCatchingUpWhileItsNewCopyIsBeingCompared() {
        assertThat(with(2, Replica::asUncomparedCopy).nodes()).extracting(ClusterStatus.Node::state)
                .containsExactly("up", "up", "catching_up");
        assertThat(with(0, Replica::asUncomparedCopy).nodes().getFirst().state()).isEqualTo("catching_up");
    }

    @Test
    void aNodeIsUpIfItsNewCopyHasToWaitForAPeerThatIsDown() {
        NodeReport copy = Clusters.report(1, 0,
                List.of(replica(0, Phase.FOLLOWING, List.of(0, 1, 2)).asUncomparedCopy()));
        assertThat(status(THREE, List.of(reports(THREE).getFirst(), copy)).nodes())
                .extracting(ClusterStatus.Node::state).containsExactly("up", "up", "down");
    }

    @Test
    void aReplicaThatTheLeaderDoesNotCountCountsForNothing() {
        assertThat(check(with(0, _ -> replica(0, Phase.LEADING, List.of(0, 1))), 1).safe()).isFalse();
    }

    @Test
    void aVoterThatTheLeaderHasDeactivatedCountsForNothingThoughItLooksWell() {
        ClusterStatus status = with(0,
                _ -> new Replica(0, Phase.LEADING, 5, 10, null, List.of(0, 1, 2), 0, List.of(2), List.of(), true));
        assertThat(check(status, 1).safe()).isFalse();
        assertThat(check(status, 2).safe()).isTrue();
    }

    /** Its connections live on, but a peer that has restarted cannot make one. */
    @Test
    void aNodeWhoseCertificateHasExpiredCanStopThoughAnotherHasRestarted() {
        List<NodeReport> reports = new ArrayList<>(reports(THREE));
        List<Integer> voters = List.of(0, 1, 2);
        reports.set(1, Clusters.report(1, 0,
                List.of(new Replica(0, Phase.FOLLOWING, 5, 10, null, voters, 0, List.of(), List.of(2), true)))
                .withCluster(new CertificateExpiry(Instant.EPOCH).problems(Instant.MAX), 0, 0, null, null));
        reports.set(2, Clusters.report(2, 0,
                List.of(new Replica(0, Phase.FOLLOWING, 5, 10, null, voters, 0, List.of(), List.of(1), true))));
        assertThat(check(status(THREE, reports), 1).reasons()).isEmpty();
        assertThat(check(status(THREE, reports), 0).safe()).as("the node that both hear").isFalse();
    }

    @Test
    void nothingCanStopWhileTheMapLacksAVoter() {
        assertThat(check(with(0, _ -> replica(0, Phase.LEADING, List.of(0, 1, 2, 3))), 1).safe()).isFalse();
    }

    @Test
    void aShardWithNoLeaderNeedsEveryNode() {
        assertThat(check(with(0, _ -> replica(0, Phase.FOLLOWING, List.of(0, 1, 2))), 1).reasons())
                .containsExactly("Shard 0 has no leader.");
    }

    @Test
    void aNodeThatAShardIsAboutToMoveToRaisesItsMajority() {
        ClusterMap moving = Clusters.joined(THREE, "zone-2", 2);
        assertThat(check(status(moving, reports(moving)), 2, 3).reasons()).singleElement().asString()
                .contains("needs 3", "being moved");
    }

    @Test
    void twoOfFiveCanStopAndALoneReplicaCannot() {
        ClusterMap five = Clusters.founded(5, 0, 1, 5);
        assertThat(check(status(five, reports(five)), 1, 2).safe()).isTrue();
        assertThat(check(status(five, reports(five)), 1, 2, 3).safe()).isFalse();
        ClusterMap lone = Clusters.founded(1, 0, 1, 1);
        assertThat(check(status(lone, reports(lone)), 0).safe()).isFalse();
    }

    @Test
    void aMistypedNodeOrZoneIsNotCalledSafe() {
        ClusterStatus status = status(THREE, reports(THREE));
        assertThatThrownBy(() -> check(status, 3)).hasMessage("the cluster has no node 3");
        assertThatThrownBy(() -> check(status)).hasMessage("name either nodes or a zone");
        assertThatThrownBy(() -> StopCheck.of(status.nodes(), status.shards(), List.of(), "zone-9"))
                .hasMessage("no node is in that zone");
    }

    private static StopCheck check(ClusterStatus status, Integer... nodes) {
        return StopCheck.of(status.nodes(), status.shards(), List.of(nodes), "");
    }

    /** Three well nodes, led by node 0, with one replica's report changed. */
    private static ClusterStatus with(int node, UnaryOperator<Replica> change) {
        List<NodeReport> reports = new ArrayList<>(reports(THREE));
        reports.set(node, Clusters.report(node, 0, reports.get(node).replicas().stream().map(change).toList()));
        return status(THREE, reports);
    }

    private static ClusterStatus status(ClusterMap map, List<NodeReport> reports) {
        return ClusterStatus.of(map, reports.getFirst(), 0, reports, null);
    }

    private static List<NodeReport> reports(ClusterMap map) {
        return map.members().stream().map(Member::id).map(node -> Clusters.report(node, 0, map.shardsOn(node).stream()
                .map(shard -> replica(shard,
                        map.holdersOf(shard).getFirst().equals(node) ? Phase.LEADING : Phase.FOLLOWING,
                        map.holdersOf(shard)))
                .toList())).toList();
    }

    private static Replica replica(int shard, Phase phase, List<Integer> voters) {
        return new Replica(shard, phase, 5, 10, null, voters, 0, List.of(), List.of(), true);
    }
}
