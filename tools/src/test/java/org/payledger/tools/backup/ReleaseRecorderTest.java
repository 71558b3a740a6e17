package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.backup.ReleaseArchive.CUSTOMERS;
import static org.payledger.tools.backup.ReleaseArchive.LOAD_CURRENCY;
import static org.payledger.tools.backup.ReleaseArchive.LOAD_OPENING_BALANCE;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.ApiKey;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.HttpClients;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the archives that {@link EarlierReleasesTest} opens. Run it with {@code -Drelease=VERSION}. */
@Timeout(240)
@EnabledIfSystemProperty(named = "release", matches = ".+")
class ReleaseRecorderTest {
    private static final int NODES = 3;
    private static final int CALLERS = 24;
    /** Every optional setting that names no path, and no address but that of Stripe's stand-in. */
    private static final String SETTINGS = """
            {"allow_plain_text": false, "peer_overrides": {},
             "healing": {"quick_seconds": 10, "thorough_seconds": 300, "backfill_seconds": 86400, "readers": 8},
             "stripe": {"webhook_secrets": ["whsec_0123456789abcdef"], "test_mode": true,
               "url": "%s", "api_key": "%s"},
             "tuning": {"store_memory_mb": 64, "http_threads": 1, "peer_threads": 1, "election_timeout_ms": 200,
               "checkpoint_log_mb": 1, "rebuild_after_seconds": 600, "stop_delay_seconds": 0, "gather_micros": 3000}}
            """;

    @TempDir
    Path root;

    private final Recital recital = new Recital();
    private final List<String> paymentIds = new ArrayList<>();

