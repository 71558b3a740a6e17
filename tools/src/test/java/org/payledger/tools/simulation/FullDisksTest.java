package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.server.cluster.Placement;
import org.payledger.tools.chaos.history.Operation.OpenAccount;

/** The cluster changes its shape while some disks say that they are full. */
final class FullDisksTest {
    @Test
    void slotsWaitUntilEveryReplicaOfTheirTargetHasRoom() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            cluster.machine(2).disk().setFreeBytes(0);
            script.change(0, map -> map.withShards(2));
            script.runFor(60);
            assertThat(cluster.map().hasSlots(1)).isFalse();
            assertThat(script.node(2).report().problems()).singleElement().asString()
                    .contains("Slots wait to move to the shards [1]", "MB");
            assertThat(script.node(1).report().problems()).isEmpty();

            cluster.machine(2).disk().setFreeBytes(1_000_000_000);
            script.awaitWell();
            assertThat(cluster.map().hasSlots(1)).isTrue();
            assertThat(script.node(2).report().problems()).isEmpty();
        }
    }

    /** After a forced quorum of a later shard, a restore needs this one too, and can go no further than its clock. */
    @Test
    void aShardThatWaitsForItsSlotsKeepsTime() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            cluster.machine(2).disk().setFreeBytes(0);
            script.change(0, map -> map.withShards(2));
            script.runFor(30);
            var clocks = script.node(0).hosts().stream().map(host -> host.locally((shard, _) -> shard.clock()))
                    .toList();
            cluster.demand("both clocks", () -> clocks.stream().allMatch(CompletableFuture::isDone));
            assertThat(cluster.map().hasSlots(1)).isFalse();
            assertThat(clocks).hasSize(2);
            assertThat(clocks.getLast().join()).isCloseTo(clocks.getFirst().join(), within(3_000_000L));
        }
    }

    @Test
    void aFullNodeThatOnlyGivesSlotsUpHoldsUpNoMove() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.addACell();
            script.awaitWell();
            cluster.map().holdersOf(0).forEach(id -> cluster.machine(id).disk().setFreeBytes(0));
            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            assertThat(cluster.map().hasSlots(1)).isTrue();
        }
    }

    @Test
    void copiesThatLackRoomHoldUpNoOther() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.compareCopies();
            script.change(0, map -> map.withShards(3));
            script.awaitWell();
            for (int number = 0; number < 1000; number++)
                script.callers.await(new OpenAccount("c" + number, "customer", "USD", 1, 0));
            for (int id = 3; id < 5; id++) {
                int old = id - 3;
                script.add(0, id, old);
                cluster.machine(id).disk().setFreeBytes(0);
            }
            script.runFor(60);
            assertThat(receivers(cluster)).containsExactlyInAnyOrder(3, 4);
            assertThat(List.of(3, 4))
                    .allMatch(id -> script.node(id).report().replicas().toString().contains("lacks room"));

            script.add(0, 5, 2);
            cluster.demand("a copy on the node that has room",
                    () -> cluster.map().placements().stream().anyMatch(shard -> shard.members().contains(5)));
        }
    }

    private static Stream<Integer> receivers(Cluster cluster) {
        return cluster.map().placements().stream().map(Placement::joining).flatMap(Stream::ofNullable);
    }
}
