package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.cluster.api.RegionStatus.LOSES_PAYMENTS;
import static org.payledger.server.cluster.api.RegionStatus.SERVES;
import static org.payledger.server.cluster.api.RegionStatus.STOPS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.api.RegionStatus;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Reply;

/** Nodes take three regions in turn. The first two are 12 ms apart, and every other is 70 ms from all. All times are simulated. */
final class RegionsTest {
    private static final String EAST = Cluster.zone(0);
    private static final String CENTRAL = Cluster.zone(1);
    private static final String WEST = Cluster.zone(2);
    private static final String SOUTH = Cluster.zone(3);
    private static final int SHARDS = 4;
    private static final int CUSTOMERS = 8;

    private int paid;

    @Test
    void keepsEveryPromiseAmidLostRegionsAndCutLinks() {
        assertThat(LongStream.range(0, 8).parallel().mapToObj(seed -> Run.ofRegions(seed, _ -> {}, _ -> {})))
                .allSatisfy(result -> assertThat(result.attempts()).isPositive());
    }

    @Test
    void aPaymentTakesTwoRoundTripsToTheNearerRegionAndTenMilliseconds() {
        try (Script script = shop(1, 6)) {
            List<Long> millis = pay(script, 0, Duration.ofSeconds(3)).stream().sorted().toList();
            assertThat(millis.get(millis.size() / 2)).isBetween(24L, 34L);
            assertThat(millis.get(millis.size() * 3 / 4)).as("less than three round trips").isLessThan(36L);
        }
    }

