package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.Member.State;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.simulation.Invariants.Excuse;

/** An operator's change ends, or the nodes say why it cannot. */
final class ReshapingTest {
    @Test
    void aNodeWhoseCopyKeepsFailingCanBeDrained() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            for (int number = 0; number < 100; number++)
                script.callers.await(new OpenAccount("c" + number, "customer", "USD", 1, 0));
            // It answers its leader, so it is not given up, and the log never reaches it.
            cluster.simulation.network().lose(message -> message.to() == 3 && message.payload().length > 2_000);
            script.add(0, 3, 2);
            script.runFor(30);
            assertThat(cluster.map().placements().getFirst().joining()).isEqualTo(3);

            script.add(0, 4, null);
            cluster.demand("node 4", () -> cluster.map().member(4).state() == State.ACTIVE);
            script.change(0, map -> map.draining(3));
            script.awaitWell();
            assertThat(cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 4);
        }
    }

    @Test
    void aReplacementTakesOverWhileTooFewNodesAreActive() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.kill(1, 2);
            script.force(0, 0);
            assertThat(cluster.await(() -> stateOf(cluster.map()).contains(State.DEAD), Duration.ofMinutes(11)))
                    .isTrue();

            script.add(0, 3, stateOf(cluster.map()).lastIndexOf(State.ACTIVE));
            cluster.demand("the replacement", () -> cluster.map().isSettled());
            assertThat(cluster.status(0, 0).orElseThrow().members()).containsExactly(0, 3);
        }
    }

    /** The node closes the replica first, and then finds nobody to compare it with. */
    @Test
    void aReplicaThatCouldNotBeDeletedHoldsUpNoForceRequest() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            script.addACell();
            cluster.demand("the move", () -> List.of(3, 4, 5).containsAll(cluster.map().holdersOf(0)));
            int former = Stream.of(0, 1, 2).filter(id -> cluster.status(id, 0).isPresent()).findAny().orElseThrow();
            // The comparison follows within a few milliseconds, so this looks after every event.
            assertThat(cluster.scheduler.runUntil(() -> cluster.status(former, 0).isEmpty(), Duration.ofMinutes(2)))
                    .isTrue();
            int survivor = cluster.leadersOf(0).getFirst();
            script.kill(3, 4, 5);
            cluster.demand("the failure",
                    () -> script.node(former).report().problems().toString().contains("cannot dispose"));

            script.start(survivor);
            script.forceWithMap(survivor, 0);
            cluster.stopped().forEach(script::start);
            script.awaitWell();
            cluster.demand("the deletion",
                    () -> script.node(former).report().problems().isEmpty() && cluster.status(former, 0).isEmpty());
        }
    }

    /** The new shards wait until shard 0 has left the dead node, so that copy must not wait for them. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aDeadNodeIsReplacedWhileNewShardsWaitForIt(int shards) {
        try (var script = new Script(1)) {
            script.kill(2);
            script.runFor(3);
            script.change(0, map -> map.withShards(shards));
            script.runFor(10);

            script.add(0, 3, 2);
            script.awaitWell();
            assertThat(script.cluster.map().member(2).state()).isEqualTo(State.REMOVED);
            assertThat(script.cluster.map().slots().shards()).isEqualTo(shards);
        }
    }

    @Test
    void aDeadNodeIsDrainedWhileNewShardsWaitForIt() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            int dead = cluster.map().holdersOf(0).getLast();
            script.kill(dead);
            script.runFor(3);
            script.change(3, map -> map.withShards(6));
            script.runFor(10);
            assertThat(script.node(cluster.leadersOf(0).getFirst()).report().problems()).singleElement().asString()
                    .contains("wait until the nodes [" + dead + "]");

            script.change(3, map -> map.draining(dead));
            script.awaitWell();
            assertThat(cluster.map().member(dead).state()).isEqualTo(State.REMOVED);
            assertThat(cluster.map().slots().shards()).isEqualTo(6);
        }
    }

    @Test
    void aNewShardThatLostItsFoundersWhileItWaitedNeedsNoForceRequest() {
        try (var script = new Script(1)) {
            loseTheFoundersWhileTheyWait(script);
            script.runFor(30);
            assertThat(script.cluster.leadersOf(1)).as("its leaders").isNotEmpty();
            script.awaitWell();
            assertThat(script.cluster.map().member(2).state()).isEqualTo(State.REMOVED);
        }
    }

    @Test
    void aNewShardThatLostItsFoundersAsItStartedNeedsNoForceRequest() {
        try (var script = new Script(1)) {
            loseTheFoundersAsTheyStart(script);
            assertThat(script.cluster.leadersOf(1)).as("its leaders").isNotEmpty();
            script.awaitWell();
            assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(0, 1, 3);
        }
    }

    /** Like any shard, it cannot stand a death and a reboot at once. */
    @Test
    void aNewShardThatLostItsFoundersAsItStartedCanBeForced() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("its start", () -> cluster.status(3, 1).isPresent());
            script.kill(5);
            cluster.machine(4).losePower();
            script.start(4);
            script.add(0, 6, 5);
            script.runFor(30);
            assertThat(cluster.map().isFounding(1)).isTrue();
            assertThat(cluster.leadersOf(1)).isEmpty();

            script.force(3, 1);
            script.awaitWell();
            assertThat(cluster.map().member(5).state()).isEqualTo(State.REMOVED);
        }
    }

    private static void loseTheFoundersWhileTheyWait(Script script) {
        Cluster cluster = script.cluster;
        script.runFor(3);
        script.change(0, map -> map.withShards(2));
        cluster.demand("its founders", () -> cluster.map().isFounding(1));
        script.kill(2);
        script.runFor(3);
        script.kill(1);
        script.start(1);
        script.runFor(10);
        script.add(0, 3, 2);
    }

    private static void loseTheFoundersAsTheyStart(Script script) {
        Cluster cluster = script.cluster;
        loseTheFoundersWhileTheyWait(script);
        cluster.demand("its start", () -> cluster.status(0, 1).isPresent() || cluster.status(1, 1).isPresent());
        cluster.machine(1).losePower();
        script.start(1);
        script.runFor(30);
    }

    @Test
    void aNewShardThatLostAllItsFoundersStartsOnEmptyDisksAtTheirAddresses() {
        try (var script = new Script(1)) {
            loseEveryFounder(script);
            List.of(3, 4, 5).forEach(script.cluster::erase);
            script.start(2, 3, 4, 5);
            script.awaitWell();
        }
    }

    @Test
    void aNewShardThatLostAllItsFoundersStartsOnOtherNodes() {
        try (var script = new Script(1)) {
            loseEveryFounder(script);
            script.start(2);
            drainTheFounders(script);
            script.awaitWell();
            script.start(3, 4, 5);
            script.runFor(20);
            assertThat(script.cluster.leadersOf(1)).hasSize(1).isSubsetOf(0, 1, 2);
            assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(0, 1, 2);
        }
    }

    @Test
    void foundersThatHaveStartedAreWaitedForThoughTheMapDoesNotShowIt() {
        try (var script = new Script(1)) {
            loseEveryFounderOnceStarted(script);
            script.runFor(20);
            assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(3, 4, 5);
            script.start(3, 4, 5);
            script.awaitWell();
        }
    }

    @Test
    void aNewShardThatHadStartedAndLostAllItsFoundersStartsOnOtherNodesOnceForced() {
        try (var script = new Script(1)) {
            loseEveryFounderOnceStarted(script);
            script.forceWithMap(0, 1);
            script.awaitWell();
            assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(0, 1, 2);
            String ann = Script.accountIn("ann", slot -> script.cluster.map().slots().shardOf(slot) == 1);
            script.callers.await(new Operation.OpenAccount(ann, "customer", "USD", 50, 0));
            assertThat(script.balance(ann)).isEqualTo(50);
        }
    }

    /** The others have been gone for so long that their clocks are forgotten. */
    @Test
    void aNewShardCanBeForcedOnItsLastFounder() {
        try (var script = new Script(1)) {
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            script.cluster.demand("its first leader", () -> !script.cluster.leadersOf(1).isEmpty());
            script.kill(4, 5);
            script.runFor(40);
            script.forceWithMap(3, 1);
            script.start(4, 5);
            script.awaitWell();
            assertThat(script.cluster.map().slots().shards()).isEqualTo(2);
        }
    }

    @Test
    void aFounderThatWasReplacedHoldsUpNoForceRequestForTheNewShard() {
        try (var script = new Script(1)) {
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            Cluster cluster = script.cluster;
            cluster.demand("its founders", () -> cluster.map().isFounding(1));
            List<Integer> founders = cluster.map().holdersOf(1);
            int replaced = founders.getLast();
            cluster.demand("the last founder's start", () -> cluster.status(replaced, 1).isPresent());
            cluster.demand("the first's", () -> cluster.status(founders.getFirst(), 1).isPresent());
            script.kill(replaced, founders.get(1));
            script.forceWithMap(founders.getFirst(), 1);
            script.add(0, 6, replaced);
            cluster.demand("the next founder",
                    () -> cluster.map().holdersOf(1).contains(6) && cluster.map().isFounding(1));
            script.kill(founders.getFirst(), 6);
            // It saves the map that has the shard elsewhere.
            script.start(replaced);
            script.runFor(10);
            script.kill(replaced);
            script.start(replaced, founders.getFirst());
            cluster.demand("the survivor's start", () -> cluster.status(founders.getFirst(), 1).isPresent());
            script.forceWithMap(founders.getFirst(), 1);
            script.start(founders.get(1), 6);
            script.awaitWell();
            assertThat(script.cluster.map().slots().shards()).isEqualTo(2);
        }
    }

    /** Another shard's force request may need its answer, while shard 0 waits for that force request. */
    @Test
    void aNewShardsFoundersReopenTheirLogsWithoutShardZero() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("every founder's start",
                    () -> List.of(3, 4, 5).stream().allMatch(id -> cluster.status(id, 1).isPresent()));
            assertThat(cluster.map().isFounding(1)).isTrue();
            script.kill(0, 1, 2, 3, 4, 5);
            script.start(3, 4, 5);
            cluster.demand("its leader", () -> !cluster.leadersOf(1).isEmpty());
            script.start(0, 1, 2);
            script.awaitWell();
            assertThat(cluster.map().slots().shards()).isEqualTo(2);
        }
    }

    private static void loseEveryFounderOnceStarted(Script script) {
        script.addACell();
        script.awaitWell();
        script.change(0, map -> map.withShards(2));
        script.cluster.demand("its first leader", () -> !script.cluster.leadersOf(1).isEmpty());
        script.kill(3, 4, 5);
        drainTheFounders(script);
        assertThat(script.cluster.map().isFounding(1)).isTrue();
    }

    private static void drainTheFounders(Script script) {
        List.of(3, 4, 5).forEach(node -> script.change(0, map -> map.draining(node)));
    }

    private static void loseEveryFounder(Script script) {
        script.addACell();
        script.awaitWell();
        script.kill(2);
        script.runFor(3);
        script.change(0, map -> map.withShards(2));
        script.cluster.demand("its founders", () -> script.cluster.map().isFounding(1));
        script.kill(3, 4, 5);
    }

    @Test
    void aSilentNodesReplicaIsRebuiltOnlyWhereTheHeapHasRoomForIt() {
        try (var script = new Script(1)) {
            script.add(0, 3, null);
            script.awaitWell();
            int silence = (int) Plan.calm().rebuildAfter().toSeconds() + 10;
            script.node(3).replicaRoom = 0;
            script.kill(2);
            script.runFor(silence);
            assertThat(script.cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 2);

            script.node(3).replicaRoom = 1;
            script.runFor(silence);
            assertThat(script.cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 3);
        }
    }

    @Test
    void aNodeIsGivenNothingUntilItTakesCallers() {
        try (var script = new Script(1)) {
            script.add(0, 3, 2);
            Runnable listen = script.cluster.process(3).warmUp();
            script.runFor(30);
            assertThat(script.cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 2);

            listen.run();
            script.awaitWell();
            assertThat(script.cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 3);
        }
    }

    @Test
    void aNewNodeOnAnothersDataSaysSoAndKeepsIt() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.kill(2);
            SimulatedDisk.Snapshot old = cluster.machine(2).disk().snapshot();
            script.add(0, 3, 2);
            cluster.demand("the replacement", () -> cluster.map().isSettled());

            script.add(0, 4, null);
            script.kill(4);
            cluster.machine(4).disk().restore(old);
            cluster.configure(4);
            cluster.invariants.excuse(4, Excuse.FOREIGN_DISK);
            script.start(4);
            script.runFor(20);
            assertThat(cluster.map().member(4).state()).isEqualTo(State.JOINING);
            assertThat(script.node(4).isHealthy()).isFalse();
            assertThat(script.node(4).report().problems()).singleElement().asString()
                    .contains("holds the data of node 2");
        }
    }

    private static List<State> stateOf(ClusterMap map) {
        return map.members().stream().map(Member::state).toList();
    }
}
