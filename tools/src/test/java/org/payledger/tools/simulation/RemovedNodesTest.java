package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.history.Operation.OpenAccount;

/** A shard's former nodes start from copies of their disks, in a cluster that has no archive. */
final class RemovedNodesTest {
    private static final List<Integer> OLD = List.of(0, 1, 2);
    private static final List<Integer> NEW = List.of(3, 4, 5);

    /** Until they hear of the others, nothing tells their return from the end of a loss of power. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aGroupThatTheyHaveElectedInStopsOnceTheyHearThatTheShardHasMoved(long seed) {
        try (var script = new Script(seed)) {
            ClusterMap moved = returnCutOff(script);
            script.cluster.simulation.network().heal();
            script.runFor(2);
            assertThat(script.cluster.leadersOf(0)).isSubsetOf(NEW);

            script.runFor(30);
            assertThat(script.cluster.map()).isEqualTo(moved);
            assertThat(script.cluster.leadersOf(0)).hasSize(1).isSubsetOf(NEW);
            assertThat(script.balance("ann")).isEqualTo(70);
        }
    }

    @Test
    @KnownIssue(symptom = "removed nodes that lead")
    void theyElectNobodyWhileTheyAreCutOffFromEveryPresentNode() {
        try (var script = new Script(1)) {
            returnCutOff(script);
            assertThat(script.cluster.leadersOf(0)).as("removed nodes that lead").isSubsetOf(NEW);
        }
    }

    private static ClusterMap returnCutOff(Script script) {
        Map<Integer, SimulatedDisk.Snapshot> copies = new HashMap<>();
        script.runFor(2);
        OLD.forEach(id -> copies.put(id, script.cluster.machine(id).disk().snapshot()));
        script.compareCopies();
        script.addACell();
        script.awaitWell();
        script.change(3, map -> map.draining(0).draining(1).draining(2));
        script.cluster.demand("their removal", () -> script.cluster.map().present().size() == NEW.size());
        script.callers.await(new OpenAccount("ann", "customer", "USD", 70, 0));
        for (int id : OLD) {
            script.cluster.machine(id).losePower();
            script.cluster.machine(id).disk().restore(requireNonNull(copies.get(id)));
            NEW.forEach(other -> script.cluster.simulation.network().cut(id, other));
        }
        script.runFor(10);
        ClusterMap moved = script.cluster.map();
        OLD.forEach(script.cluster::start);
        script.runFor(10);
        return moved;
    }
}
