package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.SlotMove;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/** Shard 0 is forced on node 2, whose cluster map is out of date, while the other shard answers or does not. */
final class ForcedMapTest {
    private static final List<String> CUSTOMERS = IntStream.range(0, 12).mapToObj(number -> "c" + number).toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noShardIsFoundedUntilEveryNodeKnowsOfIt(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            script.kill(2);
            script.change(0, map -> map.withShards(2));
            script.runFor(20);
            assertThat(cluster.running()).allMatch(node -> node.status(1) == null);
            assertThat(script.node(cluster.leadersOf(0).getFirst()).report().problems()).singleElement().asString()
                    .contains("wait until the nodes [2] have recorded them");

            script.start(2);
            script.awaitWell();
            assertThat(cluster.running()).allMatch(node -> node.report().problems().isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noShardIsGivenSlotsUntilEveryNodeKnowsThatItRunsOrIsDrained(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("a founder", () -> cluster.running().stream().anyMatch(node -> node.status(1) != null));
            script.kill(2);
            script.runFor(20);
            assertThat(cluster.leadersOf(1)).hasSize(1);
            assertThat(cluster.map().slotsAfterMove().shards()).isOne();

            script.change(0, map -> map.draining(2));
            script.awaitWell();
        }
    }

    /** The next leader of shard 0 calls the roll again, and waits for the dead one. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aFoundingGoesOnIfTheRollsCallerDiesInTheMiddle(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            script.runFor(10);
            int caller = cluster.leadersOf(0).getFirst();
            script.change(caller, map -> map.withShards(2));
            LongSupplier founders = () -> cluster.running().stream().filter(node -> node.status(1) != null).count();
            List<Integer> late = List.of(4, 5);
            cluster.simulation.network()
                    .lose(message -> message.from() == caller && late.contains(message.to())
                            && requireNonNull(script.node(caller).report().knownMapVersion()) > 0);
            cluster.demand("a founder", () -> founders.getAsLong() > 0);
            script.kill(caller);
            assertThat(founders.getAsLong()).isOne();
            cluster.simulation.network().lose(_ -> false);
            script.runFor(20);
            assertThat(cluster.leadersOf(1)).hasSize(1);
            assertThat(cluster.map().slotsAfterMove().shards()).isOne();

            script.change(3, map -> map.draining(caller));
            script.awaitWell();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSurvivorThatMissedMovesIsDeclinedAndDoesNotAnswerForTheirSlots(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            openAccounts(script);
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("the first move", () -> cluster.map().moving() != null);
            script.kill(2);
            cluster.demand("even slots", () -> cluster.map().areSlotsEven());
            Map<Transfer, Reply> paid = payOnShardOne(script);

            script.kill(0, 1, 3, 4, 5);
            script.start(2);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "no replica of shard 1");
            assertNoAnswers(script, paid);

            script.start(3, 4, 5);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "lacks the handover of slots");
            script.start(0, 1);
            script.awaitWell();
            assertKept(script, paid);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aDamagedMapDoesNotBringBackTheFirstOne(long seed) throws IOException {
        try (var script = new Script(seed)) {
            grow(script);
            Map<Transfer, Reply> paid = payOnShardOne(script);
            script.kill(0, 1, 2, 3, 4, 5);
            Files.write(NodeProcess.directoryOn(script.cluster.machine(2).disk()).latestMap(), new byte[64]);

            script.start(2);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "no replica of shard 1");
            script.start(3, 4, 5);
            script.force(2, 0);
            assertKept(script, paid);
            assertThat(script.node(2).map().members()).hasSize(6);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShardThatHasMovedKeepsItsReplicasAndTheirNumbers(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            grow(script);
            script.kill(2);
            for (int old = 3; old < 6; old++)
                script.add(0, old + 3, old);
            cluster.demand("the move", () -> cluster.map().isSettled());
            assertThat(cluster.map().holdersOf(1)).containsExactlyInAnyOrder(6, 7, 8);
            Map<Transfer, Reply> paid = payOnShardOne(script);

            script.kill(0, 1, 3, 4, 5, 6, 7, 8);
            script.start(2);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "no replica of shard 1");
            script.start(6, 7, 8);
            script.force(2, 0);
            script.kill(6, 7, 8);
            script.runFor(2);
            assertThat(script.node(2).report().problems()).singleElement().asString()
                    .contains("waits to hear from the leaders of the shards [1]");
            var addition = script.node(2).change(map -> cluster.adding(map, 20, 0));
            cluster.demand("an answer", addition::isDone);
            assertThat(addition).as("the map may not change before it is recovered").isCompletedExceptionally();

            script.start(6, 7, 8);
            assertKept(script, paid);
            script.start(0, 1);
            script.awaitWell();
            assertThat(cluster.map().holdersOf(1)).containsExactlyInAnyOrder(6, 7, 8);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aNodeWhoseAdditionWasLostIsTakenBack(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            script.kill(2);
            script.add(0, 3, null);
            script.add(0, 4, null);
            script.runFor(3);
            script.kill(0, 1, 3, 4);
            script.start(2);
            script.force(2, 0);
            script.runFor(3);
            assertThat(script.node(2).map().members()).hasSize(3);

            script.start(4);
            cluster.demand("node 4's return", () -> script.node(2).map().members().size() == 5);
            script.start(0, 1, 3);
            script.awaitWell();
            assertThat(cluster.map().present()).map(Member::id).containsExactly(0, 1, 2, 3, 4);
        }
    }

    @Test
    void growthGoesOnAfterShardsWithNoSlotsYetAreForced() {
        try (var script = new Script(1)) {
            openAccounts(script);
            script.change(0, map -> map.withShards(3));
            script.cluster.demand("a move", () -> script.cluster.map().moving() != null
                    && script.node(2).map().placements().getLast().isSettled());
            script.kill(0, 1);
            script.force(2, 0, 1, 2);
            script.start(0, 1);
            script.awaitWell();
        }
    }

    /** Node 2's disk is just what it would be in a cluster that never grew, so only the force request's map can tell it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasDrainedWhileItWasDownDoesNotAnswerForLaterShards(boolean commandInterrupted) {
        forceADrainedNode(commandInterrupted, ForcedMapTest::assertDeclinedWithMap);
    }

    /** No force request can tell this from a cluster that never grew, and whose other nodes are destroyed. */
    @Test
    void aDrainedNodeTakesLaterShardsKeysForNewIfTheForceRequestsMapIsOldAndNoOtherNodeAnswers() {
        try (var script = new Script(1)) {
            Map<Transfer, Reply> paid = loseAllButADrainedNode(script, false, _ -> {});
            script.requestForce(2, 0);
            script.runFor(10);
            for (Transfer transfer : paid.keySet()) {
                for (boolean again : List.of(false, true)) {
                    CompletableFuture<Reply> reply = script.callers.once(2, transfer);
                    script.callers.awaitAnswers();
                    assertThat(reply.join().status()).isEqualTo(201);
                    assertThat(reply.join().replayed()).isEqualTo(again);
                }
            }
        }
    }

    @Test
    void aForceRequestWithAnOldMapIsDeclinedIfTheArchiveHasMovedAndShowsTheGrowth() {
        var moved = new SimulatedStore(() -> 0);
        forceADrainedNode(false, cluster -> {
            cluster.bucket.apart.put("s3://moved", _ -> moved);
            for (ArchiveSettings next : List.of(Bucket.SETTINGS, new ArchiveSettings("s3://moved", 1))) {
                var changed = cluster.process(0).change(map -> map.withArchive(next));
                cluster.scheduler.runFor(Duration.ofSeconds(10));
                assertThat(changed).isCompleted();
            }
        }, script -> {
            script.terms = new ArchiveTerms(Bucket.SETTINGS.location(), null);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "shows a shard 1");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aForceRequestWithAnOldMapIsDeclinedIfOneNodeThatKnowsOfTheGrowthAnswers(int informed) {
        forceADrainedNode(false, script -> {
            script.start(informed);
            script.requestForce(2, 0);
            script.runFor(130);
            script.assertDeclined(2, 0, "");
        });
    }

    /** The new shard cannot be founded without shard 0, so the word of a node that was staying must do. */
    @Test
    void aLeavingSurvivorsLastEntriesWaitForNoShardThatWasNeverFounded() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            openAccounts(script);
            script.add(0, 3, null);
            script.awaitWell();
            int survivor = cluster.leadersOf(0).getFirst();
            int[] lost = cluster.map().holdersOf(0).stream().filter(id -> id != survivor).mapToInt(id -> id).toArray();
            SlotMap grown = SlotMove.afterAll(cluster.map().slots(), 2);
            var late = new OpenAccount(Script.accountIn("late", slot -> grown.shardOf(slot) == 1), "customer", "USD", 5,
                    0);
            script.kill(3);
            IntStream.of(lost).forEach(id -> cluster.simulation.network().cut(survivor, id));
            script.callers.once(survivor, late);
            script.runFor(4);
            script.kill(survivor);
            cluster.simulation.network().heal();
            script.change(lost[0], map -> map.withShards(2).draining(survivor));
            script.kill(lost);
            script.start(survivor, 3);
            script.forceWithMap(survivor, 0);
            assertThat(script.callers.await(late).replayed()).isTrue();
        }
    }

    /** They learn the survivor's map, and may even restart with it. */
    @Test
    void nodesOnEmptyDisksDoNotVouchThatAShardWasNeverFounded() {
        forceADrainedNode(true, script -> {
            List<Integer> sound = script.cluster.map().holdersOf(1);
            int[] emptied = IntStream.of(0, 1, 3, 4, 5).filter(id -> !sound.contains(id)).toArray();
            IntStream.of(emptied).forEach(script.cluster::erase);
            script.start(emptied);
            assertDeclinedWithMap(script);
            script.kill(emptied);
            script.start(emptied);
            assertDeclinedWithMap(script);
            script.kill(emptied);
        });
    }

    /** They can become whole only by reading shard 0, which waits for their word. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesOnEmptyDisksVouchIfNoOtherNodeIsLeft(boolean oneStartsLate) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            openAccounts(script);
            script.add(0, 3, 2);
            script.kill(1, 3);
            script.change(0, map -> map.withShards(2));
            script.runFor(2);
            script.kill(0);
            script.requestForceWithMap(2, 0);
            script.assertDeclined(2, 0, "on empty disks");

            IntStream.of(0, 1).forEach(cluster::erase);
            script.start(0, 1);
            if (oneStartsLate) {
                // Node 3 may hold the new shard.
                script.requestForceWithMap(2, 0);
                script.assertDeclined(2, 0, "Start every node");
            }
            script.start(3);
            script.forceWithMap(2, 0);
            cluster.demand("the growth", () -> cluster.map().slots().shards() == 2);
            assertThat(script.callers.await(new ReadAccount(CUSTOMERS.getFirst(), null)).status()).isEqualTo(200);
        }
    }

    /** The force request's map has them as about to start, but they have since started, and one holds the new shard's last copy. */
    @Test
    void nodesThatWereBeingAddedMayBeLeft() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            openAccounts(script);
            script.kill(2);
            for (int id : List.of(3, 4, 5))
                script.change(0, map -> cluster.adding(map, id, id == 3 ? 2 : null));
            ClusterMap requested = script.change(0, map -> map.withShards(2));
            List.of(3, 4, 5).forEach(id -> cluster.setUp(requested.member(id), requested));
            script.awaitWell();
            assertThat(cluster.map().holdersOf(1)).containsExactlyInAnyOrder(0, 1, 3);
            script.recorded = requested;
            Map<Transfer, Reply> paid = payOnShardOne(script);

            script.kill(0, 1, 3, 4, 5);
            IntStream.of(0, 1).forEach(cluster::erase);
            script.start(0, 1, 2);
            script.requestForceWithMap(2, 0);
            script.runFor(20);
            assertNoAnswers(script, paid);

            script.start(3, 4, 5);
            script.requestForceWithMap(2, 0);
            script.force(3, 1);
            assertKept(script, paid);
        }
    }

    /** Such a node takes its map for whole, as does one of 0.4.0 on an empty disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeOnAnOldCopyOfItsDiskDoesNotVouchThatAShardWasNeverFounded(boolean isAFounder) {
        Map<Integer, SimulatedDisk.Snapshot> copies = new HashMap<>();
        forceADrainedNode(true,
                cluster -> cluster.ids().forEach(id -> copies.put(id, cluster.machine(id).disk().snapshot())),
                script -> {
                    List<Integer> founders = script.cluster.map().holdersOf(1);
                    int old = IntStream.of(0, 1, 3, 4, 5).filter(id -> founders.contains(id) == isAFounder).max()
                            .orElseThrow();
                    script.cluster.machine(old).disk().restore(requireNonNull(copies.get(old)));
                    script.start(old);
                    assertDeclinedWithMap(script);
                });
    }

    private static void assertDeclinedWithMap(Script script) {
        script.requestForceWithMap(2, 0);
        script.assertDeclined(2, 0, "no replica of shard 1");
    }

    private static void forceADrainedNode(boolean commandInterrupted, Consumer<Script> forceRequest) {
        forceADrainedNode(commandInterrupted, _ -> {}, forceRequest);
    }

    private static void forceADrainedNode(boolean commandInterrupted, Consumer<Cluster> beforeTheGrowth,
            Consumer<Script> forceRequest) {
        try (var script = new Script(1)) {
            Map<Transfer, Reply> paid = loseAllButADrainedNode(script, commandInterrupted, beforeTheGrowth);
            forceRequest.accept(script);
            script.runFor(10);
            assertNoAnswers(script, paid);

            script.start(0, 1, 3, 4, 5);
            assertKept(script, paid);
        }
    }

    private static Map<Transfer, Reply> loseAllButADrainedNode(Script script, boolean commandInterrupted,
            Consumer<Cluster> beforeTheGrowth) {
        openAccounts(script);
        script.kill(2);
        script.addACell();
        script.cluster.demand("the new nodes", () -> script.cluster.map().present().stream()
                .allMatch(node -> node.state() == Member.State.ACTIVE));
        beforeTheGrowth.accept(script.cluster);
        ClusterMap requested = script.change(0, map -> map.draining(2).withShards(2));
        script.awaitWell();
        if (commandInterrupted) script.recorded = requested;
        Map<Transfer, Reply> paid = payOnShardOne(script);

        script.kill(0, 1, 3, 4, 5);
        script.start(2);
        return paid;
    }

    private static void openAccounts(Script script) {
        CUSTOMERS.forEach(id -> script.callers.await(new OpenAccount(id, "customer", "USD", 1000, 0)));
    }

    private static void grow(Script script) {
        openAccounts(script);
        script.growToTwoCells();
        assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(3, 4, 5);
    }

    /** Each key is tagged with its payer, so shard 1 has all of these transactions and their reservations. */
    private static Map<Transfer, Reply> payOnShardOne(Script script) {
        Map<Transfer, Reply> paid = new LinkedHashMap<>();
        for (String id : CUSTOMERS) {
            if (script.cluster.map().slots().shardOf(SlotMap.slotOf(id)) != 1) continue;
            var transfer = new Transfer("{" + id + "}order", id, "funding:USD", 600, "USD");
            paid.put(transfer, script.callers.await(transfer));
        }
        assertThat(paid.values()).isNotEmpty().allMatch(reply -> reply.status() == 201);
        return paid;
    }

    private static void assertNoAnswers(Script script, Map<Transfer, Reply> paid) {
        for (Transfer transfer : paid.keySet()) {
            for (Operation request : List.of(transfer, new ReadAccount(transfer.from(), null),
                    new Operation.TakeSnapshot())) {
                CompletableFuture<Reply> reply = script.callers.once(2, request);
                script.callers.awaitAnswers();
                assertThat(reply.join().unknown()).as("%s gets %s", request, reply.join()).isTrue();
            }
        }
    }

    private static void assertKept(Script script, Map<Transfer, Reply> paid) {
        paid.forEach((transfer, first) -> {
            Reply again = script.callers.await(transfer);
            assertThat(again.replayed()).as("%s gets %s", transfer, again).isTrue();
            assertThat(again.body()).isEqualTo(first.body());
        });
    }
}
