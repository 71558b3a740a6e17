package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Real processes get a request to force the quorum of a shard that has a leader. */
@Timeout(300)
@Isolated
class NeedlessForceRequestTest {
    /** Too short for the command to take the node for steady. */
    private static final Duration LIFE = Duration.ofSeconds(4);

    @TempDir
    private Path dir;

    @Test
    void aNodeThatKeepsRestartingTellsTheOperatorOfTheLeader() throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            cluster.awaitStatus(status -> status.path("shards").path(0).path("caught_up").size() == 3);
            assertToldOfTheLeader(force(cluster));

            restart(cluster);
            var forceRequest = new FutureTask<>(() -> force(cluster));
            for (Thread operator = Thread.startVirtualThread(forceRequest); !operator.join(LIFE);)
                restart(cluster);
            assertToldOfTheLeader(forceRequest.get());
        }
    }

    private static void restart(TestCluster cluster) throws Exception {
        cluster.nodes().kill(2);
        cluster.restartUntilItListens(2);
    }

    private TestCluster.Run force(TestCluster cluster) {
        return TestCluster.command("cluster", "force-quorum", "--accept-data-loss",
                "--archive=" + dir.resolve("archive"), "--dir",
                cluster.nodes().directory(2).root().toString(), "0");
    }

    private static void assertToldOfTheLeader(TestCluster.Run run) {
        assertThat(run.status()).isNotZero();
        assertThat(run.err()).containsPattern("declined to force a quorum: node \\d .*lead");
    }
}
