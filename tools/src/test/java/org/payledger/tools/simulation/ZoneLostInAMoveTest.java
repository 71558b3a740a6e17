package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.load.Population;

/** One of three zones is lost for good just as a replica and the one that replaces it both vote. The shard serves on. */
final class ZoneLostInAMoveTest {
    /** The places count from the leader's, and say whose replica is replaced and whose zone is lost. */
    @ParameterizedTest
    @CsvSource({"3, 1, 1", "3, 0, 0", "3, 1, 0", "3, 1, 2", "5, 0, 0", "5, 1, 1", "5, 2, 2", "5, 3, 3", "5, 4, 4"})
    void theOtherZonesServe(int replicas, int replaced, int lost) {
        try (var script = new Script(1, inThreeZones(replicas))) {
            Cluster cluster = script.cluster;
            script.callers.await(new OpenAccount("ann", "customer", "USD", 5, 0));
            List<Integer> goal = cluster.map().placements().getFirst().goal();
            int old = goal.get(replaced);
            // Machines take the zones in turn.
            int heir = 6 + old % 3;
            ClusterMap map = script.change(0, before -> cluster.adding(before, heir, old));
            assertThat(map.member(replicas).zone()).isEqualTo(map.member(old).zone());
            cluster.setUp(map.member(replicas), map);
            assertThat(cluster.scheduler.runUntil(() -> cluster.ids().stream().anyMatch(
                    id -> cluster.status(id, 0).filter(status -> status.members().size() > replicas).isPresent()),
                    Duration.ofMinutes(2))).as("both vote").isTrue();

            String zone = map.member(goal.get(lost)).zone();
            map.members().stream().filter(node -> node.zone().equals(zone)).forEach(node -> script.kill(node.id()));
            script.callers.await(new Transfer("after", "funding:USD", "ann", 1, "USD"));
            assertThat(script.balance("ann")).isEqualTo(6);
            script.runFor(30);
            script.callers.await(new Transfer("later", "funding:USD", "ann", 1, "USD"));
            assertThat(script.balance("ann")).isEqualTo(7);
        }
    }

    @Test
    void theyServeThoughOneIsAFreshCopyOfTheOther() {
        try (var archive = new ArchiveScript(inThreeZones(3))) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            archive.depositAndShip();
            archive.takeCheckpoints();
            int leader = cluster.leadersOf(0).getFirst();
            int old = (leader + 1) % 3;
            int copy = (leader + 2) % 3;
            ClusterMap map = script.change(leader, before -> cluster.adding(before, 6 + old, old));
            cluster.setUp(map.member(3), map);
            cluster.demand("the move", () -> cluster.map().placements().getFirst().joining() != null);
            script.kill(3, copy);
            cluster.erase(copy);
            script.start(copy);
            script.runFor(5);
            script.start(3);
            cluster.demand("four voters", () -> cluster.status(leader, 0).orElseThrow().members().size() == 4);
            script.runFor(5);

            script.kill(old, 3);

            archive.deposit();
        }
    }

    private static Plan inThreeZones(int replicas) {
        return new Plan(replicas, replicas, 1, 3, 1, true, 1 << 20, 1 << 20, Duration.ofMinutes(10),
                Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0, 32, false);
    }
}
