package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import tools.jackson.databind.JsonNode;

@Timeout(240)
@Isolated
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
            assertThat(statusesWhileStopping(nodes, stopped, (leader + 2) % 3)).containsOnly(201);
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

    /** Opens accounts through another node until this one has stopped, and sends no request twice. */
    private static List<Integer> statusesWhileStopping(LocalCluster nodes, int stopped, int other) throws Exception {
        List<Integer> statuses = new ArrayList<>();
        try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var stopping = CompletableFuture.runAsync(() -> nodes.stop(stopped), Thread::startVirtualThread);
            do {
                String body = "{\"id\":\"m" + statuses.size() + "\",\"kind\":\"merchant\",\"currency\":\"USD\"}";
                var request = HttpRequest.newBuilder(nodes.urls().get(other).resolve("/v1/accounts"))
                        .header("Authorization", "Bearer " + nodes.apiKey()).POST(BodyPublishers.ofString(body))
                        .build();
                statuses.add(http.send(request, BodyHandlers.discarding()).statusCode());
            } while (!stopping.isDone());
            stopping.join();
        }
        return statuses;
    }

    private static boolean leadersAreSpread(JsonNode status) {
        return status.path("shards").valueStream().allMatch(shard -> shard.path("leader").equals(shard.at("/goal/0")));
    }
}
