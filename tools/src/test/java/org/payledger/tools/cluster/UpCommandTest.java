package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.server.process.PidFile;
import org.payledger.tools.Main;
import org.payledger.tools.chaos.fault.Machine;

@Timeout(180)
class UpCommandTest {
    @TempDir
    private Path dir;

    @Test
    void stopsItsNodeOnSigtermAndReopensTheSameLedger() throws Exception {
        Path root = dir.resolve("cluster");
        Process up = up(root, "--nodes=1", "--shards=1", "--port=" + LocalCluster.freePorts(2));
        try (var cluster = new TestCluster(awaitReady(up, root))) {
            LedgerClient client = cluster.client().build();
            client.createAccount(NewAccount.customer("ann", "EUR", 75)).join().orThrow();
            assertThat(TestCluster.command("up", "--dir", root.toString()).err()).contains("already running");
            up.destroy();
            up.waitFor();
            assertThat(PidFile.holder(cluster.nodes().directory(0))).isEmpty();
            assertThat(errorsOf(root)).content().doesNotContain("Node 0");
            assertThat(TestCluster.command("up", "--dir", root.toString(), "--shards=2").err())
                    .contains("another --shards");

            up = up(root);
            awaitReady(up, root).close();
            assertThat(client.account("ann").orElseThrow().balance()).isEqualTo(75);
            assertThat(cluster.run("status")).contains("up").doesNotContain("Problem");
            up.destroy();
            up.waitFor();
        } finally {
            up.destroy();
        }
    }

    @ParameterizedTest
    @CsvSource({"6, 6", "8, 0"})
    @EnabledOnOs(OS.LINUX)
    void confirmsNoLeapOfOverAWeek(int daysAhead, int daysFollowed) throws Exception {
        Path root = dir.resolve("cluster");
        Process first = up(root, "--nodes=1", "--shards=1", "--port=" + LocalCluster.freePorts(2));
        try (LocalCluster nodes = awaitReady(first, root)) {
            new TestCluster(nodes).client().build().createAccount(NewAccount.customer("ann", "EUR", 75)).join()
                    .orThrow();
        } finally {
            first.destroy();
            first.waitFor();
        }
        Machine machine = Machine.create(Machine.compileLibrary(dir), dir.resolve("machine"));
        machine.set(Machine.Setting.CLOCK_OFFSET_SECONDS, Duration.ofDays(daysAhead).toSeconds());
        Process up = up(machine.environment(), root);
        try (var cluster = new TestCluster(awaitReady(up, root))) {
            String time = cluster.client().build()
                    .post("/v1/cluster/time", Map.of("to", Instant.now().toString()), "time").path("time").asString();
            assertThat(Duration.between(Instant.now(), Instant.parse(time)).plusHours(1).toDays())
                    .isEqualTo(daysFollowed);
            assertThat(Files.readString(errorsOf(root)).contains("cluster advance-time")).isEqualTo(daysFollowed == 0);
        } finally {
            up.destroy();
            up.waitFor();
        }
    }

    @Test
    void saysWhyANodeHasStoppedWhenSomethingElseSignalledIt() throws Exception {
        Path root = dir.resolve("cluster");
        Process up = up(root, "--nodes=1", "--shards=1", "--port=" + LocalCluster.freePorts(2));
        try (var cluster = new TestCluster(awaitReady(up, root))) {
            ProcessHandle node = PidFile.holder(cluster.nodes().directory(0)).orElseThrow();
            node.destroy();
            node.onExit().join();
            for (int tenths = 0; tenths < 300 && !Files.readString(errorsOf(root)).contains("Node 0"); tenths++)
                Thread.sleep(100);
            assertThat(errorsOf(root)).content().contains("Node 0 ended", "it was sent a signal", "To start it again");
        } finally {
            up.destroy();
            up.waitFor();
        }
    }

    @Test
    void namesASignalThatTheNodeHadNoChanceToLog() throws Exception {
        try (var cluster = LocalCluster.create(dir.resolve("cluster"), 1, 1, 0).startAll()) {
            new ProcessBuilder("sh", "-c", "kill -ALRM " + cluster.process(0).pid()).start().waitFor();
            cluster.process(0).waitFor();
            assertThat(cluster.whyEnded(0)).isEqualTo("it was sent signal 14");
        }
    }

    @Test
    void leavesTheNodesOfALaterUpInItsDirectoryAlone() throws Exception {
        Path root = dir.resolve("cluster");
        Process up = up(root, "--nodes=1", "--shards=1", "--port=" + LocalCluster.freePorts(2));
        try (LocalCluster later = awaitReady(up, root)) {
            ProcessHandle first = PidFile.holder(later.directory(0)).orElseThrow();
            first.destroy();
            first.onExit().join();
            later.startAll();
            up.destroy();
            up.waitFor();
            assertThat(PidFile.holder(later.directory(0))).isPresent();
        } finally {
            up.destroy();
        }
    }

    /** So it is for a node that has yet to write its own id, or that runs in a container. */
    @Test
    void signalsNoProcessThatANodesFileMerelyNames() throws Exception {
        Path root = dir.resolve("cluster");
        Process up = up(root, "--nodes=1", "--shards=1", "--port=" + LocalCluster.freePorts(2));
        Process stranger = new ProcessBuilder("sleep", "180").start();
        try (LocalCluster cluster = awaitReady(up, root)) {
            Files.writeString(cluster.directory(0).pid(), stranger.pid() + "\n");
            up.destroy();
            up.waitFor();
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            up.destroy();
            stranger.destroy();
        }
    }

    private static Path errorsOf(Path root) {
        return root.resolveSibling("errors");
    }

    private static Process up(Path root, String... options) throws IOException {
        return up(Map.of(), root, options);
    }

    private static Process up(Map<String, String> environment, Path root, String... options) throws IOException {
        var command = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-cp",
                System.getProperty("java.class.path"), Main.class.getName(), "up", "--dir", root.toString());
        command.command().addAll(List.of(options));
        command.environment().putAll(environment);
        return command.redirectError(errorsOf(root).toFile()).start();
    }

    private static LocalCluster awaitReady(Process up, Path root) throws IOException {
        assertThat(up.inputReader().readLine()).startsWith("ready");
        assertThat(up.inputReader().readLine()).contains("for development only");
        return new LocalCluster(root);
    }
}
