package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.Json;
import org.payledger.server.cluster.Maps;
import tools.jackson.databind.node.ObjectNode;

/** What the commands say while nodes are down. */
@Timeout(120)
class DownNodesTest {
    private static final int POLLS_WHILE_DOWN = 25;

    @TempDir
    Path dir;

    @BeforeEach
    void found() {
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "127.0.0.1:7400").status()).isZero();
    }

    /** Node 1 stays down, and in the end a later map has given its replica to node 2. */
    @Test
    void waitEndsOnlyOnceADownNodeHoldsNoReplicaAndKeepsTheMapThatSaysSo() throws IOException {
        Path file = dir.resolve(OperatorsMap.FILE_NAME);
        var map = (ObjectNode) Json.MAPPER.readTree(Files.readString(file));
        long first = map.required("version").asLong();
        var polls = new AtomicInteger();
        try (var node = new CannedNode(Set.of("/v1/cluster", "/v1/status"), path -> {
            boolean isStatus = path.equals("/v1/status");
            boolean isRebuilt = polls.addAndGet(isStatus ? 1 : 0) > POLLS_WHILE_DOWN;
            long version = isRebuilt ? first + 1 : first;
            if (!isStatus) return map.deepCopy().put("version", version).toString();
            return """
                    {"map_version": %d, "problems": [], "shards": [{"replicas": [0, %d], "caught_up": %s}],
                     "nodes": [{"id": 0, "state": "up"}, {"id": 1, "state": "down"}, {"id": 2, "state": "up"}]}"""
                    .formatted(version, isRebuilt ? 2 : 1, isRebuilt ? "[0, 2]" : "[0]");
        })) {
            TestCluster.Run run = TestCluster.command("cluster", "wait", "--dir", dir.toString(), "--url", node.url());

            assertThat(polls).as("the polls before %s", run).hasValueGreaterThan(POLLS_WHILE_DOWN);
            assertThat(run.status()).as(run.err()).isZero();
            assertThat(run.err()).contains("Waiting: the nodes [1] hold replicas and are down");
            assertThat(run.out()).contains("The cluster is settled.");
            assertThat(Maps.read(file).version()).isEqualTo(first + 1);
        }
    }

    @Test
    void aRegionWithNoNodeUpNeitherLeadsNorFollows() throws IOException {
        String status = """
                {"nodes": [], "shards": [], "problems": [], "to_do": [], "regions": [
                 {"name": "east", "listed": true, "leading": true, "nodes": 1, "nodes_up": 0, %1$s},
                 {"name": "central", "listed": true, "leading": false, "nodes": 1, "nodes_up": 0, %1$s},
                 {"name": "west", "listed": true, "leading": false, "nodes": 1, "nodes_up": 1, %1$s}]}"""
                .formatted("\"shards_led\": 0, \"if_lost\": \"stops\", \"shards_at_risk\": [0]");
        try (var node = new CannedNode(Map.of("/v1/status", status))) {
            TestCluster.Run run = TestCluster.command("status", "--dir", dir.toString(), "--url", node.url());
            assertThat(run.out()).as("%s", run).containsPattern("east +down +0 of 1")
                    .containsPattern("central +down +0 of 1").containsPattern("west +following +1 of 1");
        }
    }
}
