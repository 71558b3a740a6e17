package org.payledger.tools.everyday;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** The launcher as an application's tests use it: from a release's {@code bin/}, with no locale, as under cron. */
@Timeout(180)
class LauncherTest {
    private static final String KEY = "plk_" + "5".repeat(48);

    @TempDir
    private Path dir;

    @Test
    void aTemporaryClusterTakesTextExactlyAndLeavesNothingWhenKilled() throws Exception {
        install();
        Path root = dir.resolve("cluster");
        Process up = start("-Xmx300m -Duser.language=ar -Duser.country=EG",
                "up --temporary --nodes 1 --shards 1 --dir cluster --api-key " + KEY);
        try {
            assertThat(up.inputReader().readLine()).startsWith("ready");
            for (String account : List.of("ann customer USD --opening-balance 9", "cafe merchant USD")) {
                String command = "account create " + account + " --api-key " + KEY + " --dir " + root;
                assertThat(TestCluster.command(command.split(" ", -1)).status()).isZero();
            }
            assertThat(output("pay ann cafe 1 USD --dir cluster --metadata note=$'caf\\xc3\\xa9'")).contains("café");
            assertThat(output("pay ann cafe 1 USD --dir cluster --metadata note=$'caf\\xe9'"))
                    .contains("nothing was done");
            assertThat(TestCluster.command("up", "--temporary", "--dir", root.toString()).err()).contains("in use");
            assertThat(TestCluster.command("up", "--temporary", "--dir", dir.toString()).err()).contains("not empty");
            NodeDirectory node = NodeDirectory.of(root, 0);
            assertThat(node.freshnessMarker(node.readConfig())).startsWithRaw(root);

            ProcessHandle child = up.children().findFirst().orElseThrow();
            up.destroyForcibly();
            while (Files.exists(root) && child.isAlive())
                Thread.sleep(50);
            assertThat(root).doesNotExist();
        } finally {
            up.destroy();
        }
    }

