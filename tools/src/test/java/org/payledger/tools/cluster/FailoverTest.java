package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(240)
class FailoverTest {
    @TempDir
    private Path dir;

    @Test
    void losesNothingToAKilledLeaderAStoppedNodeOrAKilledCluster() throws Exception {
        try (var cluster = TestCluster.start(dir.resolve("cluster"), 3, 3)) {
            LocalCluster nodes = cluster.nodes();
            var shoppers = new Shoppers(cluster.client().build());
            shoppers.awaitProgress();

            int leader = cluster.awaitStatus(FailoverTest::leadersAreSpread).at("/shards/0/leader").asInt();
            assertThat(Files.readString(nodes.directory(leader).pid()).strip())
                    .isEqualTo("" + nodes.process(leader).pid());
            nodes.kill(leader);
            shoppers.awaitProgress();
            assertThat(cluster.awaitStatus(_ -> true).path("problems").toString())
                    .contains("Node " + leader + " does not answer");
            nodes.start(leader);
            cluster.awaitStatus(FailoverTest::leadersAreSpread);

            int stopped = (leader + 1) % 3;
            nodes.stop(stopped);
            shoppers.awaitProgress();
            shoppers.stop();

            nodes.started().forEach(nodes::kill);
            nodes.startAll();
            shoppers.verify(cluster.client().build());
            assertThat(Files.readString(nodes.log(stopped))).contains("has stopped").doesNotContain(nodes.apiKey(),
                    nodes.webhookSecret(),
                    nodes.directory(0).readConfig().peerSecret());
        }
    }

    private static boolean leadersAreSpread(JsonNode status) {
        return status.path("shards").valueStream().allMatch(shard -> shard.path("leader").equals(shard.at("/goal/0")));
    }
}
