package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.consensus.Consensus;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;

/** Against the runbook, nodes that a force request took for gone are started with their data. */
final class ReturningNodesTest {
    private final Script script = new Script(1);
    private final Cluster cluster = script.cluster;

    ReturningNodesTest() {
        script.callers.await(new OpenAccount("ann", "customer", "USD", 0, 0));
        script.runFor(2);
    }

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void returningNodesAcknowledgeNothingOfTheirOwnBesideASurvivorThatIsInReach() {
        forceAReplacedNode();
        script.start(0, 1, 3);
        List<Transfer> acknowledged = depositThrough(0, 1, 3);
        script.awaitWell();
        assertKept(acknowledged);
    }

    /** They cannot tell this from a loss of power with no force request after it, in which they must serve. */
    @Test
    void returningNodesServeWhileTheSurvivorIsOutOfReachAndTheirDepositsPayOnceWhenSentAgain() {
        forceAReplacedNode();
        cluster.isolate(2);
        script.start(0, 1, 3);
        List<Transfer> acknowledged = depositThrough(0, 1, 3);
        script.callers.awaitAnswers();
        cluster.simulation.network().heal();
        script.awaitWell();
        assertThat(script.balance("ann")).as("the balance of the survivor's history").isZero();
        assertThat(acknowledged).isNotEmpty().allMatch(deposit -> script.callers.await(deposit).succeeded());
        assertKept(acknowledged);
        assertThat(script.balance("ann")).isEqualTo(acknowledged.size());
    }

    @Test
    void anEarlierSurvivorThatWasForcedMoreOftenDoesNotOverruleTheOneThatServes() {
        forceOneNodeTwiceAndThenAnother();
        script.start(1);
        assertThat(script.callers.await(deposit("order")).status()).isEqualTo(201);
        script.runFor(30);

        cluster.invariants.forgetStates(0, 1);
        script.start(0);
        script.runFor(30);
        assertThat(script.balance("ann")).as("the balance").isOne();
        assertThat(script.problem(0, 0)).contains("from another forced quorum");

        emptyTheEarlierSurvivor();
        assertThat(script.callers.await(deposit("order")).replayed()).isTrue();
    }

    @Test
    void aShardRecoversFromALossOfPowerBesideAnEarlierSurvivorThatWasForcedMoreOften() {
        losePowerBesideAnEarlierSurvivor();
        assertThat(cluster.leadersOf(0)).as("the leaders while %s", script.problem(0, 0)).isNotEmpty()
                .doesNotContain(0);
        assertKept(List.of(deposit("order")));
    }

    /** Nobody can tell it from a later survivor whose clock was behind, beside which they must not serve. */
    @Test
    @KnownIssue(symptom = "the leaders while nodes \\[1, 2] hold the shard from another forced quorum.*not to be empty")
    void soItDoesThoughThatSurvivorHasNeverSeenTheOthersServe() {
        losePowerAndStartAnEarlierSurvivorToo();
        assertThat(cluster.leadersOf(0)).as("the leaders while %s", script.problem(0, 0)).isNotEmpty();
    }

    @Test
    void thatShardServesWithAllItsPaymentsOnceSuchASurvivorHasAnEmptyDisk() {
        losePowerAndStartAnEarlierSurvivorToo();
        assertThat(cluster.leadersOf(0)).doesNotContain(0);
        emptyTheEarlierSurvivor();
        assertKept(List.of(deposit("order")));
    }

    @Test
    void suchASurvivorThatHasSeenTheOthersServeLeadsAgainOnlyByAForceRequest() {
        losePowerBesideAnEarlierSurvivor();
        script.kill(1, 2);
        for (int lost : List.of(1, 2)) {
            cluster.invariants.excuseLoss(lost);
            cluster.erase(lost);
        }
        script.start(1, 2);
        script.runFor(30);
        assertThat(cluster.leadersOf(0)).isEmpty();
        assertThat(script.problem(0, 0)).contains("has seen the shard served from another forced quorum");

        script.forceWithMap(0, 0);
        script.awaitWell();
    }

