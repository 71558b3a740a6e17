package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.consensus.ForceRequest;
import org.payledger.net.Address;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.NodeDirectory;

/** Which nodes the command takes for gone, by what their ports show. */
class ForceRequestsTest {
    private static final List<Integer> NODE = List.of(1);
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @AutoClose
    private final ServerSocket listening = new ServerSocket();
    /** It keeps its port from other programs, and does not listen. */
    @AutoClose
    private final Socket refusing = new Socket();

    ForceRequestsTest() throws IOException {}

    @BeforeEach
    void takePorts() throws IOException {
        listening.bind(ANY_PORT);
        refusing.bind(ANY_PORT);
    }

    @Test
    void anEmptyReplicaIsSaidToHoldNothing(@TempDir Path directory) {
        var forceRequest = new ForceRequest(NODE, false, null, null);
        assertThatThrownBy(() -> ForceRequests.leave(new NodeDirectory(directory), 1, forceRequest))
                .hasMessageContaining("replica of shard 1 holds nothing");
    }

    @Test
    void aRestartIsSeenThoughTheProcessIdIsTheSame(@TempDir Path root) throws IOException {
        var directory = new NodeDirectory(root);
        Files.setLastModifiedTime(Files.writeString(directory.pid(), "1\n"), FileTime.fromMillis(0));
        assertThat(ForceRequests.noteForceRequest(directory)).isFalse();
        assertThat(ForceRequests.noteForceRequest(directory)).isFalse();
        Files.writeString(directory.pid(), "1\n");
        assertThat(ForceRequests.noteForceRequest(directory)).isTrue();
    }

    @Test
    void commandsForDifferentShardsMayRunAtOnce(@TempDir Path root) throws Exception {
        var directory = new NodeDirectory(root);
        Files.writeString(directory.pid(), "1\n");
        Callable<Boolean> command = () -> ForceRequests.noteForceRequest(directory);
        try (var threads = Executors.newFixedThreadPool(4)) {
            for (var restarted : threads.invokeAll(Collections.nCopies(100, command)))
                assertThat(restarted.get()).isFalse();
        }
    }

    @Test
    void aSecondCommandForTheSameShardIsRefusedUntilTheFirstHasEnded(@TempDir Path root) throws IOException {
        assertThat(TestCluster.command("init", "--dir", root.toString(), "127.0.0.1:7400").status()).isZero();
        Path node = root.resolve("node-0");
        String[] force = {"cluster", "force-quorum", "--dir", node.toString(), "--accept-data-loss", "--archive",
                "none", "0"};
        try (var _ = ForceRequests.lock(new NodeDirectory(node), 0)) {
            assertThat(TestCluster.command(force).err()).contains("another command is forcing shard 0");
        }
        assertThat(TestCluster.command(force).err()).contains("node 0 is not running");
    }

    @Test
    void aNodeThatRefusesOnBothPortsIsGone() throws InterruptedException {
        assertThat(gone(refusing.getLocalPort(), refusing.getLocalPort(), List.of())).isEqualTo(NODE);
    }

    @Test
    void aNodeThatIsWarmingUpIsNotGoneWhateverTheOperatorSays() throws InterruptedException {
        assertThat(gone(refusing.getLocalPort(), listening.getLocalPort(), List.of())).isEmpty();
        assertThatThrownBy(() -> gone(refusing.getLocalPort(), listening.getLocalPort(), NODE))
                .hasMessageContaining("the nodes [1] are not gone");
    }

    @Test
    void aNodeThatAnswersOnlyClientsNeedsTheOperatorsWord() throws InterruptedException {
        assertNeedsTheOperatorsWord(listening.getLocalPort(), refusing.getLocalPort());
    }

    @Test
    void aPortThatIsForwardedToNothingNeedsTheOperatorsWord() throws InterruptedException {
        Thread.startVirtualThread(() -> {
            try {
                while (true)
                    listening.accept().close();
            } catch (IOException _) {
                // The test is over.
            }
        });
        assertNeedsTheOperatorsWord(listening.getLocalPort(), listening.getLocalPort());
    }

    @Test
    void aNodeThatAnswersOnlyAtItsOverrideNeedsTheOperatorsWord() throws InterruptedException {
        List<Member> node = List.of(node(refusing.getLocalPort(), refusing.getLocalPort()));
        Map<Integer, Address> overrides = Map.of(1, node(refusing.getLocalPort(), listening.getLocalPort()).peer());
        assertThatThrownBy(() -> ForceRequests.gone(node, NODE, List.of(), overrides))
                .hasMessageContaining("name them with --gone");
        assertThat(ForceRequests.gone(node, NODE, NODE, overrides)).isEqualTo(NODE);
        assertThat(ForceRequests.gone(node, NODE, List.of(), Map.of(1, node.getFirst().peer()))).isEqualTo(NODE);
    }

    /** The ports of a paused process still take connections. */
    @Test
    void aRemovedNodeThatIsPausedIsGone() throws InterruptedException {
        Member paused = node(refusing.getLocalPort(), listening.getLocalPort()).with(Member.State.REMOVED);
        assertThat(ForceRequests.gone(List.of(paused), List.of(), List.of(), Map.of())).isEqualTo(NODE);
    }

    private static void assertNeedsTheOperatorsWord(int httpPort, int peerPort) throws InterruptedException {
        assertThatThrownBy(() -> gone(httpPort, peerPort, List.of())).hasMessageContaining("name them with --gone");
        assertThat(gone(httpPort, peerPort, NODE)).isEqualTo(NODE);
    }

    private static List<Integer> gone(int httpPort, int peerPort, List<Integer> named) throws InterruptedException {
        return ForceRequests.gone(List.of(node(httpPort, peerPort)), NODE, named, Map.of());
    }

    private static Member node(int httpPort, int peerPort) {
        String host = ANY_PORT.getAddress().getHostAddress();
        return new Member(1, "http://" + new Address(host, httpPort), new Address(host, peerPort), "",
                Member.State.ACTIVE, 0, null);
    }
}
