package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.payledger.simulator.Simulation;

final class SlowMachineTest {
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

    private static void setMicrosPerTurn(Cluster cluster, int node, long micros) {
        cluster.machine(node).setTurnDelay(Duration.ofNanos(1000 * micros));
    }
}
