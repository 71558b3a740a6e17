package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.load.Population;

/** Replicas are replaced under load once the logs have been trimmed, so that each newcomer is its leader's copy. */
final class ReplacementTest {
    private final Simulation simulation = new Simulation(1);
    private final Diary diary = new Diary(simulation.scheduler(), _ -> {});

    @AfterEach
    void close() {
        diary.close();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 0", "3, 0, 1", "3, 1, 0", "3, 1, 2", "5, 0, 0", "5, 0, 3"})
    void noShardChecksItsRowsForOneDeath(int replicas, int shard, int place) {
        var load = new Load(replicas + 1, replicas, 2, 0);
        int dead = load.cluster.map().placements().get(shard).goal().get(place);
        load.cluster.machine(dead).kill();
        load.runUntil(() -> load.cluster.isNeededNowhere(dead));
        load.assertNoCheck();
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void norWhileAllItsReplicasMove(int replicas) {
        var load = new Load(2 * replicas, replicas, 1, 3);
        List<Integer> old = load.cluster.map().holdersOf(0);
        old.forEach(load::drain);
        load.runUntil(() -> old.stream().allMatch(load.cluster::isNeededNowhere));
        load.assertNoCheck();
    }

    /** The heir and the voter that it replaces share a zone, whose loss would stop the shard meanwhile. */
    @Test
    void aShardHasFourVotersOnlyForAFewRoundTrips() {
        var load = new Load(6, 3, 1, 3);
        List<Integer> goal = load.cluster.map().placements().getFirst().goal();
        load.drain(goal.getLast());
        BooleanSupplier four = () -> load.cluster.status(goal.getFirst(), 0).orElseThrow().members().size() == 4;
        assertThat(simulation.scheduler().runUntil(four, Duration.ofMinutes(1))).isTrue();
        assertThat(simulation.scheduler().runUntil(() -> !four.getAsBoolean(), Duration.ofMillis(50)))
                .as("three voters again, in simulated time").isTrue();
    }

    private final class Load {
        private final Cluster cluster;
        private final Traffic traffic;
        private boolean sawACopy;

        Load(int nodes, int replicas, int shards, int zones) {
            cluster = new Cluster(simulation, new Plan(nodes, replicas, shards, zones, 1, true, 1 << 14, 1 << 20,
                    Duration.ofSeconds(5), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0,
                    3, 256, false), diary);
            cluster.confirmations.isEnforced = true;
            traffic = new Traffic(cluster);
            cluster.ids().forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            traffic.openAccounts();
            for (int round = 0; round < 4; round++) {
                traffic.burst(500);
                cluster.scheduler.runFor(Duration.ofSeconds(3));
                hosts().forEach(host -> cluster.demand("a checkpoint", host.replica().checkpoint()::isDone));
            }
            new Audits(cluster, Duration.ofSeconds(8));
        }

        void drain(int id) {
            cluster.demand("the change", cluster.process(id).change(map -> map.draining(id))::isDone);
        }

        void runUntil(BooleanSupplier done) {
            for (int second = 0; !done.getAsBoolean(); second++) {
                assertThat(second).as("seconds of the replacement: %s", cluster).isLessThan(120);
                traffic.burst(1000);
                cluster.await(() -> {
                    sawACopy |= hosts().stream().anyMatch(host -> host.replica().origin().isCopy());
                    return false;
                }, Duration.ofSeconds(1));
            }
        }

        void assertNoCheck() {
            traffic.settle();
            assertThat(sawACopy).as("a newcomer was a copy").isTrue();
            assertThat(cluster.confirmations.checks).as("checks that held requests").isZero();
        }

        private List<ShardHost> hosts() {
            return cluster.running().stream().flatMap(node -> node.hosts().stream()).toList();
        }
    }
}
