package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.cluster.Clusters.stub;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.runtime.Loop;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** Node 1 leads a shard that node 0 should lead. Node 0 says that it is caught up, and has much left to apply. */
class ShardReconcilerTest {
    private static final List<Integer> VOTERS = List.of(0, 1);
    private static final ClusterMap MAP = Clusters.founded(2, 0, 1, 1);
    private static final long LEADER_INDEX = 1_000;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Simulation simulation = new Simulation(1);
    private long heirIndex = 1;
    private boolean handedOver;

    @Test
    void handsBackOnlyOnceTheHeirHasAppliedItsBacklog() {
        lead(MAP.with(0, new Placement(VOTERS, null, VOTERS)));
        assertThat(handsOverWithin(PATIENCE)).isFalse();
        heirIndex = LEADER_INDEX;
        assertThat(handsOverWithin(PATIENCE)).isTrue();
    }

    @Test
    void aDrainedLeaderDoesNotWaitForItsHeirsBacklog() {
        lead(MAP.draining(1).with(0, new Placement(VOTERS, null, List.of(0))));
        assertThat(handsOverWithin(PATIENCE)).isTrue();
    }

    private boolean handsOverWithin(Duration limit) {
        return simulation.scheduler().runUntil(() -> handedOver, limit);
    }

    private void lead(ClusterMap map) {
        var maps = new Maps(map);
        Replica<?> replica = stub(Replica.class, Map.of(
                "status", () -> new ReplicaStatus(Phase.LEADING, 1, VOTERS, LEADER_INDEX, 0, null),
                "transferLeadership", () -> {
                    handedOver = true;
                    return Chore.DONE;
                }));
        gossip(simulation.machine(0).start(1), maps);
        SimulatedProcess leader = simulation.machine(1).start(1);
        Loop loop = leader.loops().first();
        var node = new ClusterContext(1, loop, maps, Clusters.unusedRegister(loop, maps), gossip(leader, maps),
                Duration.ofHours(1));
        var reconciler = new ShardReconciler(node, 0, replica);
        Chore _ = new Chore(loop, "tend", Duration.ofMillis(100), () -> reconciler.tend(true));
    }

    private Gossip gossip(SimulatedProcess process, Maps maps) {
        int node = process.network().self();
        Loop loop = process.loops().first();
        var gossip = new Gossip(process.network(), loop, maps, new MedianClock(node, () -> 0, loop::nanoTime, () -> 0),
                () -> 0,
                () -> 1);
        gossip.start(() -> List.of(0), List::of, new Census(process.network(), () -> Clusters.report(node, 0,
                List.of(Clusters.replica(0, Phase.FOLLOWING, heirIndex, null)))), Clusters.unusedRegister(loop, maps));
        return gossip;
    }
}
