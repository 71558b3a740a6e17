package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.ConfigFiles;
import org.payledger.storage.files.Disk;

/** What the commands keep in a cluster's directory. */
@Timeout(240)
class OperatorsMapTest {
    @Test
    void theMapIsWrittenIfItCameFromThatFilesNodes(@TempDir Path dir) throws IOException {
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "127.0.0.1:7400").status()).isZero();
        Path file = dir.resolve(OperatorsMap.FILE_NAME);
        ClusterMap map = Maps.read(file);
        var directory = new ClusterDirectory(dir);
        Files.delete(file);
        Disk.deleteTree(directory.node(0).root());

        var kept = new OperatorsMap(directory);
        assertThat(kept.record(map, List.of(URI.create("http://127.0.0.1:7500")))).isFalse();
        assertThat(file).doesNotExist();
        assertThat(kept.record(map, List.of(URI.create("http://127.0.0.1:7400")))).isTrue();
        assertThat(Maps.read(file).cluster()).isEqualTo(map.cluster());
    }

    @Test
    void aChangeThatHasEndedOnlyWarnsIfTheClusterFileCannotBeKept(@TempDir Path dir) throws IOException {
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "127.0.0.1:7400").status()).isZero();
        Path copy = Files.move(dir.resolve("cluster.json"), dir.resolve("copy.json"));
        Path blocked = Files.createDirectory(dir.resolve("cluster.json"));
        try (var node = new CannedNode(Map.of("/v1/cluster", Files.readString(dir.resolve(OperatorsMap.FILE_NAME)),
                "/v1/status", "{\"nodes\":[],\"problems\":[]}"))) {
            TestCluster.Run run = TestCluster.command("cluster", "wait", "--cluster", copy.toString(), "--url",
                    node.url());
            assertThat(run.status()).as(run.err()).isZero();
            assertThat(run.err()).contains(blocked + ": Is a directory", "http://127.0.0.1:7400");
        }
    }

    @ParameterizedTest
    @CsvSource({"cluster.json, 0, http://127.0.0.1:7402", "node-1, 3, Node 1 has been added"})
    void addSaysThatTheNodeIsAddedThoughAFileThenFails(String blocked, int status, String said, @TempDir Path dir)
            throws IOException {
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "127.0.0.1:7400").status()).isZero();
        Path copy = Files.copy(dir.resolve("cluster.json"), dir.resolve("copy.json"));
        Files.writeString(dir.resolve(blocked), "?");
        ClusterMap map = Maps.read(dir.resolve(OperatorsMap.FILE_NAME));
        Site site = Site.parse("127.0.0.1:7402");
        String grown = ConfigFiles.MAPPER
                .writeValueAsString(map.adding(site.url(false), site.peer(), site.zone(), null));
        try (var node = new CannedNode(Map.of("/v1/cluster", grown))) {
            TestCluster.Run run = TestCluster.command("cluster", "add", "127.0.0.1:7402", "--cluster", copy.toString(),
                    "--url", node.url());
            assertThat(run.status()).as(run.err()).isEqualTo(status);
            assertThat(run.err()).contains(dir.resolve(blocked).toString(), said);
        }
    }

    @Test
    void anAddThatIsRepeatedGoesOnPastANodeThatHasStarted(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.start(dir, 1, 1)) {
            String first = "127.0.0.1:" + LocalCluster.freePorts(2);
            cluster.run("cluster", "add", first);
            cluster.nodes().start(1);
            cluster.run("cluster", "wait");
            assertThat(cluster.run("cluster", "add", first, "127.0.0.1:" + LocalCluster.freePorts(2)))
                    .contains("Node 1 has started already", "Node 2: copy");
            assertThat(TestCluster.command("cluster", "add", first, "--dir", dir.toString()).err())
                    .contains("node 1 already has the address");
        }
    }

    @Test
    void aClusterFileWhoseUrlsAreRightIsLeftAlone(@TempDir Path dir) throws IOException {
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "127.0.0.1:7400").status()).isZero();
        var directory = new ClusterDirectory(dir);
        String edited = Files.readString(directory.accessFile()).replace("\n", "");
        Files.writeString(directory.accessFile(), edited);
        directory.publishUrls(Maps.read(dir.resolve(OperatorsMap.FILE_NAME)));
        assertThat(directory.accessFile()).hasContent(edited);
    }

    @ParameterizedTest
    @CsvSource({"own, '', 7600", "own, another-admin-key, 7600", "other, '', 7400"})
    void waitTakesItsUrlsOnlyFromTheDirectorysOwnCluster(String answering, String key, int port, @TempDir Path dir)
            throws IOException {
        Path own = dir.resolve("own");
        for (String name : List.of("own", "other"))
            assertThat(TestCluster.command("init", "--dir", dir.resolve(name).toString(), "127.0.0.1:7400").status())
                    .isZero();
        String map = Files.readString(dir.resolve(answering).resolve(OperatorsMap.FILE_NAME)).replace(":7400", ":7600");
        try (var node = new CannedNode(Map.of("/v1/cluster", map, "/v1/status", "{\"nodes\":[],\"problems\":[]}"))) {
            TestCluster.Run run = TestCluster.command("cluster", "wait", "--dir", own.toString(), "--url", node.url(),
                    "--api-key", key.isEmpty() ? new ClusterDirectory(own).access().apiKey() : key);
            assertThat(run.status()).as(run.err()).isZero();
        }
        assertThat(new ClusterDirectory(own).access().urls()).containsExactly("http://127.0.0.1:" + port);
    }
}
