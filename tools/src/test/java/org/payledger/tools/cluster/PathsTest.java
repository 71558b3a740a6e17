package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.OutputFile;

/** A path means what it means to the system. Here {@code link/..} is {@code far}, and not the directory that holds the link. */
class PathsTest {
    @TempDir
    private Path dir;

    private Path far;
    private Path link;

    @BeforeEach
    void makeLink() throws IOException {
        far = Files.createDirectory(dir.resolve("far"));
        link = Files.createSymbolicLink(dir.resolve("link"), Files.createDirectory(far.resolve("inner")));
    }

    @Test
    void initWritesEveryNodeBeyondALink() throws IOException {
        assertWritesWholeCluster(link.resolve("../y"), far.resolve("y"));
        assertThat(Disk.list(dir)).containsExactly(far, link);
    }

    @Test
    void initWritesEveryNodeInADirectoryThatIsNamedByARelativePath() throws IOException {
        Path up = Path.of("").toAbsolutePath().relativize(dir.toRealPath());
        assertWritesWholeCluster(Path.of(".").resolve(up).resolve("link/../y/."), far.resolve("y"));
        assertWritesWholeCluster(up.resolve("link/z"), far.resolve("inner/z"));
    }

    @Test
    void initWritesEveryNodeUnderARelativePathWithNoDots(@TempDir(factory = InBuildDirectory.class) Path near)
            throws IOException {
        assertWritesWholeCluster(near.resolve("y"), near.toAbsolutePath().resolve("y"));
    }

    /** The path leads nowhere while the directory is checked, and to the user's files once its parents have been made. */
    @Test
    void aPathThatLeavesAMissingDirectoryIsRefused() throws IOException {
        TestCluster.Run run = init(dir.resolve("missing/../far"));
        assertThat(run.status()).isEqualTo(2);
        assertThat(run.err()).contains(dir.resolve("missing") + " is not a directory");
        assertThat(Disk.list(dir)).containsExactly(far, link);
        assertThat(Disk.list(far)).containsExactly(far.resolve("inner"));
    }

    /** The name of a node's freshness marker depends on its path, and must not change at an upgrade. */
    @Test
    void aNodesPathKeepsTheLinksThatItDoesNotLeave() throws IOException {
        Files.createDirectory(link.resolve("bin"));
        assertThat(new NodeDirectory(link.resolve("./bin/../node-0")).root()).hasToString(link + "/node-0");
        assertThat(new NodeDirectory(link.resolve("bin/../../node-0")).root())
                .hasToString(far.toRealPath() + "/node-0");
    }

    @Test
    void filesAreWrittenBeyondALink() throws IOException {
        Path beyond = link.resolve("../inner");
        ConfigFiles.writePrivately(beyond.resolve("private"), "");
        try (var output = new OutputFile(beyond.resolve("output"))) {
            output.commit();
        }
        assertThat(Disk.list(far.resolve("inner"))).containsExactly(far.resolve("inner/output"),
                far.resolve("inner/private"));
    }

    private static void assertWritesWholeCluster(Path named, Path meant) throws IOException {
        TestCluster.Run run = init(named);
        assertThat(run.status()).as("%s", run).isZero();
        var cluster = new ClusterDirectory(meant);
        assertThat(cluster.holdsCluster()).isTrue();
        assertThat(cluster.nodes()).isEqualTo(List.of(0, 1, 2));
        for (int node : cluster.nodes())
            assertThat(cluster.node(node).readConfig().node()).isEqualTo(node);
        assertThat(meant).isDirectoryNotContaining("glob:**/.*draft*");
    }

    private static TestCluster.Run init(Path root) {
        return TestCluster.command("init", "--dir", root.toString(), "127.0.0.1:7400", "127.0.0.1:7402",
                "127.0.0.1:7404");
    }

    /** Makes a directory that has a relative name. */
    static final class InBuildDirectory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("target"), "paths");
        }
    }
}
