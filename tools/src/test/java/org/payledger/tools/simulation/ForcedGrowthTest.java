package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.archive.RestorePoint;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;

/** Replicas are lost, or a backup is taken, while the cluster grows. */
final class ForcedGrowthTest {
    @Test
    void aShardThatHasNoSlotsYetHoldsUpNoMending() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.callers.await(new OpenAccount("ann", "customer", "USD", 1000, 0));
            script.change(0, map -> map.withShards(3));
            cluster.demand("the first move",
                    () -> script.node(0).map().moving() != null && !cluster.leadersOf(2).isEmpty());
            assertThat(cluster.map().slotsAfterMove().shards()).isEqualTo(2);
            script.kill(1, 2);
            script.runFor(8);
            IntStream.range(0, 3).forEach(shard -> cluster.requestForce(0, shard, List.of(1, 2)));
            script.runFor(15);
            assertThat(script.callers.await(new ReadAccount("ann", null)).status()).isEqualTo(200);
        }
    }

    /** The archive of release 0.7.0 leaves it out. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aLedgerThatIsRestoredWithOrWithoutAForcedShardThatHadNoSlotsCanBeForcedAndMended(int shards)
            throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Cluster cluster = archive.cluster;
            archive.script.change(0, map -> map.withShards(3));
            cluster.demand("the first move",
                    () -> archive.script.node(0).map().moving() != null && !cluster.leadersOf(2).isEmpty());
            archive.script.kill(1, 2);
            archive.script.force(0, 0, 1, 2);
            long time = archive.depositAndShip();
            RestorePoint whole = archive.planner().at(time).point();
            assertThat(whole.shards()).as("the shards that may hold anything").isEqualTo(3);
            RestorePoint.Replays replays = requireNonNull(whole.replays());
            var point = new RestorePoint(time, whole.rules(), whole.genesis(), whole.slots(), whole.cuts(),
                    new RestorePoint.Replays(replays.cluster(), replays.shards().subList(0, shards)), whole.source(),
                    whole.days());

            assertThat(archive.balanceAt(point, restored -> {
                restored.demand("a cluster that is well", restored::isWell);
                List.of(1, 2).forEach(id -> restored.machine(id).kill());
                restored.scheduler.runFor(Duration.ofSeconds(8));
                IntStream.range(0, 3).forEach(shard -> restored.requestForce(0, shard, List.of(1, 2)));
                restored.demand("the mending", restored::isMended);
            })).isOne();
        }
    }

    /** No force request has to ask that shard, so it must remember nothing that the rival could later be held to. */
    @Test
    void aShardThatWasForcedBeforeItHadSlotsHoldsNothingAgainstARivalThatDidNotAskIt() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.callers.await(new OpenAccount("ann", "customer", "USD", 0, 0));
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("its first leader", () -> !cluster.leadersOf(1).isEmpty());
            script.kill(1, 2, 4, 5);
            script.requestForceWithMap(3, 1);
            script.forceWithMap(0, 0);
            script.assertObeyed(3, 1);
            var deposit = new Transfer("deposit", "funding:USD", "ann", 5, "USD");
            script.callers.await(deposit);
            script.runFor(5);
            assertThat(cluster.map().isFounding(1)).isTrue();

            script.kill(0, 3);
            cluster.erase(0);
            cluster.invariants.forgetStates(0, 1);
            script.start(1);
            script.forceWithMap(1, 0);
            script.start(0, 2, 3, 4, 5);
            script.awaitWell();
            script.callers.await(deposit);

            script.kill(0, 2);
            script.forceWithMap(1, 0);
            script.callers.await(deposit);
            assertThat(script.balance("ann")).isEqualTo(5);
        }
    }

    /** The survivor may be the follower that a leader sends its entries to last. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void anyReplicaThatWasInTouchCanBeForcedInTheMiddleOfAGrowth(int turn) {
        try (var script = new Script(turn)) {
            Cluster cluster = script.cluster;
            List<String> customers = IntStream.range(0, 12).mapToObj(number -> "c" + number).toList();
            customers.forEach(id -> script.callers.await(new OpenAccount(id, "customer", "USD", 1000, 0)));
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("the end of a move", () -> cluster.map().slots().shards() == 2);
            int survivor = turn % 6;
            int[] lost = cluster.map().holdersOf(survivor / 3).stream().filter(id -> id != survivor).mapToInt(id -> id)
                    .toArray();
            script.kill(lost);
            script.forceWithMap(survivor, survivor / 3);
            script.start(lost);
            script.awaitWell();
            new Owners(cluster).awaitAgreement();
            assertThat(customers).allMatch(id -> script.balance(id) == 1000);
        }
    }

    /** A ledger starts like this if its backup took the map before a move, and the shards after it. */
    @Test
    void slotsThatAreAheadOfTheMapAtAStartAreMovedBack() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            script.runFor(1);
            var moved = new CompletableFuture<>();
            script.node(0).enter(new SplittableRandom(1),
                    gateway -> gateway.moveSlots(0, 1000, 1).thenAccept(moved::complete));
            cluster.demand("the move", moved::isDone);
            script.kill(0, 1, 2);
            script.start(0, 1, 2);
            script.awaitWell();
            new Owners(cluster).awaitAgreement();
        }
    }

    @Test
    void movesThatBothTheirSidesHaveLostAreMadeAgain() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.change(0, map -> map.withShards(2));
            cluster.demand("the first move", () -> cluster.map().moving() != null);
            script.kill(2);
            cluster.demand("the end of the growth", () -> cluster.map().areSlotsEven());
            script.recorded = cluster.map();
            script.kill(0, 1);
            script.start(2);
            script.forceWithMap(2, 0, 1);
            script.start(0, 1);
            script.awaitWell();

            new Owners(cluster).awaitAgreement();
        }
    }

    @Test
    void aTargetThatLostMovesWhichAThirdShardRemembersIsDeclined() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.growToTwoCells();
            script.change(0, map -> map.withShards(3));
            cluster.demand("the first move", () -> cluster.map().moving() != null);
            List<Integer> cell = cluster.map().holdersOf(2);
            List<Integer> shards = cluster.map().shardsOn(cell.getFirst());
            assertThat(shards).hasSize(2);
            script.kill(cell.getFirst());
            cluster.demand("the end of the growth", () -> cluster.map().areSlotsEven());
            script.runFor(2);
            script.kill(cell.get(1), cell.get(2));
            script.start(cell.getFirst());
            script.requestForce(cell.getFirst(), shards.getFirst(), shards.getLast());
            script.assertDeclined(cell.getFirst(), 2, "lacks the arrival of slots");
            script.start(cell.get(1), cell.get(2));
            script.awaitWell();
            new Owners(cluster).awaitAgreement();
        }
    }
}
