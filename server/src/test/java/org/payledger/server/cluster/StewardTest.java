package org.payledger.server.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.LocalNetwork;
import org.payledger.server.routing.BackgroundGateway;

/** Node 1 leads a shard that node 0 should lead. Node 0 says that it is caught up, and has much left to apply. */
@Timeout(20)
class StewardTest {
    private static final List<Integer> VOTERS = List.of(0, 1);
    private static final ClusterMap MAP = Clusters.founded(2, 0, 1, 1);
    private static final long LEADER_INDEX = 1_000;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<LocalNetwork.Endpoint, Network.Handler> handlers = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> handedOver = new CompletableFuture<>();
    private volatile long heirIndex = 1;

    private final class Wire extends LocalNetwork {
        Wire(int self) {
            super(self, handlers);
        }

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request,
                long timeoutMillis) {
            var answer = new CompletableFuture<byte[]>();
            requireNonNull(handlerOf(node, service)).handle(self(), request, responder(answer::complete, why -> {
                throw new AssertionError(why);
            }));
            return answer;
        }
    }

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void handsBackOnlyOnceTheHeirHasAppliedItsBacklog() throws InterruptedException {
        lead(MAP.with(0, new Placement(VOTERS, null, VOTERS)));
        Thread.sleep(2_500);
        assertThat(handedOver).isNotDone();
        heirIndex = LEADER_INDEX;
        assertThat(handedOver).succeedsWithin(Duration.ofSeconds(10));
    }

    @Test
    void aDrainedLeaderDoesNotWaitForThat() {
        lead(MAP.draining(1).with(0, new Placement(VOTERS, null, List.of(0))));
        assertThat(handedOver).succeedsWithin(Duration.ofSeconds(10));
    }

    private void lead(ClusterMap map) {
        var maps = new Maps(map);
        Replica<?> replica = stub(Replica.class, Map.of(
                "status", () -> new ReplicaStatus(Phase.LEADING, 1, VOTERS, LEADER_INDEX, 0, null),
                "transferLeadership", () -> handedOver.completeAsync(() -> null)));
        var unused = new BackgroundGateway(new Gateway(stub(ShardPort.class, Map.of()), map.rules(), map::slots),
                thread);
        // On their own thread, so that neither node pings the other before it serves.
        thread.execute(() -> {
            gossip(0, maps);
            var node = new Steward.Context(1, maps, new MapRegister(unused, maps), gossip(1, maps),
                    Duration.ofHours(1));
            thread.scheduleWithFixedDelay(new Steward(node, 0, replica)::tend, 0, 100, MILLISECONDS);
        });
    }

    private Gossip gossip(int node, Maps maps) {
        var wire = new Wire(node);
        var gossip = new Gossip(wire, maps, new MedianClock(node, () -> 0, System::nanoTime));
        gossip.start(thread, () -> List.of(0), new Census(wire, () -> Clusters.report(node, 0,
                List.of(new NodeReport.Replica(0, Phase.FOLLOWING, heirIndex, 0, null)))));
        return gossip;
    }

    /** Answers the named methods, and fails on any other. */
    private static <T> T stub(Class<T> type, Map<String, Supplier<?>> answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[]{type},
                (_, method, _) -> requireNonNull(answers.get(method.getName()), method.getName()).get()));
    }
}
