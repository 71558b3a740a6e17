package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.backup.ReleaseArchive.LOAD_CURRENCY;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Balance;
import org.payledger.client.model.Payment;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Opens what each release left: a stopped cluster with its backup, a cluster that was killed under load, and a node
 * that 0.3.0 took over from the first release. Never write an archive again once its release is out: a failure here means
 * that a format has changed without a migration.
 */
@Timeout(180)
class EarlierReleasesTest {
    /** The cluster version of each release that needs no full stop. */
    private static final Map<String, Integer> ROLLING = Map.of("0.7.0", 7, "0.8.0", 8);

    @TempDir
    Path root;

    static List<Path> archives() throws IOException {
        return Disk.list(ReleaseArchive.DIRECTORY);
    }

    static List<Path> archivesWithBackups() throws IOException {
        return archives().stream().filter(archive -> archive.toString().endsWith("-stopped.zip")).toList();
    }

    @ParameterizedTest
    @MethodSource("archives")
    void aClusterOpensItsDirectories(Path file) throws Exception {
        ReleaseArchive archive = ReleaseArchive.unpack(file, root);
        LocalCluster cluster = new LocalCluster(root.resolve("cluster"));
        try {
            List<URI> urls = startOnFreePorts(cluster);
            if (file.getFileName().toString().matches("0\\.[34]\\.0-stopped.zip"))
                turnKeysOnAfterAnOldForcedQuorum(cluster, urls, archive);
            assertShows(client(urls, archive.apiKey()), archive);
            Integer before = ROLLING.get(file.getFileName().toString().replaceFirst("-.*", ""));
            // Version 7 takes writes with no operator, however long the stop was.
            if (before != null && before == 7) assertHolds(urls, archive.apiKey(), archive);
            confirmTheDate(urls, cluster);
            assertHolds(urls, archive.apiKey(), archive);
            if (before != null) {
                assertThat(versionOf(urls, cluster)).as("it can still go back").isEqualTo(before);
                TestCluster.Run finalized = TestCluster.command("cluster", "finalize", "--url",
                        urls.getFirst().toString(),
                        "--dir", cluster.root().toString());
                assertThat(finalized.status()).as("%s", finalized).isZero();
                assertHolds(urls, archive.apiKey(), archive);
            }
            assertThat(versionOf(urls, cluster)).isEqualTo(9);
            pay(urls, archive.apiKey());
            assertThat(statusOf(urls, archive.revokedApiKey())).isEqualTo(401);
            LedgerClient admin = client(urls, cluster.apiKey());
            while (admin.get("/v1/status").path("shards").valueStream()
                    .anyMatch(shard -> shard.path("caught_up").size() < urls.size()))
                Thread.sleep(100);
            TestCluster.Run verified = TestCluster.command("verify", "--url", urls.getFirst().toString(), "--dir",
                    cluster.root().toString());
            assertThat(verified.status()).as("%s", verified).isZero();
        } finally {
            cluster.destroy();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0-killed.zip", "0.4.0-killed.zip", "0.5.0-killed.zip", "0.6.0-killed.zip"})
    void aNodeExitsBesideARunningOldReleaseAndChangesNoData(String name) throws Exception {
        ReleaseArchive.unpack(ReleaseArchive.DIRECTORY.resolve(name), root);
        LocalCluster cluster = new LocalCluster(root.resolve("cluster"));
        int port = moveToFreePorts(cluster);
        Map<Path, ByteBuffer> before = filesOf(cluster.directory(0).data());
        try (var node1 = new ServerSocket(port + 3, 10, InetAddress.ofLiteral("127.0.0.1"))) {
            node1.setSoTimeout(120_000);
            Process node0 = cluster.start(0);
            // It calls once to ask, and once more to learn why that failed.
            try (Socket _ = greetAsRelease030(node1); Socket _ = greetAsRelease030(node1)) {
                assertThat(node0.waitFor()).isNotZero();
            }
            assertThat(cluster.log(0)).content().contains("node 1 runs an earlier release");
            assertThat(filesOf(cluster.directory(0).data())).isEqualTo(before);
        } finally {
            cluster.destroy();
        }
    }

    @Test
    void aNodeExitsWhenRelease030TurnsUpAfterItsStart() throws Exception {
        ReleaseArchive.unpack(ReleaseArchive.DIRECTORY.resolve("0.3.0-killed.zip"), root);
        LocalCluster cluster = new LocalCluster(root.resolve("cluster"));
        int port = moveToFreePorts(cluster);
        try {
            Process node0 = cluster.start(0);
            while (!Files.readString(cluster.log(0)).contains("listens on"))
                Thread.sleep(100);
            try (var node1 = new ServerSocket(port + 3, 10, InetAddress.ofLiteral("127.0.0.1"))) {
                Thread.startVirtualThread(() -> greetEveryCaller(node1));
                assertThat(node0.waitFor(Duration.ofMinutes(1))).as("the node exits").isTrue();
            }
            assertThat(node0.exitValue()).isNotZero();
            assertThat(cluster.log(0)).content().contains("node 1 runs an earlier release");
        } finally {
            cluster.destroy();
        }
    }

    private static void greetEveryCaller(ServerSocket node) {
        while (!node.isClosed()) {
            try (Socket caller = greetAsRelease030(node)) {
                caller.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The caller has hung up, or the test is over.
            }
        }
    }

    private static Socket greetAsRelease030(ServerSocket node) throws IOException {
        Socket caller = node.accept();
        caller.getOutputStream().write(new byte[]{'P', 'L', 'D', 'G', 0, 0, 0, 3, 0, 0, 0, 1});
        return caller;
    }

    private static Map<Path, ByteBuffer> filesOf(Path directory) throws IOException {
        Map<Path, ByteBuffer> files = new HashMap<>();
        try (Stream<Path> tree = Files.walk(directory)) {
            for (Path file : tree.filter(Files::isRegularFile).toList())
                files.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
        }
        return files;
    }

    @ParameterizedTest
    @MethodSource("archivesWithBackups")
    void anEarlierReleasesBackupIsRestored(Path file) throws Exception {
        ReleaseArchive archive = ReleaseArchive.unpack(file, root);
        assertThat(TestCluster.command("restore", "--from", root.resolve("backups").toString(), "--dir",
                root.resolve("restored").toString(), "127.0.0.1:" + LocalCluster.freePorts(2)).status()).isZero();
        try (TestCluster cluster = TestCluster.start(root.resolve("restored"))) {
            List<URI> urls = cluster.nodes().urls();
            confirmTheDate(urls, cluster.nodes());
            assertHolds(urls, cluster.nodes().apiKey(), archive);
            pay(urls, cluster.nodes().apiKey());
            assertThat(statusOf(urls, archive.apiKey())).as("it may have been revoked after the backup").isEqualTo(401);
            assertThat(cluster.run("keys", "list")).containsPattern("read-write +false");
            cluster.run("keys", "enable", ApiKey.idOf(Secrets.hash(archive.apiKey())));
            assertThat(statusOf(urls, archive.apiKey())).isEqualTo(400);
            assertThat(statusOf(urls, archive.revokedApiKey())).isEqualTo(401);
            cluster.run("verify");
            aKeyThatRevokesItselfMayDoSoAgain(cluster);
        }
    }

    /** The second attempt stands for the retry after a lost answer. */
    private static void aKeyThatRevokesItselfMayDoSoAgain(TestCluster cluster) {
        cluster.run("keys", "create", "successor", "--role", "admin");
        String own = ApiKey.idOf(Secrets.hash(cluster.nodes().apiKey()));
        assertThat(cluster.run("keys", "revoke", own)).contains(own);
        assertThat(cluster.run("keys", "revoke", own)).contains(own);
    }

    /** These releases did not review the keys when they forced shard 0. This one does, and a node leaves an admin key in a file. */
    private static void turnKeysOnAfterAnOldForcedQuorum(LocalCluster cluster, List<URI> urls, ReleaseArchive archive)
            throws Exception {
        assertThat(statusOf(urls, archive.apiKey())).isEqualTo(401);
        String url = urls.getFirst().toString();
        Matcher hint = Pattern.compile("in the file (\\S+) on node (\\d+)").matcher("");
        while (!hint.reset(TestCluster.command("keys", "list", "--url", url, "--api-key", cluster.apiKey()).err())
                .find())
            Thread.sleep(100);
        String rescue = Files
                .readString(cluster.directory(Integer.parseInt(hint.group(2))).root().resolve(hint.group(1))).strip();
        for (String key : List.of(cluster.apiKey(), archive.apiKey()))
            client(urls, rescue).post("/v1/api_keys/" + ApiKey.idOf(Secrets.hash(key)) + "/enable", Map.of());
    }

    /** The manual's step after a long stop of all machines, such as the one since the data was recorded. */
    static void confirmTheDate(List<URI> urls, LocalCluster cluster) {
        client(urls, cluster.apiKey()).snapshot();
        TestCluster.Run confirmed = TestCluster.command("cluster", "advance-time", "--url", urls.getFirst().toString(),
                "--dir", cluster.root().toString());
        assertThat(confirmed.status()).as("%s", confirmed).isZero();
    }

    /** The changelog's step for a {@code stripe} section that has no key. A recorded address is replaced too. */
    private static void giveStripeAKey(Path config) throws IOException {
        JsonNode json = Json.MAPPER.readTree(config);
        if (json.get("stripe") instanceof ObjectNode stripe)
            stripe.put("url", StripeStandIn.start()).put("api_key", StripeStandIn.API_KEY);
        Json.MAPPER.writeValue(config, json);
    }

    static List<URI> startOnFreePorts(LocalCluster cluster) throws IOException {
        int port = moveToFreePorts(cluster);
        for (int node : cluster.nodes())
            cluster.start(node);
        return cluster.nodes().stream().map(node -> URI.create("http://127.0.0.1:" + (port + 2 * node))).toList();
    }

    /** The recorded ports may be taken, so the nodes listen elsewhere and are told where to dial each other. */
    private static int moveToFreePorts(LocalCluster cluster) throws IOException {
        List<Integer> nodes = cluster.nodes();
        int port = LocalCluster.freePorts(2 * nodes.size());
        for (int node : nodes) {
            giveStripeAKey(cluster.directory(node).config());
            cluster.directory(node).editConfig(json -> {
                ObjectNode overrides = json.put("http_listen", "127.0.0.1:" + (port + 2 * node))
                        .put("peer_listen", "127.0.0.1:" + (port + 2 * node + 1)).putObject("peer_overrides");
                nodes.forEach(peer -> overrides.put(peer.toString(), "127.0.0.1:" + (port + 2 * peer + 1)));
            });
        }
        return port;
    }

    static LedgerClient client(List<URI> urls, String apiKey) {
        return LedgerClient.builder(urls, apiKey).timeout(Duration.ofMinutes(1)).build();
    }

    private static int statusOf(List<URI> urls, String apiKey) throws InterruptedException {
        try (HttpClient http = HttpClients.direct(null)) {
            return new Exchange("/v1/payments", "probe", "{}", null).settle(http, urls.getFirst(), apiKey).status();
        }
    }

    /** Reads need no operator. */
    private static void assertShows(LedgerClient ledger, ReleaseArchive archive) {
        assertThat(ledger.balances(ledger.snapshot().asOf())).filteredOn(row -> !row.currency().equals(LOAD_CURRENCY))
                .containsExactlyInAnyOrderElementsOf(archive.balances());
        for (Payment payment : archive.payments()) {
            // The client that recorded it knew fewer fields.
            assertThat(ledger.payment(payment.id()).orElseThrow()).usingRecursiveComparison()
                    .ignoringExpectedNullFields()
                    .isEqualTo(payment);
        }
    }

    private static void assertHolds(List<URI> urls, String apiKey, ReleaseArchive archive) throws Exception {
        LedgerClient ledger = client(urls, apiKey);
        assertShows(ledger, archive);
        for (int i = 0; i < archive.payments().size(); i++) {
            assertThat(ledger.pay("key-" + i, ReleaseArchive.payment(i)).join()).isInstanceOfSatisfying(
                    Outcome.Applied.class, retry -> assertThat(retry.replayed()).isTrue());
        }
        archive.recital().assertRepeatedBy(ledger);
        Map<String, Long> moved = resend(urls, apiKey, archive.exchanges());
        for (Balance row : ledger.balances(ledger.snapshot().asOf())) {
            if (!row.currency().equals(LOAD_CURRENCY) || row.id().startsWith("funding:")) continue;
            long opening = row.id().matches("load-[0-9]+") ? ReleaseArchive.LOAD_OPENING_BALANCE : 0;
            assertThat(row.balance()).as(row.id()).isEqualTo(opening + moved.getOrDefault(row.id(), 0L));
        }
    }

    private static void pay(List<URI> urls, String apiKey) {
        client(urls, apiKey).pay("new", ReleaseArchive.payment(0)).join().orThrow();
    }

    private static int versionOf(List<URI> urls, LocalCluster cluster) {
        return client(urls, cluster.apiKey()).get("/v1/cluster").path("format").asInt();
    }

    /** Each answer must be the recorded one, byte for byte. Returns what the load moves if each key applies once. */
    private static Map<String, Long> resend(List<URI> urls, String apiKey, List<Exchange> exchanges) throws Exception {
        Map<String, Long> moved = new HashMap<>();
        try (HttpClient http = HttpClients.direct(null); ExecutorService callers = Executors.newFixedThreadPool(16)) {
            List<Future<Exchange.Answer>> answers = new ArrayList<>();
            for (Exchange exchange : exchanges) {
                URI node = urls.get(answers.size() % urls.size());
                answers.add(callers.submit(() -> exchange.settle(http, node, apiKey)));
            }
            try {
                for (int i = 0; i < exchanges.size(); i++)
                    check(exchanges.get(i), answers.get(i).get(), moved);
            } finally {
                callers.shutdownNow();
            }
        }
        return moved;
    }

    private static void check(Exchange exchange, Exchange.Answer now, Map<String, Long> moved) {
        Exchange.Answer then = exchange.answer();
        if (then == null) assertThat(now.status()).as(exchange.key()).isIn(201, 402);
        else
            assertThat(now).as(exchange.key()).isEqualTo(new Exchange.Answer(then.status(), then.body(), true));
        JsonNode request = Json.MAPPER.readTree(exchange.body());
        if (now.status() != 201 || !request.path("currency").asString("").equals(LOAD_CURRENCY)) return;
        boolean payment = request.has("customer");
        long amount = request.path("amount").asLong();
        long fee = request.path("fee").asLong(0);
        moved.merge(request.path(payment ? "customer" : "from").asString(), -amount, Long::sum);
        moved.merge(request.path(payment ? "merchant" : "to").asString(), amount - fee, Long::sum);
        moved.merge("fees:" + LOAD_CURRENCY, fee, Long::sum);
    }
}