    @Test
    void aNewNodeWarmsUpOnALedgerThatLeavesNoTrace() throws Exception {
        install();
        try (var cluster = new TestCluster(LocalCluster.create(dir.resolve("cluster"), 3, 1, 0))) {
            LocalCluster nodes = cluster.nodes();
            NodeDirectory directory = nodes.directory(0);
            directory.editConfig(json -> json.putObject("tuning").put("warm_up_seconds", 600));
            // The rehearsal's clients must not follow the environment to the real cluster.
            Process node = start("-Xmx500m", "node --dir cluster/node-0 >log 2>&1",
                    Map.of("PAYLEDGER_URL", nodes.urls().get(1).toString(), "PAYLEDGER_API_KEY", nodes.apiKey()));
            try {
                Path load = directory.rehearsal().resolve("load.log");
                while (node.isAlive() && !(Files.exists(load) && Files.readString(load).contains("payments/s")))
                    Thread.sleep(100);
                assertThat(Files.readString(dir.resolve("log"))).contains("Warming up").doesNotContain("listens");
                List<ProcessHandle> clients = node.children().toList();
                assertThat(clients).hasSize(1);

                // Its replica takes part meanwhile, since a new shard needs every founder.
                nodes.start(1);
                nodes.start(2);
                nodes.awaitReady();
                assertThat(cluster.run("show", "fees:USD", "--json")).contains("\"balance\" : 0,");

                node.destroyForcibly().waitFor();
                clients.forEach(client -> client.onExit().join());
                assertThat(Files.readString(dir.resolve("log"))).doesNotContain("Node 1 ", "Shard 1 ");

                node = start("-Xmx500m", "node --dir cluster/node-0 >log 2>&1");
                while (node.isAlive() && !Files.readString(dir.resolve("log")).contains("listens"))
                    Thread.sleep(100);
                assertThat(Files.readString(dir.resolve("log"))).contains("listens").doesNotContain("Warming up");
                assertThat(directory.rehearsal()).doesNotExist();
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeStartsFromAnArchiveThatWasMadeWithItsOwnOptions() throws Exception {
        install();
        // This stands in for the 90 s that a node must have run.
        Path timeout = Files.writeString(Files.createDirectory(dir.resolve("path")).resolve("timeout"),
                "#!/bin/sh\nuntil grep -q listens log; do sleep 0.1; kill -0 ${3#--pid=} || exit; done\nexit 124\n");
        assertThat(timeout.toFile().setExecutable(true)).isTrue();
        Map<String, String> path = Map.of("PATH", timeout.getParent() + ":" + System.getenv("PATH"));
        LocalCluster.create(dir.resolve("cluster"), 1, 1, 0).close();
        Path classes = dir.resolve("cluster/node-0/classes");
        // Classes that were archived without the last of these make a node that has it fail.
        String options = "-Xmx600m -Xlog:class+load:file=loaded --finalization=disabled";
        for (String source : List.of("file:", "shared objects file")) {
            Files.writeString(dir.resolve("log"), "");
            Process node = start(options, "node --dir cluster/node-0 >log 2>&1", path);
            try {
                while (node.isAlive() && !(Files.readString(dir.resolve("log")).contains("listens")
                        && Disk.list(classes).stream().noneMatch(file -> file.toString().contains(".list")))) {
                    Thread.sleep(100);
                }
                assertThat(Files.readString(dir.resolve("log"))).contains("listens");
                assertThat(Files.readString(dir.resolve("loaded"))).contains("process.Server source: " + source);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void aNodesLogSaysThatItsJvmHasCrashed() throws Exception {
        install();
        LocalCluster.create(dir.resolve("cluster"), 1, 1, 0).close();
        Path log = Files.createFile(dir.resolve("log"));
        Process node = start("-Xmx300m -XX:-CreateCoredumpOnCrash", "node --dir cluster/node-0 >/dev/null 2>log");
        try {
            while (node.isAlive() && !Files.readString(log).contains("listens"))
                Thread.sleep(100);
            assertThat(node.isAlive()).isTrue();
            new ProcessBuilder("sh", "-c", "kill -BUS " + node.pid()).start().waitFor();
            node.waitFor();
            assertThat(log).content().contains("A fatal error has been detected");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void aJvmThatCannotStartIsNoRefusal() throws Exception {
        install();
        assertThat(start("-Xmx1k", "pay ann cafe 1 USD --key k").waitFor()).isEqualTo(127);
    }

    @Test
    void theLauncherFindsItsJarsThroughALinkInALinkedDirectory() throws Exception {
        install();
        Path links = Files.createDirectory(dir.resolve("links"));
        Files.createSymbolicLink(links.resolve("payledger"), Path.of("../bin/payledger"));
        Path other = Files.createDirectories(dir.resolve("other/bin")).resolveSibling("links");
        Files.createSymbolicLink(other, links);
        var builder = new ProcessBuilder("bash", other.resolve("payledger").toString(), "--version");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process version = builder.redirectErrorStream(true).start();
        String output = new String(version.getInputStream().readAllBytes(), UTF_8);
        assertThat(version.waitFor()).as(output).isZero();
    }

    /** The jars of this test's class path stand in for the release's, and its directories are packed into more. */
    private void install() throws IOException {
        Files.copy(Path.of("../payledger"), Files.createDirectory(dir.resolve("bin")).resolve("payledger"));
        Path lib = Files.createDirectory(dir.resolve("lib"));
        String[] entries = System.getProperty("java.class.path").split(File.pathSeparator, -1);
        for (int i = 0; i < entries.length; i++) {
            Path jar = lib.resolve(i + ".jar");
            if (entries[i].endsWith(".jar")) {
                Files.createSymbolicLink(jar, Path.of(entries[i]));
            } else if (Path.of(entries[i]).endsWith("classes")) {
                ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, "c0f", jar.toString(), "-C",
                        entries[i], ".");
            }
        }
    }

    private Process start(String javaOptions, String arguments) throws IOException {
        return start(javaOptions, arguments, Map.of());
    }

    private Process start(String javaOptions, String arguments, Map<String, String> environment) throws IOException {
        var builder = new ProcessBuilder("bash", "-c", "exec bash bin/payledger " + arguments).directory(dir.toFile());
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment().putAll(environment);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("PAYLEDGER_JAVA_OPTS", "-XX:TieredStopAtLevel=1 " + javaOptions);
        return builder.redirectErrorStream(true).start();
    }

    private String output(String arguments) throws IOException {
        return new String(start("", arguments).getInputStream().readAllBytes(), UTF_8);
    }
}
