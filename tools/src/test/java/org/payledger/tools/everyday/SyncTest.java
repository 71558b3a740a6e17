package org.payledger.tools.everyday;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cluster.TestCluster;

/** What a command reports as written has been synced. The JVM's flight recorder tells what was. */
@ExtendWith(SharedCluster.class)
@ResourceLock("the shared cluster")
class SyncTest {
    private static final String SYNC_EVENT = "jdk.FileForce";

    @TempDir
    private Path dir;

    /** The files and directories that were synced, in order, without the name of any draft that they were in. */
    private List<String> syncedBy(Executable work) throws Throwable {
        Path events = dir.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable(SYNC_EVENT).withThreshold(Duration.ZERO);
            recording.start();
            work.execute();
            recording.dump(events);
        }
        // A dump can also hold events that were not asked for.
        return RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.getEventType().getName().equals(SYNC_EVENT))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path")).filter(Objects::nonNull)
                .filter(path -> path.startsWith(dir.toString()))
                .map(path -> path.replaceFirst("/\\.(payledger-)?draft[-0-9]+", "")).toList();
    }

    private static List<String> tree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.map(Path::toString).toList();
        }
    }

    @Test
    void anExportIsSyncedBeforeItIsNamedAndItsNameAfter(TestCluster cluster) throws Throwable {
        assertThat(syncedBy(() -> cluster.run("export", "balances", "-o", dir.resolve("all.csv").toString())))
                .satisfiesExactly(first -> assertThat(first).endsWith(".partial"),
                        second -> assertThat(second).isEqualTo(dir.toString()));
    }

    @Test
    void initAndThenANodeSyncEveryFileAndDirectory() throws Throwable {
        Path root = dir.resolve("cluster");
        List<String> synced = syncedBy(
                () -> TestCluster.command("init", "--dir", root.toString(), "--tls", "127.0.0.1"));
        // That file alone is synced under a draft's name.
        assertThat(synced).contains(dir.toString())
                .containsAll(tree(root).stream().filter(path -> !path.endsWith("cluster.json")).toList());

        NodeDirectory node = NodeDirectory.of(root, 0);
        assertThat(syncedBy(node::sync)).containsAll(tree(node.root())).contains(root.toString());
    }
}
