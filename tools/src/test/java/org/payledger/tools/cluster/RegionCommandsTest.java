package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.server.cluster.Maps;
import tools.jackson.databind.JsonNode;

@Timeout(300)
@Tag("slow")
class RegionCommandsTest {
    @TempDir
    private Path dir;

    @Test
    void switchesAndReplacesARegionAndRestoresIntoOthers() throws IOException, InterruptedException {
        int port = LocalCluster.freePorts(14);
        Path root = dir.resolve("cluster");
        String archive = Files.createDirectory(dir.resolve("archive")).toString();
        assertThat(TestCluster.command("init", "--dir", root.toString(), "--shards", "2", "--archive", archive,
                "--regions", "east,central,west", site(port, "east"), site(port + 2, "central"), site(port + 4, "west"))
                .status()).isZero();
        try (TestCluster cluster = TestCluster.start(root)) {
            List<URI> urls = cluster.nodes().urls();
            LedgerClient client = cluster.client().build();
            client.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();

            assertThat(cluster.run("cluster", "regions", "central,east,west")).contains("central leads 2 shards");
            // West may have led first, and hears of each map a moment later than the node that wrote it.
            while (leadingCheck(urls.get(0)) != 503 || leadingCheck(urls.get(1)) != 200
                    || leadingCheck(urls.get(2)) != 503)
                Thread.sleep(100);
            JsonNode routes = LedgerClient.builder(List.of(urls.get(2)), cluster.nodes().apiKey()).build()
                    .get("/v1/routes");
            assertThat(routes.path("far").asBoolean()).as("%s", routes).isTrue();
            assertThat(routes.path("successor").asBoolean(true)).isFalse();

            assertThat(refusal(root, "cluster", "regions", "central,east,mars")).contains("the zone mars");
            assertThat(refusal(root, "cluster", "drain", "--zone", "east")).contains("one of the regions");
            assertThat(refusal(root, "cluster", "drain")).contains("either a node's number or --zone");
            assertThatThrownBy(() -> client.post("/v1/cluster/regions", Map.of("regions", List.of(1, 2, 3))))
                    .hasMessageContaining("'regions'");

            cluster.nodes().kill(0);
            cluster.awaitStatus(status -> status.path("regions").path(0).path("if_lost").asString().equals("stops"));
            assertThat(TestCluster.command("status", "--dir", root.toString()).out())
                    .containsPattern("east +down +0 of 1 +0 +the ledger goes on")
                    .containsPattern("west +following +1 of 1 +0 +shards may stop: 0 1");

            cluster.run("cluster", "add", site(port + 6, "the south"));
            cluster.nodes().start(3);
            cluster.awaitStatus(status -> status.path("nodes").path(3).path("membership").asString().equals("active"));
            cluster.run("cluster", "regions", "central,west,the south");
            assertThat(cluster.run("cluster", "drain", "--zone", "east")).contains("The nodes [0]");
            cluster.awaitStatus(status -> status.path("regions").size() == 3 && status.path("regions").valueStream()
                    .allMatch(region -> region.path("if_lost").asString().equals("serves")));

            String spare = Files.createDirectory(dir.resolve("spare")).toString();
            assertThat(cluster.run("cluster", "archive", "--spare", spare))
                    .contains("Old history is also kept in " + spare + ".");
            assertThat(refusal(root, "cluster", "archive", "--spare", archive)).contains("another location");
            assertThat(cluster.run("cluster", "archive", "--spare", "none")).doesNotContain(spare);
            assertThat(cluster.run("cluster", "regions", "none")).contains("lists no regions");
            assertThat(client.get("/v1/routes").has("far")).isFalse();
            assertThat(leadingCheck(urls.get(2))).isEqualTo(200);
        }

        Path copy = dir.resolve("copy");
        assertThat(TestCluster.command("restore", "--from", archive, "--dir", copy.toString(), "--regions", "c,a,b",
                site(port + 8, "a"), site(port + 10, "b"), site(port + 12, "c")).status()).isZero();
        assertThat(Maps.read(new ClusterDirectory(copy).node(0).firstMap()).placements())
                .allMatch(shard -> shard.goal().equals(List.of(2, 0, 1)));
        try (TestCluster restored = TestCluster.start(copy)) {
            assertThat(restored.run("show", "ann")).contains("7.00");
        }
    }

    private static String site(int port, String zone) {
        return "127.0.0.1:" + port + "@" + zone;
    }

    private static String refusal(Path root, String... arguments) {
        String[] all = List.of(arguments).toArray(new String[arguments.length + 2]);
        all[arguments.length] = "--dir";
        all[arguments.length + 1] = root.toString();
        TestCluster.Run run = TestCluster.command(all);
        assertThat(run.status()).isNotZero();
        return run.err();
    }

    private static int leadingCheck(URI node) throws IOException, InterruptedException {
        try (var http = HttpClient.newHttpClient()) {
            return http.send(HttpRequest.newBuilder(node.resolve("/health?leading")).build(),
                    HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }
}
