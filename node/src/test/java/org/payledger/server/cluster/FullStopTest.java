package org.payledger.server.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.net.Address;
import org.payledger.net.Grid;
import org.payledger.net.Mesh;
import org.payledger.net.NettyLoops;
import org.payledger.net.NettySockets;
import org.payledger.net.Service;
import org.payledger.server.host.log.ClusterVersions;

/** Node 0 starts with a map of cluster version 6. Tools' {@code EarlierReleasesTest} takes whole clusters on from there. */
class FullStopTest {
    /** As release 0.4.0 sent it. */
    record OldPong(long clockMicros, long mapVersion, int clusterVersion, List<Integer> fitToLead, boolean warm,
            long slowness) {}

    @AutoClose
    private final NettyLoops loops = new NettyLoops(1, Duration.ZERO);
    private final Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    private final Maps maps = new Maps(Clusters.founded(3, 3, 2, 3).atClusterVersion(6));

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void aNodeGivesUpBesideAPeerAtAnUnservedVersion(int version) throws IOException {
        startPeer(1, Maps.NO_VERSION);
        startPeer(2, version);
        askPeers();
        assertThat(maps.unsupported().getNow("")).contains("node 2 runs an earlier release", "Stop every node");
    }

    @Test
    void aNodeThatNoPeerGivesAVersionWaitsAndLogsNothingByOldRules() throws IOException {
        startPeer(1, Maps.NO_VERSION);
        askPeers();
        assertThat(maps.unsupported()).isNotDone();
        assertThat(FullStop.problems(maps)).singleElement().asString().contains("serves nothing");
        assertThat(maps.statedVersion()).isEqualTo(Maps.NO_VERSION);
        assertThat(maps.clusterVersion()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 9})
    void aNodeWithAnEmptyDiskTakesItsClustersVersionThoughAnotherHasYetToHearOfIt(int version) throws IOException {
        startPeer(1, 6);
        startPeer(2, version);
        askPeers();
        assertThat(maps.unsupported()).isNotDone();
        assertThat(maps.statedVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @CsvSource({"4, false, false", "5, false, false", "6, false, false", "7, true, true", "8, true, false",
            "9, false, false"})
    void anEarlierReleaseTakesPartOnlyAtVersionsThatItServes(int version, boolean last, boolean lastButOne) {
        var at = new Maps(maps.current().atClusterVersion(version));
        assertThat(List.of(at.servesBeside(1), at.servesBeside(2))).containsExactly(last, lastButOne);
    }

    @Test
    void aFinalizedNodeGoesOnWhenAPeerAtVersion4Wakes() {
        maps.offer(maps.current().atClusterVersion(9).published());
        maps.heardOf(1, 4);
        assertThat(maps.unsupported()).isNotDone();
        assertThat(maps.isFinalized()).isTrue();
    }

    /** Otherwise a finalized node would take the release before for its own, and go on hearing it. */
    @Test
    void theHandshakesVersionRisesWithEachClusterVersion() throws IOException {
        startPeer(1, Maps.NO_VERSION);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), requireNonNull(addresses.get(1)).port())) {
            socket.getOutputStream().write(0); // The loop that is to serve the caller.
            var greeting = new DataInputStream(socket.getInputStream());
            greeting.skipNBytes(2 * Integer.BYTES);
            assertThat(greeting.readInt()).isEqualTo(ClusterVersions.THIS_RELEASE.newest() - 1);
        }
    }

    private void askPeers() throws IOException {
        NettySockets sockets = socketsOf(0);
        FullStop.askPeers(maps, sockets, listen(0, sockets));
    }

    private void startPeer(int node, int version) throws IOException {
        listen(node, socketsOf(node)).serve(Service.CLUSTER, (_, _, responder) -> responder
                .reply(Codec.of(OldPong.class).encode(new OldPong(0, 1, version, List.of(), true, 0))));
    }

    private NettySockets socketsOf(int node) {
        return new NettySockets("cluster", node, new byte[1], null, addresses::get, loops);
    }

    private Mesh listen(int node, NettySockets sockets) throws IOException {
        var network = new Mesh(node, sockets.process(), loops.loops(), sockets, () -> Grid.NONE, Duration.ZERO);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        addresses.put(node,
                new Address(loopback.getHostAddress(), sockets.listen(new InetSocketAddress(loopback, 0), network)));
        return network;
    }
}
