package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.storage.files.Disk;

/** An operator has kept nothing of a cluster's directory but {@code cluster.json}. No address is dialled. */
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
}
