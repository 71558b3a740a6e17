package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.net.Message;
import org.payledger.runtime.Loop;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** A large simulated cluster, with every tenth node dead. */
class GossipTest {
    private static final int NODES = Integer.getInteger("payledger.gossip.nodes", 150);
    private static final ClusterMap FIRST = Clusters.founded(NODES, 3, NODES / 3, 3);
    private static final int FINGERS = 32 - Integer.numberOfLeadingZeros(NODES);
    private static final int MAP_BYTES = ClusterMap.CODEC.encode(FIRST).length;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private record Peer(Loop loop, Maps maps, Census census) {}

    private final Simulation simulation = new Simulation(1);
    private final List<Set<Integer>> called = IntStream.range(0, NODES).<Set<Integer>>mapToObj(_ -> new HashSet<>())
            .toList();
    private final List<Peer> peers = live().stream().map(this::start).toList();
    private int mapsSent;

    GossipTest() {
        simulation.network().lose(message -> {
            if (message.kind() == Message.Kind.REQUEST) called.get(message.from()).add(message.to());
            if (message.payload().length >= MAP_BYTES) mapsSent++;
            return false;
        });
    }

    @Test
    void aChangeReachesEveryNodeThoughEachCallsOnlyAFew() {
        simulation.scheduler().runFor(Duration.ofSeconds(1));
        peers.getLast().maps().offer(FIRST.published());
        assertThat(simulation.scheduler().runUntil(
                () -> peers.stream().noneMatch(peer -> peer.maps().current().version() == FIRST.version()), PATIENCE))
                .isTrue();

        assertThat(called).allSatisfy(nodes -> assertThat(nodes).hasSizeLessThanOrEqualTo(FINGERS + FIRST.replicas()));
        assertThat(mapsSent).isBetween(peers.size() - 1, 2 * peers.size());
    }

    /** None of the nodes that the last one pings in turn is left. */
    @Test
    void theLastNodeBringsItsMapToTheOnlyOtherSurvivor() {
        int survivor = 43;
        simulation.scheduler().runFor(Duration.ofSeconds(2));
        live().stream().filter(node -> node != survivor && node != NODES - 1)
                .forEach(node -> simulation.machine(node).losePower());
        peers.getLast().maps().offer(FIRST.published());
        Maps stale = peers.get(live().indexOf(survivor)).maps();
        assertThat(simulation.scheduler().runUntil(() -> stale.current().version() > FIRST.version(),
                Duration.ofSeconds(5))).isTrue();
    }

    @Test
    void aSurveyFindsEveryLiveNodeThroughDeputies() {
        Peer asking = peers.getFirst();
        List<NodeReport> reports = simulation.await(asking.loop(), PATIENCE,
                () -> asking.census().survey(IntStream.range(0, NODES).boxed().toList()));

        assertThat(reports).extracting(NodeReport::node).containsExactlyInAnyOrderElementsOf(live());
        assertThat(called.get(live().getFirst())).hasSizeLessThan(NODES / 4);
    }

    private Peer start(int node) {
        SimulatedProcess process = simulation.machine(node).start(1);
        Loop loop = process.loops().first();
        var peer = new Peer(loop, new Maps(FIRST),
                new Census(process.network(), () -> Clusters.report(node, 0, List.of())));
        new Gossip(process.network(), loop, peer.maps(), new MedianClock(node, () -> 0, loop::nanoTime, () -> 0),
                () -> 0,
                () -> 1)
                .start(List::of, List::of, peer.census(), Clusters.unusedRegister(loop, peer.maps()));
        return peer;
    }

    private static List<Integer> live() {
        return IntStream.range(0, NODES).filter(node -> node % 10 != 0).boxed().toList();
    }
}
