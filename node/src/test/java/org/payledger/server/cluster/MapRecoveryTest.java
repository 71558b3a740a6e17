package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.runtime.Loop;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** Node 0 has been forced to go on alone with the only shard. Nobody may use that until the keys' review is prepared. */
class MapRecoveryTest {
    private static final ClusterMap MAP = Clusters.founded(3, 0, 1, 3);

    private record ReadingPort(Shard shard, Loop loop) implements ShardPort {
        @Override
        public CompletableFuture<byte[]> send(int number, Access access, byte[] frame) {
            return CompletableFuture.supplyAsync(() -> shard.read(frame), loop);
        }

        @Override
        public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void soon(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void after(long delayMillis, Runnable task) {
            loop.schedule(Duration.ofMillis(delayMillis).toNanos(), task);
        }
    }

    private final Simulation simulation = new Simulation(1);
    private final Maps maps = new Maps(MAP);
    private CompletableFuture<Boolean> prepared = new CompletableFuture<>();

    @BeforeEach
    void force() {
        SimulatedProcess process = simulation.machine(0).start(1);
        Loop loop = process.loops().first();
        maps.overruleAfter(() -> 1);
        var port = new ReadingPort(new Shard(0, MAP.rules(), MAP.slots(), new MemoryStore()), loop);
        var own = new MapRegister(new BackgroundGateway(new Gateway(port, MAP.rules(), MAP::slots), loop), loop, maps);
        var gossip = new Gossip(process.network(), loop, maps, new MedianClock(0, () -> 0, loop::nanoTime, () -> 0),
                () -> 0,
                () -> 1);
        var recovery = new MapRecovery(new ClusterContext(0, loop, maps, own, gossip, Duration.ofHours(1)), own,
                () -> true, () -> prepared);
        var census = new Census(process.network(), () -> Clusters.report(0, 0, List.of()));
        Chore _ = new Chore(loop, "recover", Duration.ofMillis(100), () -> recovery.run(census));
    }

    @Test
    void theMapsRecoveryWaitsWhileThePreparationIsPending() {
        assertThat(servesSoon()).isFalse();
        prepared.complete(true);
        assertThat(endsSoon()).isTrue();
    }

    @Test
    void theMapsRecoveryTriesAgainWhileThePreparationFails() {
        prepared.completeExceptionally(new IOException("the disk is full"));
        assertThat(servesSoon()).isFalse();
        prepared = CompletableFuture.completedFuture(true);
        assertThat(endsSoon()).isTrue();
    }

    /** The node's own callers reach shard 0 before the recovery ends, and would review the keys. */
    private boolean servesSoon() {
        return simulation.scheduler().runUntil(() -> !maps.areSlotsInDoubt(), Duration.ofSeconds(5));
    }

    private boolean endsSoon() {
        return simulation.scheduler().runUntil(() -> !maps.isRecovering(), Duration.ofSeconds(5));
    }
}
