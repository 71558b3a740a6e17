package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.Member;
import org.payledger.simulator.Simulation;

/** Shard 0 is forced, and the nodes that were given up return at once with a map that they changed by themselves. */
final class OverruledMapTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theSurvivorsMapStands(long seed) {
        var simulation = new Simulation(seed);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var cluster = new Cluster(simulation, Plan.calm(), diary);
            cluster.ids().forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            List<Integer> lost = List.of(1, 2);
            lost.forEach(id -> simulation.network().cut(0, id));
            cluster.demand("another leader", () -> cluster.leadersOf(0).stream().anyMatch(lost::contains));
            var added = Objects.requireNonNull(cluster.up(1)).change(map -> cluster.adding(map, 9, null));
            cluster.demand("the change", added::isDone);
            assertThat(added.join().members()).hasSize(4);
            cluster.scheduler.runFor(Duration.ofSeconds(2));
            lost.forEach(id -> cluster.machine(id).losePower());
            simulation.network().heal();
            cluster.scheduler.runFor(Duration.ofSeconds(2));

            cluster.order(0, 0, lost);
            assertThat(cluster.scheduler.runUntil(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(10)))
                    .isTrue();
            lost.forEach(cluster::start);
            cluster.scheduler.runFor(Duration.ofSeconds(2));
            assertThat(cluster.map().members()).map(Member::id).containsExactly(0, 1, 2);
            cluster.demand("a cluster that is well", cluster::isWell);
        }
    }
}
