package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.LocalNetwork;

/** A large cluster in one process, with every tenth node dead. */
@Timeout(120)
class GossipTest {
    private static final int NODES = Integer.getInteger("payledger.gossip.nodes", 150);
    private static final ClusterMap FIRST = Clusters.founded(NODES, 3, NODES / 3, 3);
    private static final int FINGERS = 32 - Integer.numberOfLeadingZeros(NODES);
    private static final int MAP_BYTES = ClusterMap.CODEC.encode(FIRST).length;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<LocalNetwork.Endpoint, Network.Handler> handlers = new ConcurrentHashMap<>();
    private final AtomicInteger mapsSent = new AtomicInteger();
    private final List<Peer> peers = new ArrayList<>();

    private final class Peer extends LocalNetwork {
        private final Maps maps = new Maps(FIRST);
        private final Set<Integer> called = ConcurrentHashMap.newKeySet();
        private final Census census;

        Peer(int id) {
            super(id, handlers);
            census = new Census(this, () -> Clusters.report(id, 0, List.of()));
        }

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request,
                long timeoutMillis) {
            called.add(node);
            count(request);
            var answer = new CompletableFuture<byte[]>();
            Handler handler = handlerOf(node, service);
            if (handler == null)
                return CompletableFuture.failedFuture(new CallFailed(CallFailed.Reason.UNREACHABLE, "dead"));
            thread.execute(() -> handler.handle(self(), request, responder(reply -> {
                count(reply);
                answer.complete(reply);
            }, why -> answer.completeExceptionally(new CallFailed(CallFailed.Reason.REFUSED, why)))));
            return answer;
        }
    }

    @BeforeEach
    void start() {
        IntStream.range(0, NODES).filter(GossipTest::isLive).forEach(id -> {
            var peer = new Peer(id);
            peers.add(peer);
            new Gossip(peer, peer.maps, new MedianClock(id, () -> 0, System::nanoTime)).start(thread, List::of,
                    peer.census);
        });
    }

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void aChangeReachesEveryNodeThoughEachCallsOnlyAFew() throws InterruptedException {
        peers.getLast().maps.offer(FIRST.published());
        while (peers.stream().anyMatch(peer -> peer.maps.current().version() == FIRST.version()))
            Thread.sleep(20);
        assertThat(peers)
                .allSatisfy(peer -> assertThat(peer.called).hasSizeLessThanOrEqualTo(FINGERS + FIRST.replicas()));
        assertThat(mapsSent.get()).isBetween(peers.size() - 1, 2 * peers.size());
    }

    @Test
    void aSurveyFindsEveryLiveNodeThroughDeputies() {
        Peer asking = peers.getFirst();
        List<NodeReport> reports = asking.census.survey(IntStream.range(0, NODES).boxed().toList()).join();
        assertThat(reports).extracting(NodeReport::node).containsExactlyInAnyOrderElementsOf(
                IntStream.range(0, NODES).filter(GossipTest::isLive).boxed().toList());
        assertThat(asking.called).hasSizeLessThan(NODES / 4);
    }

    private void count(byte[] message) {
        if (message.length >= MAP_BYTES) mapsSent.incrementAndGet();
    }

    private static boolean isLive(int node) {
        return node % 10 != 0;
    }
}
