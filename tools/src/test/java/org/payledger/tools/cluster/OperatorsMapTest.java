package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.storage.files.Disk;

/** What the commands keep in a cluster's directory. No address in a map is dialled. */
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

    @ParameterizedTest
    @CsvSource({"own, 7600", "other, 7400"})
    void waitTakesItsUrlsOnlyFromTheDirectorysOwnCluster(String answering, int port, @TempDir Path dir)
            throws IOException {
        Path own = dir.resolve("own");
        for (String name : List.of("own", "other"))
            assertThat(TestCluster.command("init", "--dir", dir.resolve(name).toString(), "127.0.0.1:7400").status())
                    .isZero();
        String map = Files.readString(dir.resolve(answering).resolve(OperatorsMap.FILE_NAME)).replace(":7400", ":7600");
        try (var node = new CannedNode(Map.of("/v1/cluster", map, "/v1/status", "{\"nodes\":[],\"problems\":[]}"))) {
            TestCluster.Run run = TestCluster.command("cluster", "wait", "--dir", own.toString(), "--url", node.url());
            assertThat(run.status()).as(run.err()).isZero();
        }
        assertThat(new ClusterDirectory(own).access().urls()).containsExactly("http://127.0.0.1:" + port);
    }
}