    /** Its history has a forced quorum, replicas that were rebuilt, and a shard that was added. */
    @Test
    void aStoppedClusterAndItsBackup() throws Exception {
        try (TestCluster cluster = start(2, SETTINGS)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().build();
            perform(ledger, "stored-");
            nodes.started().forEach(nodes::stop);
            Disk.deleteTree(nodes.directory(1).data());
            Disk.deleteTree(nodes.directory(2).data());
            for (int node : nodes.nodes())
                nodes.start(node);
            while (Files.readAllLines(nodes.log(0)).stream().filter(line -> line.contains("listens on")).count() < 2)
                Thread.sleep(100);
            TestCluster.Run forced = TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(0).root().toString(),
                    "--accept-data-loss", "--archive=none", "0", "1");
            assertThat(forced.status()).isZero();
            nodes.awaitReady();
            cluster.turnRootOn(TestCluster.keyIn(forced.out()));
            awaitWhole(cluster);
            cluster.run("cluster", "end-resending");
            perform(ledger, "forced-");
            cluster.run("cluster", "shards", "3");
            awaitWhole(cluster);
            perform(ledger, "moved-");
            ReleaseArchive archive = finish(cluster);
            cluster.run("backup", "--to", root.resolve("backups").toString());
            nodes.close();
            pack(cluster, archive, "stopped");
        }
    }

    /** Each node last made a checkpoint at another time, and dies at another time. Their freshness markers survive. */
    @Test
    void aClusterKilledUnderLoad() throws Exception {
        try (TestCluster cluster = start(3,
                SETTINGS.replace("\"gather_micros\"", "\"witness_directory\": \"witness\", \"gather_micros\""))) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().build();
            for (int node = 1; node < NODES; node++) {
                perform(ledger, "before" + node + "-");
                nodes.stop(node);
                nodes.start(node);
                awaitWhole(cluster);
            }
            perform(ledger, "logged-");
            ReleaseArchive archive = finish(cluster);
            archive.exchanges().addAll(killUnderLoad(nodes, ledger));
            pack(cluster, archive, "killed");
        }
    }

    private TestCluster start(int shards, String settings) throws IOException, InterruptedException {
        Path dir = root.resolve("cluster");
        String filled = settings.formatted(StripeStandIn.start(), StripeStandIn.API_KEY);
        int port = LocalCluster.freePorts(2 * NODES);
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "--shards", "" + shards, "--retention",
                "forever", "127.0.0.1:" + port, "127.0.0.1:" + (port + 2), "127.0.0.1:" + (port + 4)).status())
                .isZero();
        for (int node = 0; node < NODES; node++) {
            NodeDirectory.of(dir, node).editConfig(json -> json.setAll((ObjectNode) Json.MAPPER.readTree(filled)));
        }
        TestCluster cluster = TestCluster.start(dir);
        LedgerClient ledger = cluster.client().build();
        ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
        for (int i = 0; i < CUSTOMERS; i++) {
            ledger.createAccount(NewAccount.customer("customer-" + i, "USD", 1_000_000)).join().orThrow();
        }
        return cluster;
    }

    private static void awaitWhole(TestCluster cluster) throws InterruptedException {
        cluster.awaitStatus(status -> status.path("settled").asBoolean() && status.path("problems").isEmpty()
                && status.path("shards").valueStream().allMatch(shard -> shard.path("caught_up").size() == NODES));
    }

    private void perform(LedgerClient ledger, String prefix) {
        int from = paymentIds.size();
        List<String> ids = IntStream.range(from, from + 20)
                .mapToObj(i -> ledger.pay("key-" + i, ReleaseArchive.payment(i))).toList().stream()
                .map(paid -> paid.join().orThrow().id()).toList();
        List.of(ledger.report(Notification.succeeded("evt_" + from, ids.getFirst())),
                ledger.refund("refund-" + from, new NewRefund(ids.getLast(), 500)),
                ledger.transfer("payout-" + from, new NewTransfer("shop", "customer-0", 15_000, "USD")),
                ledger.placeHold("hold-" + from, new NewHold("customer-1", "shop", 700, "USD")))
                .forEach((CompletableFuture<? extends Outcome<?>> done) -> done.join().orThrow());
        paymentIds.addAll(ids);
        recital.perform(ledger, prefix);
    }

    private ReleaseArchive finish(TestCluster cluster) throws InterruptedException {
        LedgerClient ledger = cluster.client().build();
        ApiKey revoked = ledger.createApiKey("former", "admin");
        ledger.revokeApiKey(revoked.id());
        ApiKey kept = ledger.createApiKey("shop", "read-write");
        // For the last hold to expire.
        Thread.sleep(3_000);
        recital.finish(ledger);
        List<Exchange> exchanges = new ArrayList<>();
        try (HttpClient http = HttpClients.direct(null)) {
            for (JsonNode write : recital.writes()) {
                exchanges.add(new Exchange(write.path("path").asString(), write.path("key").asString(),
                        write.path("body").toString(), null)
                        .send(http, cluster.nodes().urls().getFirst(), cluster.nodes().apiKey()));
            }
        }
        assertThat(exchanges).allMatch(exchange -> exchange.answer() != null);
        return new ReleaseArchive(ledger.balances(ledger.snapshot().asOf()).stream().toList(),
                paymentIds.stream().map(id -> ledger.payment(id).orElseThrow()).toList(), recital, exchanges,
                String.valueOf(kept.secret()), String.valueOf(revoked.secret()));
    }

    /** Node 2 misses what the other two acknowledge, and node 0 logs entries that no other node gets. */
    private static List<Exchange> killUnderLoad(LocalCluster nodes, LedgerClient ledger) throws InterruptedException {
        ledger.createAccount(NewAccount.merchant("load-shop", LOAD_CURRENCY)).join().orThrow();
        for (int i = 0; i < CALLERS; i++) {
            ledger.createAccount(NewAccount.customer("load-" + i, LOAD_CURRENCY, LOAD_OPENING_BALANCE)).join()
                    .orThrow();
        }
        var sent = new LinkedBlockingQueue<Exchange>();
        AtomicInteger numbers = new AtomicInteger();
        try (HttpClient http = HttpClients.direct(null);
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int caller = 0; caller < CALLERS; caller++) {
                URI node = nodes.urls().get(caller % 2);
                callers.submit(() -> {
                    for (boolean answered = true; answered;) {
                        Exchange exchange = load(numbers.getAndIncrement()).send(http, node, nodes.apiKey());
                        sent.add(exchange);
                        answered = exchange.answer() != null;
                    }
                    return true;
                });
            }
            for (int node = NODES - 1; node > 0; node--) {
                while (sent.size() < 250 * (NODES - node))
                    Thread.sleep(1);
                nodes.kill(node);
            }
            Thread.sleep(300);
            nodes.kill(0);
        }
        return List.copyOf(sent);
    }

    /** Payments, and a few payouts that gather the merchant's rights from every shard. */
    private static Exchange load(int number) {
        String money = "\"amount\":" + (100 + number % 50) + ",\"currency\":\"" + LOAD_CURRENCY + "\"}";
        String customer = "\"load-" + number * 7 % CALLERS + "\"";
        return number % 10 == 9
                ? new Exchange("/v1/transfers", "load-" + number,
                        "{\"from\":\"load-shop\",\"to\":" + customer + "," + money.replace("\":1", "\":8"), null)
                : new Exchange("/v1/payments", "load-" + number,
                        "{\"customer\":" + customer + ",\"merchant\":\"load-shop\",\"fee\":3," + money, null);
    }

    private void pack(TestCluster cluster, ReleaseArchive archive, String kind) throws IOException {
        archive.pack(cluster.nodes(), root,
                ReleaseArchive.DIRECTORY.resolve(System.getProperty("release") + "-" + kind + ".zip"));
    }
}
