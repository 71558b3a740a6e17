package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadPage;
import tools.jackson.databind.JsonNode;

final class SlowMachineTest {
    private static final int ROWS = 1500;
    private static final Duration MINUTE = Duration.ofMinutes(1);

    @Test
    void leadershipGoesToTheFastestMachineOnceAndStaysWhileTheDifferenceIsSmall() {
        var simulation = new Simulation(1);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var cluster = new Cluster(simulation, Plan.calm(), diary);
            int first = cluster.map().preferredLeaderOf(0);
            int fastest = (first + 2) % 3;
            setMicrosPerTurn(cluster, first, 400);
            setMicrosPerTurn(cluster, (first + 1) % 3, 250);
            setMicrosPerTurn(cluster, fastest, 200);
            long version = cluster.map().version();
            cluster.ids().forEach(cluster::start);
            cluster.scheduler.runFor(MINUTE);
            assertThat(cluster.leadersOf(0)).containsExactly(fastest);

            setMicrosPerTurn(cluster, first, 170);
            cluster.scheduler.runFor(MINUTE);
            assertThat(cluster.leadersOf(0)).containsExactly(fastest);
            assertThat(cluster.map().version()).isEqualTo(version + 1);

            setMicrosPerTurn(cluster, fastest, 400);
            cluster.scheduler.runFor(MINUTE);
            assertThat(cluster.leadersOf(0)).containsExactly(first);
        }
    }

    @ParameterizedTest
    @CsvSource({"90, 10, 500", "900, 100, 6000"})
    void aLeaderThatRunsATenthOfTheTimeIsNamedAndLeadsAgainOnlyOnceItIsWell(int stoppedMillis, int runningMillis,
            int leadsMillis) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            int slow = cluster.map().preferredLeaderOf(0);
            cluster.demand("the usual leader", () -> cluster.leadersOf(0).equals(List.of(slow)));
            SimulatedProcess process = requireNonNull(cluster.machine(slow).process());
            for (int millis = 0; millis < 40_000; millis += stoppedMillis + runningMillis) {
                process.pause();
                cluster.scheduler.runFor(Duration.ofMillis(stoppedMillis));
                process.resume();
                cluster.scheduler.runFor(Duration.ofMillis(runningMillis));
                if (millis >= leadsMillis) assertThat(cluster.leadersOf(0)).hasSize(1).doesNotContain(slow);
                if (millis < 20_000) assertThat(tooSlowForCallers(cluster)).as("soon after its start").isEmpty();
            }
            assertOnlyThisIsNamed(cluster, slow, "its machine is slow");
            assertThat(tooSlowForCallers(cluster)).containsExactly(slow);
            assertLeadsAgain(cluster, slow);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void aNodeThatKeepsStallingLosesItsCallersThoughItsNeighboursWaitForTheirCores(int starvedMillisOfTen) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.runFor(40);
            SimulatedProcess stalling = requireNonNull(cluster.machine(0).process());
            for (int tick = 0; tick < 20 * 70; tick++) {
                if (tick % 70 == 0) stalling.pause();
                if (tick % 70 == 60) stalling.resume();
                for (int neighbour : List.of(1, 2))
                    requireNonNull(cluster.machine(neighbour).process()).starve(Duration.ofMillis(starvedMillisOfTen));
                cluster.scheduler.runFor(Duration.ofMillis(10));
            }
            assertThat(tooSlowForCallers(cluster)).containsExactly(0);
        }
    }

    @Test
    void oneLongPauseDoesNotSetApartANodeThatIsStarvedLikeItsNeighbours() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.runFor(40);
            starve(cluster, cluster.ids(), 3000);
            SimulatedProcess paused = requireNonNull(cluster.machine(0).process());
            paused.pause();
            starve(cluster, List.of(1, 2), 2000);
            paused.resume();
            for (int tenth = 0; tenth < 50; tenth++) {
                starve(cluster, cluster.ids(), 100);
                assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
        }
    }

    @Test
    void aLeaderThatGetsAThirdOfItsCoreInShortTurnsHandsOverWithinASecondAndOnlyOnce() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            int slow = cluster.map().preferredLeaderOf(0);
            cluster.demand("the usual leader", () -> cluster.leadersOf(0).equals(List.of(slow)));
            starveForASecond(cluster, List.of(slow));
            List<Integer> heir = cluster.leadersOf(0);
            for (int second = 0; second < 30; second++) {
                starveForASecond(cluster, List.of(slow));
                assertThat(cluster.leadersOf(0)).isEqualTo(heir).hasSize(1).doesNotContain(slow);
            }
            assertOnlyThisIsNamed(cluster, slow, "its machine is slow");
            assertLeadsAgain(cluster, slow);
        }
    }

    @Test
    void aLeaderThatIsStoppedForMostOfEveryTwentyMillisecondsHandsOver() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            int slow = cluster.map().preferredLeaderOf(0);
            cluster.demand("the usual leader", () -> cluster.leadersOf(0).equals(List.of(slow)));
            throttleFinely(cluster, List.of(slow), 2);
            for (int second = 0; second < 20; second++) {
                assertThat(cluster.leadersOf(0)).hasSize(1).doesNotContain(slow);
                throttleFinely(cluster, List.of(slow), 1);
            }
            assertLeadsAgain(cluster, slow);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void leadershipStaysWhenAllMachinesAreThrottledAlike(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            int usual = cluster.map().preferredLeaderOf(0);
            script.runFor(40);
            for (int second = 0; second < 30; second++) {
                throttleFinely(cluster, second < 15 ? cluster.ids() : List.of(), 1);
                assertThat(cluster.leadersOf(0)).containsExactly(usual);
                assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
        }
    }

    private static void throttleFinely(Cluster cluster, List<Integer> nodes, int seconds) {
        List<SimulatedProcess> processes = nodes.stream().map(node -> requireNonNull(cluster.machine(node).process()))
                .toList();
        for (int period = 0; period < 50 * seconds; period++) {
            processes.forEach(SimulatedProcess::pause);
            cluster.scheduler.runFor(Duration.ofMillis(14));
            processes.forEach(SimulatedProcess::resume);
            cluster.scheduler.runFor(Duration.ofMillis(6));
        }
    }

    /** The seed decides in which order the nodes forget their stalls. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void leadershipStaysWhenAllMachinesAreStarvedAlike(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            int usual = cluster.map().preferredLeaderOf(0);
            script.runFor(40);
            for (int second = 0; second < 20; second++) {
                starveForASecond(cluster, cluster.ids());
                assertThat(cluster.leadersOf(0)).containsExactly(usual);
                assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
            for (int tenth = 0; tenth < 150; tenth++) {
                cluster.scheduler.runFor(Duration.ofMillis(100));
                assertThat(cluster.leadersOf(0)).as("once that is over").containsExactly(usual);
                assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
        }
    }

    /** Followers want their shared cores less often, so they are denied them only in short spells. */
    @Test
    void aNeighboursCalmMomentDoesNotMakeItBetterOff() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            int usual = cluster.map().preferredLeaderOf(0);
            script.runFor(40);
            for (int spell = 0; spell < 5; spell++) {
                for (int i = 0; i < 8; i++) {
                    starve(cluster, cluster.ids(), 120);
                    cluster.scheduler.runFor(Duration.ofMillis(280));
                }
                starve(cluster, List.of(usual), 3000);
                assertThat(cluster.leadersOf(0)).containsExactly(usual);
                assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
        }
    }

    @Test
    void aLeaderWhoseProcessorSlowsHandsOverWithinFiveSeconds() {
        try (var script = new Script(1)) {
            int slow = script.cluster.map().preferredLeaderOf(0);
            script.cluster.ids().forEach(id -> setMicrosPerTurn(script.cluster, id, 100));
            script.runFor(35);
            setMicrosPerTurn(script.cluster, slow, 400);
            script.runFor(5);
            assertThat(script.cluster.leadersOf(0)).as("the leaders after five seconds").doesNotContain(slow);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aLeaderWhoseProcessorComesAndGoesHandsOverWithinTwoSecondsAndOnlyOnce(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            int slow = cluster.map().preferredLeaderOf(0);
            cluster.ids().forEach(id -> setMicrosPerTurn(cluster, id, 100));
            script.runFor(35);
            assertThat(cluster.leadersOf(0)).containsExactly(slow);
            setMicrosPerTurn(cluster, slow, 300);
            script.runFor(2);
            List<Integer> heir = cluster.leadersOf(0);
            assertThat(heir).hasSize(1).doesNotContain(slow);
            assertOnlyThisIsNamed(cluster, slow, "its processor is slow");
            for (int second = 0; second < 60; second++) {
                setMicrosPerTurn(cluster, slow, second % 8 < 6 ? 100 : 300);
                script.runFor(1);
                assertThat(cluster.leadersOf(0)).isEqualTo(heir);
            }
            setMicrosPerTurn(cluster, slow, 100);
            assertLeadsAgain(cluster, slow);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void leadershipStaysWhenAllProcessorsSlowAndRecoverTogether(long seed) {
        try (var script = new Script(seed)) {
            Cluster cluster = script.cluster;
            int usual = cluster.map().preferredLeaderOf(0);
            cluster.ids().forEach(id -> setMicrosPerTurn(cluster, id, 100));
            script.runFor(35);
            for (int tenth = 0; tenth < 250; tenth++) {
                long micros = tenth < 40 ? 500 : 100;
                cluster.ids().forEach(id -> setMicrosPerTurn(cluster, id, micros));
                cluster.scheduler.runFor(Duration.ofMillis(100));
                assertThat(cluster.leadersOf(0)).containsExactly(usual);
                assertThat(cluster.ids()).allMatch(id -> problemsOf(cluster, id).isEmpty());
            }
        }
    }

    @Test
    void aLeaderWithASlowDiskIsNamedAndHandsOverUnlessTheOthersAreAsSlow() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            int slow = cluster.map().preferredLeaderOf(0);
            cluster.demand("the usual leader", () -> cluster.leadersOf(0).equals(List.of(slow)));
            cluster.ids().forEach(id -> cluster.machine(id).setDiskDelay(Duration.ofMillis(80)));
            script.runFor(20);
            assertThat(cluster.leadersOf(0)).containsExactly(slow);
            assertThat(cluster.ids()).allMatch(id -> problemsOf(cluster, id).isEmpty());

            cluster.ids().stream().filter(id -> id != slow)
                    .forEach(id -> cluster.machine(id).setDiskDelay(Duration.ofMillis(1)));
            script.runFor(20);
            assertThat(cluster.leadersOf(0)).hasSize(1).doesNotContain(slow);
            assertOnlyThisIsNamed(cluster, slow, "its disk is slow");
            assertThat(tooSlowForCallers(cluster)).isEmpty();
            cluster.machine(slow).setDiskDelay(Duration.ofMillis(1));
            assertLeadsAgain(cluster, slow);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithNoReplicaLosesItsCallersIfItKeepsStallingAlone(boolean allStall) {
        try (var script = new Script(1, Plan.calm(6, 3, 1))) {
            Cluster cluster = script.cluster;
            script.runFor(40);
            int gateway = cluster.ids().stream().filter(id -> cluster.map().shardsOn(id).isEmpty()).findFirst()
                    .orElseThrow();
            List<SimulatedProcess> stalling = (allStall ? cluster.ids() : List.of(gateway)).stream()
                    .map(id -> requireNonNull(cluster.machine(id).process())).toList();
            for (int round = 0; round < 50; round++) {
                stalling.forEach(SimulatedProcess::pause);
                cluster.scheduler.runFor(Duration.ofMillis(90));
                stalling.forEach(SimulatedProcess::resume);
                cluster.scheduler.runFor(Duration.ofMillis(10));
                if (allStall) assertThat(tooSlowForCallers(cluster)).isEmpty();
            }
            assertThat(tooSlowForCallers(cluster)).isEqualTo(allStall ? List.of() : List.of(gateway));
            script.runFor(30);
            assertThat(tooSlowForCallers(cluster)).isEmpty();
        }
    }

    @Test
    void twoSlowMachinesOfThreeDoNotSendAllCallersToTheThird() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            List<SimulatedProcess> slow = List.of(requireNonNull(cluster.machine(0).process()),
                    requireNonNull(cluster.machine(1).process()));
            for (int cycle = 0; cycle < 400; cycle++) {
                slow.forEach(SimulatedProcess::pause);
                cluster.scheduler.runFor(Duration.ofMillis(90));
                slow.forEach(SimulatedProcess::resume);
                cluster.scheduler.runFor(Duration.ofMillis(10));
            }
            assertThat(problemsOf(cluster, 0)).isNotEmpty();
            assertThat(tooSlowForCallers(cluster)).isEmpty();
        }
    }

    @Test
    void aClusterGrowsOntoNodesWhoseDisksAreFarSlower() {
        try (var script = new Script(1, Plan.calm(3, 3, 4))) {
            for (int id = 3; id < 6; id++)
                script.cluster.machine(id).setDiskDelay(Duration.ofMillis(100));
            script.addACell();
            script.awaitWell();
            assertThat(script.cluster.map().placements())
                    .anyMatch(placement -> Set.copyOf(placement.members()).equals(Set.of(3, 4, 5)));
        }
    }

    @Test
    void oneLongPauseIsNotTakenForASlowMachine() {
        try (var script = new Script(1)) {
            script.runFor(5);
            SimulatedProcess process = requireNonNull(script.cluster.machine(0).process());
            process.pause();
            script.runFor(4);
            process.resume();
            script.runFor(3);
            assertThat(problemsOf(script.cluster, 0)).isEmpty();
        }
    }

    /** A seed gives all its readers two minutes of simulated time, and a page takes several confirmed reads in turn. */
    @Test
    void aLongStatementIsReadOneRowAtATimeOnMachinesThatStumble() {
        var simulation = new Simulation(1);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var cluster = new Cluster(simulation, Plan.calm(6, 5, 3), diary);
            Callers callers = new Traffic(cluster).callers;
            cluster.ids().forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
            for (int payer = 0; payer < 8; payer++)
                callers.await(new OpenAccount("payer" + payer, "customer", "USD", 1000, 0));
            for (int sale = 0; sale < ROWS; sale++)
                callers.await(new Pay("sale" + sale, "payer" + sale % 8, "shop", 1, 0, "USD", null));
            cluster.ids().forEach(id -> cluster.machine(id).setStumbles(true));
            long end = cluster.scheduler.nowNanos() + 2 * MINUTE.toNanos();
            int pages = 0;
            for (String cursor = ""; cursor != null && cluster.scheduler.nowNanos() < end; pages++) {
                String path = "/v1/accounts/shop/entries?limit=1" + (cursor.isEmpty() ? "" : "&cursor=" + cursor);
                cursor = callers.await(new ReadPage(path)).as(JsonNode.class).path("next_cursor").stringValue(null);
            }
            assertThat(pages).as("pages in two minutes").isGreaterThanOrEqualTo(ROWS);
        }
    }

    private static void starveForASecond(Cluster cluster, List<Integer> nodes) {
        starve(cluster, nodes, 1000);
    }

    private static void starve(Cluster cluster, List<Integer> nodes, int millis) {
        for (int turn = 0; turn < millis / 3; turn++) {
            nodes.forEach(id -> requireNonNull(cluster.machine(id).process()).starve(Duration.ofMillis(2)));
            cluster.scheduler.runFor(Duration.ofMillis(3));
        }
    }

    private static void assertOnlyThisIsNamed(Cluster cluster, int slow, String words) {
        assertThat(problemsOf(cluster, slow)).singleElement().asString().contains(words);
        assertThat(cluster.ids()).allMatch(id -> id == slow || problemsOf(cluster, id).isEmpty());
    }

    private static void assertLeadsAgain(Cluster cluster, int node) {
        cluster.scheduler.runFor(MINUTE);
        assertThat(cluster.leadersOf(0)).containsExactly(node);
        assertThat(problemsOf(cluster, node)).isEmpty();
        assertThat(tooSlowForCallers(cluster)).isEmpty();
    }

    private static List<Integer> tooSlowForCallers(Cluster cluster) {
        return cluster.ids().stream()
                .filter(id -> requireNonNull(cluster.up(id)).node().cluster().gossip().isTooSlowForCallers()).toList();
    }

    private static List<String> problemsOf(Cluster cluster, int id) {
        String said = requireNonNull(cluster.up(id)).node().cluster().gossip().describeHindrance();
        return said == null ? List.of() : List.of(said);
    }

    private static void setMicrosPerTurn(Cluster cluster, int node, long micros) {
        cluster.machine(node).setTurnDelay(Duration.ofNanos(1000 * micros));
    }
}
