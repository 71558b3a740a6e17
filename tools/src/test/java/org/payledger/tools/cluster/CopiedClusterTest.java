package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;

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
}
