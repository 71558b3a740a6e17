package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import tools.jackson.databind.JsonNode;

/** Real nodes go from this release to the {@link NextRelease}. */
@Timeout(300)
class RollingUpgradeTest {
    private static final int NEXT = RuleVersion.LATEST.number() + 1;
    private static final int CUSTOMERS = 8;
    private static final long FUNDS = 1_000_000_000;

    /** One for each node. They are polled in loops, and each has threads and sockets. */
    private static final Map<URI, LedgerClient> CLIENTS = new ConcurrentHashMap<>();

    private static String nextClassPath = "";

    @BeforeAll
    static void buildTheNextRelease(@TempDir Path directory) throws IOException {
        nextClassPath = NextRelease.build(directory, NEXT);
    }

    @Test
    void aLoadedClusterIsUpgradedNodeByNode(@TempDir Path dir) throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(dir, 3, 3)) {
            LedgerClient client = cluster.client().build();
            client.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            for (int i = 0; i < CUSTOMERS; i++)
                client.createAccount(NewAccount.customer("c" + i, "USD", FUNDS)).join().orThrow();
            assertThat(cluster.run("cluster", "finalize")).contains("already");
            var done = new AtomicBoolean();
            var load = CompletableFuture.supplyAsync(() -> load(client, done), Thread::startVirtualThread);
            try {
                upgradeAndGoBack(cluster);
                finalizeUpgrade(cluster);
                refuseTheOldRelease(cluster);
            } finally {
                done.set(true);
            }

            List<Object> first = load.join();
            assertThat(send(client, 0, first.size())).isEqualTo(first);
            assertThat(client.account("shop").orElseThrow().balance().longValueExact())
                    .isEqualTo(first.size() + NextRelease.UNLUCKY + 1);
            assertThat(client.get("/v1/status").path("audit").path("findings")).isEmpty();
            cluster.run("verify");
        }
    }

    @Test
    void aShardNeverGoesBackToEarlierRules() throws IOException, ReflectiveOperationException {
        List<URL> urls = new ArrayList<>();
        for (String entry : nextClassPath.split(File.pathSeparator, -1))
            urls.add(Path.of(entry).toUri().toURL());
        try (var next = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            assertThat(next.loadClass(LaggingLeader.class.getName()).getMethod("stamps").invoke(null))
                    .isEqualTo(List.of(NEXT - 1, NEXT, NEXT));
        }
    }

    /** It runs in the next release. */
    public static final class LaggingLeader {
        private LaggingLeader() {}

        /** What a leader with an old map would stamp, restarted after an entry of the old, new and old rules. */
        public static List<Integer> stamps() {
            var store = new MemoryStore();
            RuleVersion old = RuleVersion.values()[RuleVersion.LATEST.ordinal() - 1];
            return Stream.of(old, RuleVersion.LATEST, old).map(rules -> {
                Shard shard = open(store);
                shard.begin(rules, 1, new Stopwatch(1, 1), 0);
                shard.end();
                return open(store).rulesFor(old).number();
            }).toList();
        }

        private static Shard open(MemoryStore store) {
            return new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
        }
    }

    private static void upgradeAndGoBack(TestCluster cluster) throws IOException, InterruptedException {
        restart(cluster, 0, true);
        restart(cluster, 1, true);
        JsonNode early = transfer(cluster, 0, "with-memo", 1, Map.of("memo", "too early"));
        assertThat(early.path("status").asInt()).isEqualTo(503);
        assertThat(early.toString()).contains("cluster finalize");
        assertThat(transfer(cluster, 1, "lucky", NextRelease.UNLUCKY, Map.of()).path("status").asInt()).isEqualTo(201);

        restart(cluster, 0, false);
        TestCluster.Run refused = TestCluster.command("cluster", "finalize", "--dir",
                cluster.nodes().root().toString());
        assertThat(refused.status()).isOne();
        assertThat(refused.err()).contains("node 0 supports", "node 2 supports").doesNotContain("node 1");
        restart(cluster, 2, true);
        restart(cluster, 0, true);
    }

    private static void finalizeUpgrade(TestCluster cluster) throws InterruptedException {
        assertThat(cluster.run("status")).contains("Every node supports the next");
        assertThat(cluster.run("cluster", "finalize")).contains("now at version " + NEXT);
        assertThat(cluster.run("cluster", "finalize")).contains("version " + NEXT + " already");
        for (int node = 0; node < 3; node++) {
            while (clientOf(cluster, node).get("/v1/status").path("cluster_version").asInt() < NEXT)
                Thread.sleep(20);
        }

        // Had the refused request bound its key, this body would be a reuse.
        JsonNode noted = transfer(cluster, 0, "with-memo", 1, Map.of("memo", "r-1"));
        assertThat(noted.path("body").path("memo").asString()).isEqualTo("r-1");
        assertThat(transfer(cluster, 1, "with-memo", 1, Map.of("memo", "r-1")).path("body"))
                .isEqualTo(noted.path("body"));
        assertThat(transfer(cluster, 2, "with-memo", 1, Map.of()).toString()).contains("idempotency_key_reused");
        assertThat(transfer(cluster, 2, "unlucky", NextRelease.UNLUCKY, Map.of()).path("status").asInt())
                .isEqualTo(422);
        assertThat(transfer(cluster, 2, "lucky", NextRelease.UNLUCKY, Map.of()).path("status").asInt()).isEqualTo(201);
    }

    private static void refuseTheOldRelease(TestCluster cluster) throws IOException, InterruptedException {
        LocalCluster nodes = cluster.nodes();
        Path data = nodes.directory(2).data();
        nodes.stop(2);
        Map<Path, String> before = files(data);
        assertThat(nodes.start(2).waitFor()).isOne();
        assertThat(Files.readAllLines(nodes.log(2)).getLast()).contains("run a later release");
        assertThat(files(data)).isEqualTo(before);

        // As if it had crashed before it saved the map: it then hears the version from a peer.
        Files.delete(nodes.directory(2).latestMap());
        assertThat(nodes.start(2).waitFor()).isOne();
        assertThat(Files.readString(nodes.log(2))).contains("the cluster is at version " + NEXT);
        start(cluster, 2, true);
    }

    /** Sends new requests and repeats earlier ones until told to stop, and returns the first answers. */
    private static List<Object> load(LedgerClient client, AtomicBoolean done) {
        List<Object> first = new ArrayList<>();
        while (!done.get()) {
            first.addAll(send(client, first.size(), 2 * CUSTOMERS));
            int earlier = (first.size() - 2 * CUSTOMERS) / 2;
            assertThat(send(client, earlier, CUSTOMERS)).isEqualTo(first.subList(earlier, earlier + CUSTOMERS));
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        return first;
    }

    /** Each of the requests gives the shop 1, and must be applied. */
    private static List<Object> send(LedgerClient client, int from, int count) {
        return IntStream.range(from, from + count).mapToObj(i -> {
            String customer = "c" + i / 2 % CUSTOMERS;
            return i % 2 == 0
                    ? client.pay("k" + i, new NewPayment(customer, "shop", 3, 2, "USD"))
                    : client.transfer("k" + i, new NewTransfer(customer, "shop", 1, "USD"));
        }).toList().stream().<Object>map(sent -> sent.join().orThrow()).toList();
    }

    /** Sends a transfer to one node, again while a shard is between leaders, and returns its item of a batch. */
    private static JsonNode transfer(TestCluster cluster, int node, String key, long amount, Map<String, String> more) {
        Map<String, Object> body = new HashMap<>(
                Map.of("from", "c0", "to", "shop", "amount", amount, "currency", "USD"));
        body.putAll(more);
        var batch = Map.of("requests", List.of(Map.of("path", "/v1/transfers", "key", key, "body", body)));
        while (true) {
            JsonNode item = clientOf(cluster, node).post("/v1/batch", batch).path("results").path(0);
            int status = item.path("status").asInt();
            if ((status != 429 && status != 503) || item.toString().contains("finalize")) return item;
        }
    }

    private static LedgerClient clientOf(TestCluster cluster, int node) {
        return CLIENTS.computeIfAbsent(cluster.nodes().urls().get(node),
                url -> LedgerClient.builder(List.of(url), cluster.nodes().apiKey()).timeout(Duration.ofMinutes(1))
                        .build());
    }

    private static void restart(TestCluster cluster, int node, boolean next) throws IOException, InterruptedException {
        cluster.nodes().stop(node);
        start(cluster, node, next);
    }

    /** Waits as an operator would, and for every node to read the reports of both releases. */
    private static void start(TestCluster cluster, int node, boolean next) throws IOException, InterruptedException {
        cluster.nodes().start(node, next ? Map.of("CLASSPATH", nextClassPath) : Map.of());
        for (int step = 1; step <= 3; step++) {
            JsonNode status;
            do {
                Thread.sleep(20);
                assertThat(cluster.nodes().process(node).isAlive()).isTrue();
                status = clientOf(cluster, (node + step) % 3).get("/v1/status");
            } while (!status.path("problems").isEmpty() || !status.path("nodes").valueStream()
                    .allMatch(each -> each.path("state").asString().equals("up")));
            assertThat(status.path("nodes").path(node).path("supports").path("newest").asInt())
                    .isEqualTo(next ? NEXT : NEXT - 1);
        }
    }

    private static Map<Path, String> files(Path directory) throws IOException {
        Map<Path, String> files = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList())
                files.put(path, Files.size(path) + " " + Files.getLastModifiedTime(path));
        }
        return files;
    }
}
