package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.net.Address;
import org.payledger.tools.load.Crowd;
import tools.jackson.databind.JsonNode;

/** Nodes with few descriptors, no usable temporary directory, a crowd of bad callers, or a shard that is down. */
@Timeout(180)
class HardshipTest {
    private static final int DESCRIPTORS = 400;

    @TempDir
    private Path dir;

    private static int health(URI node) throws InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(node.resolve("/health")).timeout(Duration.ofSeconds(20)).build(),
                    HttpResponse.BodyHandlers.discarding()).statusCode();
        } catch (IOException e) {
            return 0;
        }
    }

    @Test
    void paysAndFlushesBesideMoreBadCallersThanItHasDescriptors() throws IOException, InterruptedException {
        try (var cluster = new TestCluster(LocalCluster.create(dir.resolve("cluster"), 1, 1, 0))) {
            LocalCluster nodes = cluster.nodes();
            Files.writeString(nodes.directory(0).jvmOptions(), JvmOptions.forSharedMachine(16)
                    + "-Xms256m\n-Xmx256m\n-XX:TieredStopAtLevel=1\n-Djava.io.tmpdir=" + dir.resolve("missing") + "\n");
            ProcessBuilder builder = nodes.command(0);
            List<String> command = new ArrayList<>(
                    List.of("sh", "-c", "ulimit -n " + DESCRIPTORS + "; exec \"$@\"", "sh"));
            command.addAll(builder.command());
            Process node = builder.command(command).redirectErrorStream(true).redirectOutput(nodes.log(0).toFile())
                    .start();
            List<SocketChannel> silent = new ArrayList<>();
            try (var crowd = new Crowd(nodes.apiKey())) {
                while (health(nodes.urls().getFirst()) != 200) {
                    assertThat(node.isAlive()).as(Files.readString(nodes.log(0))).isTrue();
                    Thread.sleep(100);
                }
                for (Crowd.Habit habit : Crowd.Habit.values()) {
                    crowd.add(habit, habit == Crowd.Habit.UNFINISHED_HEAD ? DESCRIPTORS : 12, nodes.urls());
                }
                Address peerPort = nodes.peerAddress(0);
                for (int i = 0; i < DESCRIPTORS; i++) {
                    SocketChannel channel = SocketChannel.open();
                    silent.add(channel);
                    channel.configureBlocking(false);
                    channel.connect(new InetSocketAddress(peerPort.host(), peerPort.port()));
                }
                assertThat(cluster.run("bench", "--customers", "200", "--merchants", "10", "--rate", "100", "--warm-up",
                        "0",
                        "--seconds", "2", "--connections", "16", "--threads", "1")).contains(": 0 mismatches");
                cluster.run("backup", "--to", dir.resolve("backup").toString());
                assertThat(crowd.connected()).isGreaterThan(DESCRIPTORS);
                assertThat(Files.readString(nodes.log(0))).doesNotContain("HALTED", "Too many open files");
            } finally {
                node.destroyForcibly().waitFor();
                for (SocketChannel channel : silent) {
                    channel.close();
                }
            }
        }
    }

    @Test
    void staysHealthyWhileOnlySomeShardsHaveNoMajority() throws IOException, InterruptedException {
        try (var cluster = TestCluster.start(dir, 4, 4)) {
            // Each shard is on three of the four nodes, so two nodes take a majority from some and not from all.
            cluster.nodes().kill(2);
            cluster.nodes().kill(3);
            cluster.awaitStatus(status -> leaderless(status) == 2 && status.required("nodes").valueStream()
                    .filter(node -> node.required("state").asString().equals("catching_up")).count() > 0);
            for (URI survivor : cluster.nodes().urls().subList(0, 2)) {
                while (health(survivor) != 200) {
                    Thread.sleep(100);
                }
            }
            assertThat(leaderless(cluster.awaitStatus(_ -> true))).isPositive();

            cluster.nodes().kill(1);
            while (health(cluster.nodes().urls().getFirst()) != 503) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void aNodeThatKeepsStallingFailsItsHealthCheckAndEndsItsConnections() throws IOException, InterruptedException {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            URI node = cluster.nodes().urls().getFirst();
            String pid = Long.toString(cluster.nodes().process(0).pid());
            Process throttle = new ProcessBuilder("sh", "-c",
                    "while kill -STOP $0; do sleep 0.6; kill -CONT $0; sleep 0.1; done", pid).start();
            try (var kept = new Socket(node.getHost(), node.getPort())) {
                byte[] answer = new byte[4096];
                for (String said = ""; !said.contains("connection: close");) {
                    Thread.sleep(100);
                    kept.getOutputStream().write("GET /health HTTP/1.1\r\nHost: node\r\n\r\n".getBytes(US_ASCII));
                    said = new String(answer, 0, kept.getInputStream().read(answer), US_ASCII).toLowerCase(Locale.ROOT);
                }
                assertThat(health(node)).isEqualTo(503);
            } finally {
                throttle.destroyForcibly().waitFor();
                cluster.signal(0, "CONT");
            }
            while (health(node) != 200) {
                Thread.sleep(100);
            }
        }
    }

    private static long leaderless(JsonNode status) {
        return status.required("shards").valueStream().filter(shard -> !shard.hasNonNull("leader")).count();
    }
}
