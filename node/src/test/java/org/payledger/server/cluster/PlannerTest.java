package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.cluster.Clusters.copies;
import static org.payledger.server.cluster.Clusters.founded;
import static org.payledger.server.cluster.Clusters.joined;
import static org.payledger.server.cluster.Clusters.settled;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.SlotMap;

class PlannerTest {
    @ParameterizedTest
    @CsvSource({"1,0,2,1", "3,0,6,3", "4,0,4,3", "5,5,10,5", "12,3,12,3", "96,3,96,3", "999,3,333,3", "15,5,15,5"})
    void spreadsANewClusterEvenlyOverSmallCells(int nodes, int zones, int shards, int replicas) {
        ClusterMap map = founded(nodes, zones, shards, replicas);
        assertSound(map, zones);
        assertThat(spread(map, Placement::goal)).isLessThanOrEqualTo(1);
        assertThat(spread(map, shard -> shard.goal().subList(0, 1))).isLessThanOrEqualTo(1);
        assertThat(map.members()).allMatch(node -> map.neighboursOf(node.id()).size() <= replicas);
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void theDefaultsLoadNoNodeMoreThanItMustBeAtAnySize(int zones) {
        for (int nodes = 3; nodes <= 30; nodes++) {
            int shards = ClusterMap.defaultShards(nodes);
            ClusterMap map = founded(nodes, zones, shards, 3);
            // With zones, the smallest must hold a replica of every shard.
            int most = zones == 0 ? Math.ceilDiv(3 * shards, nodes) : Math.ceilDiv(shards, nodes / zones);
            assertThat(load(map, Placement::goal).getMax()).as("replicas on %d nodes", nodes).isEqualTo(most)
                    .isEqualTo(nodes < 6 ? most : 1);
            assertThat(load(map, shard -> shard.goal().subList(0, 1)).getMax()).as("leaders on %d nodes", nodes)
                    .isOne();
        }
    }

    @Test
    void aSlowMachineKeepsItsShardIfTheOthersWouldBeSlowerStillWithTwo() {
        ClusterMap map = founded(3, 0, 3, 3);
        int slow = map.preferredLeaderOf(0);
        assertThat(Slowness.betterOrder(map, 0, node -> node == slow ? 200 : 100, _ -> true)).isEmpty();
        assertThat(Slowness.betterOrder(map, 0, node -> node == slow ? 300 : 100, _ -> true)).isPresent();
        assertThat(Slowness.betterOrder(map, 0, node -> node == slow ? 300 : Slowness.UNKNOWN, _ -> true)).isEmpty();
    }

    @Test
    void theSlowestMachineOfAShardEndsWithNeitherTheLeadNorTheCallers() {
        ClusterMap founded = founded(24, 3, 8, 3);
        List<Integer> goal = founded.placements().getFirst().goal();
        for (int slow : goal) {
            ClusterMap map = founded;
            IntToLongFunction slowness = node -> node == slow ? 150 : 100;
            Optional<List<Integer>> order = Slowness.betterOrder(map, 0, slowness, _ -> true);
            if (order.isPresent()) map = map.with(0, new Placement(goal, null, order.get()));
            assertThat(map.preferredLeaderOf(0)).isNotEqualTo(slow);
            assertThat(map.gateways().getFirst()).hasSize(1).doesNotContain(slow);
            assertThat(Slowness.betterOrder(map, 0, slowness, _ -> true)).isEmpty();
            assertThat(Slowness.betterOrder(founded, 0, slowness, _ -> false)).isEmpty();
            assertThat(Slowness.betterOrder(founded, 0, node -> node == slow ? 120 : 100, _ -> true)).isEmpty();
        }
    }

    @Test
    void keepsZonesApartEvenIfThatLeavesFewerCells() {
        ClusterMap map = founded(6, 3, 9, 3);
        for (int extra = 0; extra < 6; extra++)
            map = joined(map, "zone-0", null);
        assertSound(map, 3);
    }

    @Test
    void leadsFromEveryZone() {
        ClusterMap map = founded(36, 3, 12, 3);
        assertThat(map.placements().stream().map(shard -> map.member(shard.goal().getFirst()).zone()))
                .filteredOn("zone-0"::equals).hasSize(4);
    }

    @Test
    void twoZonesEachHoldSomeOfEveryShard() {
        ClusterMap map = founded(12, 2, 12, 3);
        assertThat(map.placements()).allMatch(shard -> zonesOf(map, shard) == 2);
    }

    @Test
    void fiveReplicasUseAllOfFourZones() {
        for (int nodes = 5; nodes <= 40; nodes++) {
            ClusterMap map = founded(nodes, 4, 2 * nodes, 5);
            assertSound(map, 4);
            assertThat(map.placements()).as("on %d nodes", nodes).allMatch(shard -> zonesOf(map, shard) == 4);
        }
        ClusterMap grown = joined(founded(6, 3, 12, 5), "zone-3", null);
        assertThat(grown.placements()).allMatch(shard -> zonesOf(grown, shard) == 4);
    }

    @Test
    void copiesOnlyWhatAReplacedNodeHeld() {
        ClusterMap map = joined(founded(12, 3, 12, 3), "zone-1", 4);
        assertThat(copies(map)).isEqualTo(3);
        assertThat(settled(map).shardsOn(12)).isEqualTo(map.shardsOn(4));
        assertThat(settled(map).member(4).state()).isEqualTo(Member.State.REMOVED);
    }

    @Test
    void aDeathInALargeClusterMovesLittle() {
        ClusterMap map = founded(300, 3, 100, 3);
        assertThat(copies(map.dead(151))).isBetween(1L, 3L);
    }

    @ParameterizedTest
    @CsvSource({"27,3", "96,3", "96,0", "28,3"})
    void aNodeThatHoldsNothingTakesADeadOnesReplicaAndNoOtherMoves(int nodes, int zones) {
        ClusterMap map = founded(nodes, zones, 8, 3);
        for (Placement shard : map.placements()) {
            ClusterMap next = map.dead(shard.goal().get(1));
            assertSound(next, zones);
            assertThat(copies(next)).isOne();
            assertThat(load(next, Placement::goal).getMax()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"3,1,2,0", "3,3,0,0", "5,3,0,0", "12,4,8,0", "24,8,8,0", "27,8,8,3", "96,8,8,8", "96,32,32,0",
            "96,1,8,8"})
    void eachShardHasItsOwnGatewaysWhichHoldNothingOrElseFollowIt(int nodes, int shards, int gateways, int idle) {
        ClusterMap map = founded(nodes, 0, shards, 3);
        List<Integer> chosen = map.gateways().stream().flatMap(List::stream).toList();
        assertThat(chosen).hasSize(gateways).doesNotHaveDuplicates();
        assertThat(chosen.stream().filter(node -> map.shardsOn(node).isEmpty()).count()).isEqualTo(idle);
        for (int shard = 0; shard < map.gateways().size(); shard++) {
            List<Integer> own = List.of(shard);
            assertThat(map.gateways().get(shard)).isNotEmpty().doesNotContain(map.preferredLeaderOf(shard))
                    .allMatch(node -> own.containsAll(map.shardsOn(node)));
        }
    }

    @Test
    void anOutageOfMostOfAZoneDoesNotHeapItsShardsOnTheRest() {
        ClusterMap map = founded(30, 3, 30, 3);
        for (int node = 3; node < 30; node += 3)
            map = map.dead(node);
        assertThat(map.active()).hasSize(25);
        assertThat(settled(map).shardsOn(0)).hasSizeLessThanOrEqualTo(7);
    }

    @Test
    void keepsADeadNodeWhenThereIsNowhereElseAndRefusesToDrainBelowTheReplicas() {
        ClusterMap map = founded(3, 0, 3, 3);
        assertThat(map.dead(1).placements()).isEqualTo(map.placements());
        assertThatThrownBy(() -> map.draining(1)).hasMessageContaining("fewer than 3");
    }

    @ParameterizedTest
    @CsvSource({"3", "5"})
    void staysSoundThroughRandomChanges(int replicas) {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            int zones = random.nextBoolean() ? 0 : 3 + random.nextInt(2);
            ClusterMap map = founded(replicas + random.nextInt(10), zones, 1 + random.nextInt(12), replicas);
            for (int change = 0; change < 20; change++) {
                int node = random.nextInt(map.members().size());
                map = switch (random.nextInt(5)) {
                    case 0 -> joined(map, zones == 0 ? "" : "zone-" + random.nextInt(zones), null);
                    case 1 -> map.active().size() > replicas ? map.dead(node) : map;
                    case 2 -> map.active().size() > replicas ? map.draining(node) : map;
                    case 3 -> map.withShards(map.placements().size() + random.nextInt(4));
                    default -> map.started(node);
                };
                assertSound(map, zones);
                if (random.nextBoolean()) map = settled(map);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,2,16384", "3,12,64", "6,7,1", "12,333,100"})
    void evensTheSlotsAndMovesNoneTwice(int from, int to, int limit) {
        SlotMap slots = SlotMap.even(from);
        for (var plan = SlotMove.plan(slots, to); !plan.isEmpty(); plan = SlotMove.plan(slots, to)) {
            SlotMove move = plan.getFirst().limitedTo(limit);
            assertThat(slots.shardOf(move.from())).isLessThan(from);
            assertThat(move.to()).isLessThanOrEqualTo(slots.endOfRange(move.from()))
                    .isLessThanOrEqualTo(move.from() + limit);
            slots = slots.assign(move.from(), move.to(), move.target());
        }
        assertThat(SlotMove.counts(slots, to)).isEqualTo(SlotMove.counts(SlotMap.even(to), to));
        assertThat(slots.ranges()).hasSizeLessThanOrEqualTo(from + to)
                .isEqualTo(SlotMove.afterAll(SlotMap.even(from), to).ranges());
    }

    @ParameterizedTest
    @CsvSource({"3,4,100", "8,9,7", "3,12,64", "8,16,50", "20,21,16", "32,40,9"})
    void movesInAnyOrderAndSizeEndAsThoseInTurnDo(int from, int to, int limit) {
        var random = new Random(from);
        SlotMap slots = SlotMap.even(from);
        assertThat(SlotMove.plan(slots, to).stream().map(move -> SlotMap.even(from).shardOf(move.from())).distinct())
                .hasSize(from);
        for (var plan = SlotMove.plan(slots, to); !plan.isEmpty(); plan = SlotMove.plan(slots, to)) {
            SlotMove move = plan.get(random.nextInt(plan.size())).limitedTo(1 + random.nextInt(limit));
            assertThat(slots.shardOf(move.from())).isLessThan(from);
            slots = slots.assign(move.from(), move.to(), move.target());
            assertThat(slots.ranges()).hasSizeLessThanOrEqualTo(2 * (from + to));
        }
        assertThat(slots.ranges()).isEqualTo(SlotMove.afterAll(SlotMap.even(from), to).ranges());
    }

    private static void assertSound(ClusterMap map, int zones) {
        long zonesLeft = map.active().stream().map(Member::zone).distinct().count();
        for (Placement shard : map.placements()) {
            assertThat(shard.goal()).hasSize(map.replicas()).doesNotHaveDuplicates()
                    .allMatch(node -> map.member(node).state() == Member.State.ACTIVE);
            assertThat(shard.goal().stream().map(node -> map.member(node).cell()).distinct()).hasSize(1);
            if (zones > 0 && zonesLeft >= map.replicas()) assertThat(zonesOf(map, shard)).isEqualTo(map.replicas());
        }
        assertThat(Planner.plan(map).placements()).as("planning again moves nothing").isEqualTo(map.placements());
    }

    private static long zonesOf(ClusterMap map, Placement shard) {
        return shard.goal().stream().map(node -> map.member(node).zone()).distinct().count();
    }

    private static int spread(ClusterMap map, Function<Placement, List<Integer>> nodes) {
        return load(map, nodes).getMax() - load(map, nodes).getMin();
    }

    private static IntSummaryStatistics load(ClusterMap map, Function<Placement, List<Integer>> nodes) {
        return map.active().stream()
                .mapToInt(node -> (int) map.placements().stream()
                        .filter(shard -> nodes.apply(shard).contains(node.id())).count())
                .summaryStatistics();
    }
}