    @Test
    void aShardThatLostPowerBesideAnEarlierSurvivorServesWithAllItsPaymentsOnceThatHasAnEmptyDisk() {
        losePowerBesideAnEarlierSurvivor();
        assertThat(cluster.leadersOf(0)).doesNotContain(0);
        emptyTheEarlierSurvivor();
        assertKept(List.of(deposit("order")));
        assertThat(script.balance("ann")).isOne();
    }

    @Test
    void anEarlierSurvivorThatWasForcedMoreOftenDoesNotSpreadItsMap() {
        forceOneNodeTwiceAndThenAnother();
        script.start(1);
        ClusterMap grown = script.change(2, map -> cluster.adding(map, 3, null));
        script.runFor(5);

        cluster.invariants.forgetStates(0, 1);
        script.start(0);
        script.runFor(10);
        assertThat(cluster.running()).hasSize(3)
                .allSatisfy(node -> assertThat(node.map().members()).isEqualTo(grown.members()));
    }

    @Test
    void anEmptyReplicaThatHasOnlyHeardOfAnEarlierSurvivorIsDeletedOnceItsShardHasMoved() throws IOException {
        script.add(0, 3, null);
        script.awaitWell();
        List<Integer> holders = cluster.map().holdersOf(0);
        assertThat(holders).containsExactlyInAnyOrder(0, 1, 2);
        script.kill(1, 2, 3);
        for (int times = 0; times < 2; times++) {
            script.forceWithMap(0, 0);
            script.runFor(10);
            cluster.machine(0).losePower();
            script.start(0);
        }
        script.start(1);
        script.runFor(5);
        assertThat(cluster.status(1, 0).orElseThrow().forcedQuorums()).isEqualTo(2);
        script.kill(0, 1);
        cluster.invariants.forgetStates(0, 1);
        script.start(2, 3);
        script.forceWithMap(2, 0);
        script.add(2, 4, 0);
        script.add(2, 5, null);
        script.change(2, map -> map.draining(1));
        cluster.demand("the move", () -> !cluster.map().holdersOf(0).contains(1));

        script.start(1);
        script.runFor(30);
        assertThat(Consensus.hasLog(NodeProcess.directoryOn(cluster.machine(1).disk()).consensus(), 0))
                .as("whether node 1 still has files of the shard").isFalse();
    }

    @Test
    void aForcedQuorumOverrulesTheMapOfAnEarlierOneThatWrongClocksDatedLater() {
        script.kill(1, 2);
        cluster.machine(0).shiftClock(Duration.ofDays(2));
        script.forceWithMap(0, 0);
        script.runFor(2);
        cluster.machine(0).shiftClock(Duration.ofDays(-2));
        script.start(1, 2);
        script.awaitWell();
        ClusterMap known = script.recorded;
        script.kill(2);
        script.change(0, map -> cluster.adding(map, 3, null));
        script.runFor(2);

        script.kill(0, 1);
        script.recorded = known;
        script.start(2);
        script.forceWithMap(2, 0);
        script.runFor(2);
        script.start(0, 1);
        script.runFor(5);
        assertThat(cluster.running()).hasSize(3)
                .allSatisfy(node -> assertThat(node.map().members()).isEqualTo(known.members()));
    }

    @Test
    void aNodeThatMeetsSuchASurvivorFirstStillJoinsTheShardThatServes() {
        forceOneNodeTwiceAndThenAnother();
        cluster.simulation.network().cut(1, 2);
        script.start(0, 1);
        script.runFor(10);
        cluster.simulation.network().heal();
        script.runFor(40);
        assertThat(cluster.status(2, 0).orElseThrow().members()).containsExactly(1, 2);
        assertThat(script.problem(0, 0)).contains("from another forced quorum");
    }

