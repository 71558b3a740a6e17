package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;

/** A node's memory does not grow by a full set of caches for each of its replicas, and it takes no more than fit. */
@Timeout(240)
class ManyShardsTest {
    private static final int SHARDS = 40;
    private static final int PER_BATCH = 200;
    /** Each transfer logs 2 KB, so together they would fill 4 MB of cache on every shard, which is more than the heap. */
    private static final int BATCHES = 500;
    private static final Map<String, String> METADATA = IntStream.range(0, 4).boxed()
            .collect(Collectors.toMap(field -> "f" + field, _ -> "x".repeat(500)));

    @Test
    void aNodeWithASmallHeapOutlastsWritesToEveryShard(@TempDir Path dir) throws Exception {
        try (var cluster = smallNode(dir, SHARDS)) {
            cluster.nodes().startAll();
            LedgerClient client = cluster.client().build();
            send(client, IntStream.range(0, 1000).mapToObj(i -> Map.of("path", "/v1/accounts", "body",
                    Map.of("id", "c" + i, "kind", "customer", "currency", "USD", "opening_balance", 1000))).toList());
            for (int batch = 0; batch < BATCHES; batch++) {
                send(client, IntStream.range(batch * PER_BATCH, (batch + 1) * PER_BATCH)
                        .mapToObj(ManyShardsTest::transfer).toList());
            }
            assertThat(cluster.nodes().process(0).isAlive()).isTrue();
        }
    }

    @Test
    void aNewNodeRefusesMoreShardsThanItsHeapCanHold(@TempDir Path dir) throws Exception {
        try (var cluster = smallNode(dir, 60)) {
            assertThatThrownBy(() -> cluster.nodes().startAll())
                    .hasMessageContaining("60 replicas need at least 240 MB of heap");
        }
    }

    @Test
    void growthRefusesMoreShardsThanTheHeapCanHold(@TempDir Path dir) throws Exception {
        try (var cluster = smallNode(dir, 1)) {
            cluster.nodes().startAll();
            LedgerClient client = cluster.client().build();
            assertThatThrownBy(() -> client.post("/v1/cluster/shards", Map.of("count", 60), "placements"))
                    .hasMessageContaining("60 replicas need at least 240 MB of heap");
            assertThat(client.post("/v1/cluster/shards", Map.of("count", 2), "placements").path("placements"))
                    .hasSize(2);
            cluster.nodes().stop(0);
            assertThat(cluster.nodes().log(0)).content().contains("This node stops, since it was sent a signal");
        }
    }

    private static TestCluster smallNode(Path dir, int shards) throws IOException {
        LocalCluster.found(dir, 1, LedgerOptions.withShards(shards), 0, false);
        Files.writeString(new ClusterDirectory(dir).node(0).jvmOptions(),
                "-Xmx192m\n-XX:+ExitOnOutOfMemoryError\n-XX:ActiveProcessorCount=2\n-XX:TieredStopAtLevel=1\n");
        return new TestCluster(new LocalCluster(dir));
    }

    private static Map<String, Object> transfer(int number) {
        String payer = "c" + number % 1000;
        return Map.of("path", "/v1/transfers", "key", "{" + payer + "}" + number, "body",
                Map.of("from", payer, "to", "funding:USD", "amount", 1, "currency", "USD", "metadata", METADATA));
    }

    /** Sends a batch until every item has succeeded, since a small node may ask for some again. */
    private static void send(LedgerClient client, List<?> items) {
        long begun = System.nanoTime();
        List<Integer> statuses;
        do {
            statuses = client.post("/v1/batch", Map.of("requests", items), "results").path("results").valueStream()
                    .map(result -> result.path("status").asInt()).toList();
            assertThat(statuses).isSubsetOf(201, 429, 503);
            assertThat(Duration.ofNanos(System.nanoTime() - begun)).isLessThan(Duration.ofMinutes(1));
        } while (statuses.stream().anyMatch(status -> status != 201));
    }
}
