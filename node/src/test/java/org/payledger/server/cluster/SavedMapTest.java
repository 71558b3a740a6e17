package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.config.NodeDirectory;

class SavedMapTest {
    @Test
    void aNodeStartsFromItsFirstMapIfTheSavedOneCannotBeRead(@TempDir Path root) throws IOException {
        var directory = new NodeDirectory(root);
        ClusterMap first = Clusters.founded(3, 3, 2, 3);
        Files.writeString(directory.firstMap(), Maps.text(first));
        // Like a file with a bad sector, a directory opens and then fails each read.
        Files.createDirectories(directory.latestMap());
        assertThat(Maps.load(directory).current()).isEqualTo(first);
    }
}