    @Test
    void neitherSuchASurvivorNorThePresentOneIsForcedWhileTheOtherRuns() {
        losePowerAndStartAnEarlierSurvivorToo();
        for (int node : List.of(0, 2)) {
            script.requestForceWithMap(node, 0);
            script.assertDeclined(node, 0, "Stop whichever nodes the latest force request took for gone");
        }
        script.kill(0);
        assertKept(List.of(deposit("order")));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "-1, false", "-1, true"})
    void aNodeThatHoldsNothingButSuchASurvivorsLineageHoldsUpNoForceRequestAndUndoesNone(int clockDays,
            boolean missesIt) {
        forceOneNodeTwiceAndThenAnother();
        script.callers.await(deposit("order"));
        cluster.simulation.network().cut(1, 2);
        script.start(0, 1);
        script.runFor(10);
        script.kill(0);
        cluster.machine(2).losePower();
        cluster.simulation.network().heal();
        assertThat(cluster.status(1, 0).orElseThrow().forcedQuorums()).isEqualTo(2);

        cluster.invariants.forgetStates(0, 1);
        cluster.machine(2).shiftClock(Duration.ofDays(clockDays));
        if (missesIt) script.kill(1);
        script.start(2);
        script.forceWithMap(2, 0);
        script.start(1);
        script.runFor(20);
        assertKept(List.of(deposit("order")));
    }

    @Test
    void aNodeThatHoldsNothingHoldsUpNoSurvivorsForceRequestThoughItsLineageLooksLater() {
        script.kill(2);
        cluster.machine(2).shiftClock(Duration.ofMinutes(-5));
        cluster.simulation.network().cut(0, 2);
        aNodeThatHoldsNothingButSuchASurvivorsLineageHoldsUpNoForceRequestAndUndoesNone(0, false);
    }

    private void emptyTheEarlierSurvivor() {
        script.kill(0);
        cluster.invariants.excuseLoss(0);
        cluster.erase(0);
        script.start(0);
        script.awaitWell();
    }

    private void losePowerBesideAnEarlierSurvivor() {
        serveWithoutAnEarlierSurvivor();
        script.start(0);
        script.runFor(5);
        losePowerAndStartAll();
    }

    private void losePowerAndStartAnEarlierSurvivorToo() {
        serveWithoutAnEarlierSurvivor();
        losePowerAndStartAll();
    }

    private void serveWithoutAnEarlierSurvivor() {
        forceOneNodeTwiceAndThenAnother();
        script.start(1);
        script.callers.await(deposit("order"));
        script.runFor(30);
        cluster.invariants.forgetStates(0, 1);
    }

    private void losePowerAndStartAll() {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        script.start(0, 1, 2);
        script.runFor(30);
    }

    private void forceOneNodeTwiceAndThenAnother() {
        script.kill(1, 2);
        script.forceWithMap(0, 0);
        script.kill(0);
        script.runFor(8);
        script.start(0);
        script.forceWithMap(0, 0);
        script.runFor(10);
        script.kill(0);
        cluster.invariants.forgetStates(0, 1);
        script.start(2);
        script.forceWithMap(2, 0);
    }

    /** The survivor is then none of the voters that the lost nodes know of. */
    private void forceAReplacedNode() {
        script.kill(2);
        script.add(0, 3, 2);
        script.awaitWell();
        script.kill(0, 1, 3);
        script.start(2);
        script.forceWithMap(2, 0);
        assertThat(script.balance("ann")).isZero();
    }

    /** Tries for five seconds, and returns the deposits that succeeded. */
    private List<Transfer> depositThrough(int... nodes) {
        List<Transfer> acknowledged = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            for (int node : nodes) {
                Transfer deposit = deposit(round + "-" + node);
                script.callers.once(node, deposit).thenAccept(reply -> {
                    if (reply.status() == 201) acknowledged.add(deposit);
                });
            }
            cluster.scheduler.runFor(Duration.ofMillis(50));
        }
        return acknowledged;
    }

    private void assertKept(List<Transfer> acknowledged) {
        script.callers.awaitAnswers();
        assertThat(acknowledged).isNotEmpty();
        assertThat(
                acknowledged.stream().filter(deposit -> !script.callers.await(deposit).replayed()).map(Transfer::key))
                .as("the acknowledged deposits that were lost").isEmpty();
    }

    private static Transfer deposit(String key) {
        return new Transfer(key, "funding:USD", "ann", 1, "USD");
    }
}
