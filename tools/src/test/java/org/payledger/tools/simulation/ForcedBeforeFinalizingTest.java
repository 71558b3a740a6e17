package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/** Shard 1, on the nodes 3, 4 and 5, loses two of them in a cluster that has not been finalized. */
final class ForcedBeforeFinalizingTest {
    private static final List<Integer> LOST = List.of(4, 5);
    private static final int LATEST = ClusterVersions.THIS_RELEASE.newest();

    @Test
    void theForceRequestIsDeclinedWhileAnyNodeIsPaused() {
        try (var script = twoShards()) {
            Cluster cluster = script.cluster;
            SimulatedProcess paused = requireNonNull(cluster.machine(2).process());
            paused.pause();
            LOST.forEach(script::kill);
            script.runFor(8);
            cluster.requestForce(3, 1, LOST);
            script.runFor(15);
            assertThat(cluster.leadersOf(1)).isEmpty();
            assertThat(cluster.status(3, 1).orElseThrow().problem()).contains("2");
            paused.resume();
            script.force(3, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForceRequestThatCallsAPausedNodeGoneFinalizesBeforeItMends(boolean survivorRestarts) {
        try (var script = twoShards()) {
            Cluster cluster = script.cluster;
            SimulatedProcess paused = requireNonNull(cluster.machine(2).process());
            paused.pause();
            LOST.forEach(script::kill);
            script.runFor(8);
            cluster.requestForce(3, 1, List.of(2, 4, 5));
            cluster.demand("the force request", () -> cluster.status(3, 1).orElseThrow().forcedQuorums() > 0);
            if (survivorRestarts) {
                script.kill(3);
                script.start(3);
            }
            cluster.demand("the mending", () -> cluster.leadersOf(1).contains(3)
                    && script.node(3).hosts().stream().noneMatch(ShardHost::isUnsound)
                    && script.node(0).map().clusterVersion() == LATEST);
            paused.resume();
            LOST.forEach(script::start);
            script.awaitWell();
            assertThat(cluster.running()).allMatch(node -> node.map().clusterVersion() == LATEST);
        }
    }

    @Test
    void aForceRequestThatNamesOnlyStoppedNodesFinalizes() {
        try (var script = twoShards()) {
            LOST.forEach(script::kill);
            script.force(3, 1);
            LOST.forEach(script::start);
            script.awaitWell();
            assertThat(script.cluster.map().clusterVersion()).isEqualTo(LATEST);
        }
    }

    @Test
    void aForceRequestThatIsDeclinedFinalizesNothing() {
        try (var script = twoShards()) {
            script.kill(0, 1, 2, 4, 5);
            script.requestForceWithMap(3, 1);
            script.assertDeclined(3, 1, "no replica of shard 0");
            script.start(0, 1, 2, 4, 5);
            script.awaitWell();
            assertThat(script.cluster.map().clusterVersion()).isEqualTo(ClusterVersions.THIS_RELEASE.oldest());
        }
    }

    @Test
    void noForceRequestIsDecidedBeforeTheAccountsAreMended() {
        try (var script = twoShards()) {
            Cluster cluster = script.cluster;
            String ann = name(script, "ann", 0);
            String bob = name(script, "bob", 1);
            script.callers.await(new OpenAccount(ann, "customer", "USD", 100, 0));
            script.callers.await(new OpenAccount(bob, "merchant", "USD", 0, 0));
            script.runFor(1);
            script.kill(3);
            assertThat(script.callers.await(new Pay("earned", ann, bob, 100, 0, "USD", null)).succeeded()).isTrue();
            LOST.forEach(script::kill);
            script.start(3);
            script.force(3, 1);
            ShardHost forced = script.node(3).hosts().iterator().next();
            List<CompletableFuture<Reply>> payouts = new ArrayList<>();
            for (int turn = 0; turn < 50; turn++) {
                payouts.add(script.callers.once(3, new Transfer("payout-" + turn, bob, "funding:USD", 1, "USD")));
                cluster.scheduler.runFor(Duration.ofMillis(100));
            }
            script.runFor(5);
            assertThat(forced.isUnsound()).isFalse();
            assertThat(payouts).map(reply -> reply.join().status()).contains(503, 201).doesNotContain(402);
        }
    }

    private static Script twoShards() {
        var script = new Script(1, Plan.calm(6, 3, 2, false, Set.of(Fault.UPGRADE)));
        assertThat(script.cluster.map().holdersOf(1)).containsExactlyInAnyOrder(3, 4, 5);
        return script;
    }

    private static String name(Script script, String prefix, int shard) {
        return IntStream.iterate(0, number -> number + 1).mapToObj(number -> prefix + number)
                .filter(id -> script.cluster.map().slots().shardOf(SlotMap.slotOf(id)) == shard).findFirst()
                .orElseThrow();
    }
}
