package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.storage.files.Disk;

/** A node that was added to a copy of a cluster's directories has the original's id, secret and addresses. */
@Timeout(120)
class CopiedClusterTest {
    @TempDir
    Path dir;

    /** @param changes how often the original's map has changed since the copy, whose own map has done so once */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aNodeThatWasAddedToACopyStopsAndLeavesTheOriginalAsItIs(int changes) throws Exception {
        try (var cluster = TestCluster.start(dir, 1, 1)) {
            var directory = new ClusterDirectory(dir);
            ClusterMap copied = Maps.read(directory.mapFile());
            for (int change = 1; change <= changes; change++)
                cluster.run("cluster", "shards", String.valueOf(1 + change));
            Site site = Site.parse("127.0.0.1:" + LocalCluster.freePorts(2));
            ClusterMap next = copied.adding(site.url(false), site.peer(), "", null);
            directory.join(new ClusterMap(next.format(), next.cluster(), next.version() + 1, next.replicas(),
                    next.rules(), next.genesis(), next.slots(), null, next.members(), next.placements(), next.archive(),
                    null), 1, site, null, null);

            assertThat(cluster.nodes().start(1).waitFor(30, TimeUnit.SECONDS)).as("it stops").isTrue();
            assertThat(Files.readString(cluster.nodes().log(1))).contains("has never added it")
                    .doesNotContain("listens on");
            assertThat(cluster.awaitStatus(_ -> true).path("nodes")).hasSize(1);
        }
    }

    /** Its node has served, and has saved a later map than the original's. */
    @Test
    void soDoesOneThatHasRunInTheCopyAndThenLosesItsOverrides(@TempDir Path copyDir) throws Exception {
        try (var original = TestCluster.start(dir, 1, 1)) {
            original.nodes().stop(0);
            Disk.deleteTree(copyDir);
            try (Stream<Path> paths = Files.walk(dir)) {
                for (Path path : paths.toList())
                    Files.copy(path, copyDir.resolve(dir.relativize(path)));
            }
            try (var copy = new LocalCluster(copyDir)) {
                int port = LocalCluster.freePorts(4);
                copy.directory(0).editConfig(json -> json.put("http_listen", "127.0.0.1:" + port).put("peer_listen",
                        "127.0.0.1:" + (port + 1)));
                copy.start(0);
                var added = TestCluster.command("cluster", "add", "--dir=" + copyDir, "--url=http://127.0.0.1:" + port,
                        "127.0.0.1:" + (port + 2));
                assertThat(added.status()).as(added.err()).isZero();
                copy.directory(1)
                        .editConfig(json -> json.putObject("peer_overrides").put("0", "127.0.0.1:" + (port + 1)));
                copy.start(1);
                while (!Files.readString(copy.log(1)).contains("listens on")
                        || Maps.load(copy.directory(1)).current().member(1).state() != Member.State.ACTIVE)
                    Thread.sleep(50);
                copy.stop(1);
                copy.stop(0);

                Files.delete(copy.log(1));
                copy.directory(1).editConfig(json -> json.remove("peer_overrides"));
                Process node = copy.start(1);
                while (!Files.readString(copy.log(1)).matches("(?s).*(listens on|waits for shard 0).*"))
                    Thread.sleep(50);
                original.nodes().start(0);
                original.nodes().awaitReady();
                boolean stops = node.waitFor(30, TimeUnit.SECONDS);
                assertThat(original.awaitStatus(_ -> true).path("nodes")).hasSize(1);
                assertThat(stops).as("it stops").isTrue();
                assertThat(Files.readString(copy.log(1))).contains("has never added it").doesNotContain("listens on");
            }
        }
    }
}