    /** One seed's 150 payments place a quartile only to within a millisecond. */
    @Test
    void soDoThreeInFourOnMachinesThatDoNotStumble() {
        List<Long> millis = new ArrayList<>();
        for (int seed = 1; seed <= 12; seed++) {
            try (Script script = shop(seed, 6)) {
                script.cluster.ids().forEach(id -> script.cluster.machine(id).setStumbles(false));
                millis.addAll(pay(script, 0, Duration.ofSeconds(3)));
            }
        }
        assertThat(millis.stream().sorted().toList().get(millis.size() * 3 / 4)).isBetween(24L, 34L);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true", "6, true"})
    void theSecondRegionTakesOverWithinASecond(long seed, boolean onlyCutOff) {
        try (Script script = shop(seed, 6)) {
            Cluster cluster = script.cluster;
            cluster.scheduler.after(Duration.ofMillis(500), () -> {
                if (onlyCutOff) cluster.cutOff(EAST);
                else
                    cluster.nodesIn(EAST).forEach(id -> cluster.machine(id).losePower());
            });
            assertThat(pay(script, 1, Duration.ofSeconds(10))).allMatch(millis -> millis < 1000);
            script.kill(0, 3);
            assertThat(RegionRules.leads(cluster, CENTRAL)).as("%s", cluster).isTrue();
            assertThat(script.balance("shop")).isEqualTo(paid);
        }
    }

    @Test
    void theLeadReturnsOnlyAfterAMinuteInTouch() {
        try (Script script = shop(1, 6)) {
            Cluster cluster = script.cluster;
            for (int outage = 0; outage < 2; outage++) {
                cluster.cutOff(EAST);
                script.runFor(15);
                cluster.simulation.network().heal();
                assertThat(cluster.await(() -> IntStream.range(0, SHARDS)
                        .anyMatch(shard -> cluster.leadersOf(shard).stream().anyMatch(id -> id % 3 == 0)),
                        Duration.ofSeconds(58))).isFalse();
                assertThat(RegionRules.leads(cluster, CENTRAL)).isTrue();
            }
            assertThat(cluster.await(() -> RegionRules.leads(cluster, EAST), Duration.ofSeconds(10))).isTrue();
        }
    }

    @Test
    void aRegionThatHasJustReturnedStillLeadsIfItIsNeeded() {
        try (Script script = shop(1, 3)) {
            script.kill(0);
            script.runFor(15);
            script.start(0);
            script.awaitWell();
            script.kill(1);
            assertThat(pay(script, 0, Duration.ofSeconds(3))).allMatch(millis -> millis < 1500);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPlannedSwitchHoldsNoPaymentForHalfASecond(long seed) {
        try (Script script = shop(seed, 6)) {
            script.change(0, map -> map.withRegions(List.of(CENTRAL, EAST, WEST)));
            assertThat(pay(script, 1, Duration.ofSeconds(8))).allMatch(millis -> millis < 500);
            assertThat(RegionRules.leads(script.cluster, CENTRAL)).as("%s", script.cluster).isTrue();
            assertThat(script.cluster.map().placements()).allMatch(shard -> shard.isSettled());
        }
    }

    @Test
    void aLeaderThatStopsHandsTheLeadToTheSecondRegion() {
        try (Script script = shop(1, 3)) {
            var stop = script.node(0).stop();
            script.cluster.demand("the stop", stop::isDone);
            script.kill(0);
            script.runFor(1);
            assertThat(RegionRules.leads(script.cluster, CENTRAL)).as("%s", script.cluster).isTrue();
        }
    }

    @Test
    void balancingMovesNoLeadOutOfTheFirstRegion() {
        try (Script script = shop(1, 3)) {
            script.cluster.machine(0).setTurnDelay(Duration.ofNanos(300_000));
            assertThat(script.cluster.await(() -> !RegionRules.leads(script.cluster, EAST), Duration.ofSeconds(90)))
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 2"})
    void paymentsGoOnWithOneLinkCut(int one, int other) {
        try (Script script = shop(1, 6)) {
            script.cluster.cutLink(Cluster.zone(one), Cluster.zone(other));
            assertThat(pay(script, 0, Duration.ofSeconds(15))).allMatch(millis -> millis < 1000);
            assertThat(script.balance("shop")).isEqualTo(paid);
        }
    }

    @Test
    void aLostRegionIsReplacedAndTheStatusFollowsEachStep() {
        try (Script script = shop(1, 6)) {
            Cluster cluster = script.cluster;
            assertThat(losses(script, 1)).isEqualTo(Map.of(EAST, SERVES, CENTRAL, SERVES, WEST, SERVES));
            script.kill(0, 3);
            script.runFor(20);
            assertThat(losses(script, 1)).isEqualTo(Map.of(EAST, SERVES, CENTRAL, STOPS, WEST, STOPS));
            addTo(script, 1, SOUTH, 6, 7);
            script.runFor(20);
            assertThat(cluster.map().placements()).as("a zone that is not listed is given nothing")
                    .allMatch(shard -> shard.isSettled() && shard.goal().stream().allMatch(node -> node < 6));

            script.change(1, map -> map.withRegions(List.of(CENTRAL, WEST, SOUTH)));
            assertThat(losses(script, 1))
                    .isEqualTo(Map.of(EAST, SERVES, CENTRAL, STOPS, WEST, STOPS, SOUTH, SERVES));
            script.change(1, map -> map.draining(EAST));
            script.awaitWell();
            assertThat(cluster.map().member(3).state()).isEqualTo(Member.State.REMOVED);
            assertThat(losses(script, 1)).isEqualTo(Map.of(CENTRAL, SERVES, WEST, SERVES, SOUTH, SERVES));
        }
    }

    /** The region is lost straight after the status, at another moment of the move in each run. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1500, 2500, 3000, 3500, 4000, 5000, 7000})
    void theLedgerOutlastsALossThatTheStatusAllowsDuringAReplacement(int afterMillis) {
        try (Script script = shop(afterMillis, 3)) {
            addTo(script, 0, SOUTH, 3);
            script.change(0, map -> map.withRegions(List.of(EAST, CENTRAL, SOUTH)));
            script.cluster.scheduler.runFor(Duration.ofMillis(afterMillis));
            Map<String, String> losses = losses(script, 1);
            assertThat(losses).doesNotContainValue(LOSES_PAYMENTS).containsValue(SERVES);
            String lost = List.of(EAST, CENTRAL, SOUTH, WEST).stream().filter(zone -> SERVES.equals(losses.get(zone)))
                    .findFirst().orElseThrow();
            script.cluster.nodesIn(lost).forEach(id -> script.cluster.machine(id).losePower());
            pay(script, lost.equals(CENTRAL) ? 0 : 1, Duration.ofSeconds(2));
            assertThat(script.balance("shop")).isEqualTo(paid);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theForecastCountsNoReplicaThatHasLostItsDisk(boolean losesDisk) {
        try (Script script = shop(1, 3)) {
            script.kill(2);
            pay(script, 0, Duration.ofSeconds(1));
            script.kill(1);
            if (losesDisk) {
                script.cluster.invariants.excuseLoss(1);
                script.cluster.erase(1);
            }
            script.start(1);
            script.runFor(15);

            assertThat(losses(script, 0)).containsEntry(EAST, losesDisk ? LOSES_PAYMENTS : STOPS)
                    .containsEntry(CENTRAL, STOPS);
        }
    }

    @Test
    void aClusterInOneZoneIsStretchedWhileItServes() {
        try (Script script = shop(1, 3)) {
            Cluster cluster = script.cluster;
            addTo(script, 0, EAST, 3, 4);
            script.change(0, map -> map.withRegions(List.of()));
            for (int id : List.of(1, 2))
                script.change(0, map -> map.draining(id));
            script.awaitWell();
            addTo(script, 0, CENTRAL, 5);
            addTo(script, 0, WEST, 6);
            script.change(0, map -> map.withRegions(List.of(EAST, CENTRAL, WEST)));
            assertThat(losses(script, 0)).containsEntry(EAST, LOSES_PAYMENTS);

            assertThat(pay(script, 0, Duration.ofSeconds(40))).allMatch(millis -> millis < 1000);
            script.awaitWell();
            RegionRules.awaitFirstRegion(cluster);
            assertThat(losses(script, 0)).isEqualTo(Map.of(EAST, SERVES, CENTRAL, SERVES, WEST, SERVES));
            assertThat(script.balance("shop")).isEqualTo(paid);
        }
    }

    private static Script shop(long seed, int nodes) {
        var script = new Script(seed, Plan.calm(nodes, 3, SHARDS).inRegions());
        script.compareCopies();
        script.callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
        for (int customer = 0; customer < CUSTOMERS; customer++)
            script.callers.await(new OpenAccount("c" + customer, "customer", "USD", 1_000_000, 0));
        RegionRules.awaitFirstRegion(script.cluster);
        script.runFor(5);
        return script;
    }

    private static void addTo(Script script, int via, String zone, int... ids) {
        for (int id : ids) {
            ClusterMap map = script.change(via, old -> Cluster.addingIn(zone, old, id));
            script.cluster.setUp(map.member(id), map);
            script.cluster.demand("its start", () -> script.cluster.map().member(id).state() == Member.State.ACTIVE);
        }
    }

    /** Starts a payment through a node every 20 ms, and returns how many milliseconds each took. */
    private List<Long> pay(Script script, int via, Duration length) {
        List<Long> millis = new ArrayList<>();
        int count = (int) length.dividedBy(Duration.ofMillis(20));
        for (int i = 0; i < count; i++) {
            long start = script.cluster.scheduler.nowNanos();
            insist(script, via, new Pay("sale" + paid, "c" + paid++ % CUSTOMERS, "shop", 1, 0, "USD", null),
                    () -> millis.add((script.cluster.scheduler.nowNanos() - start) / 1_000_000));
            script.cluster.scheduler.runFor(Duration.ofMillis(20));
        }
        script.cluster.demand("every payment", () -> millis.size() == count);
        return millis;
    }

    /** It goes straight to the node, since the simulated callers give up and dawdle at random. */
    private static void insist(Script script, int via, Operation payment, Runnable done) {
        script.node(via).enter(script.cluster.scheduler.random(), gateway -> new GatewayApi(gateway, () -> true)
                .answer(payment).thenAccept((Reply reply) -> {
                    if (reply.succeeded()) done.run();
                    else
                        script.cluster.scheduler.after(Duration.ofMillis(20), () -> insist(script, via, payment, done));
                }));
    }

    private static Map<String, String> losses(Script script, int via) {
        var status = script.node(via).survey();
        script.cluster.demand("the status", status::isDone);
        return status.join().regions().stream().collect(Collectors.toMap(RegionStatus::name, RegionStatus::ifLost));
    }
}
