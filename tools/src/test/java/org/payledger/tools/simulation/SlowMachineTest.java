package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.payledger.simulator.Simulation;
import org.payledger.testkit.KnownIssue;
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

    /** A seed gives all its readers two minutes of simulated time, and a page takes several confirmed reads in turn. */
    @Test
    @KnownIssue(symptom = "pages in two minutes.* actual: [1-9]\\d+ to be greater")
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

    private static void setMicrosPerTurn(Cluster cluster, int node, long micros) {
        cluster.machine(node).setTurnDelay(Duration.ofNanos(1000 * micros));
    }
}
