package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Balance;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.node.ObjectNode;

/**
 * Each release leaves an archive of a killed node's directory, with a checkpoint and a log after it, and of a backup.
 * Every later release must open both. Never write an archive again once its release is out: a failure here means that a
 * format has changed without a migration.
 */
@Timeout(120)
class EarlierReleasesTest {
    private static final Path ARCHIVES = Path.of("src/test/releases");
    private static final int CUSTOMERS = 4;
    /** Every optional setting that names no address or path. */
    private static final String SETTINGS = """
            {"allow_plain_text": false, "peer_overrides": {},
             "healing": {"quick_seconds": 10, "thorough_seconds": 300, "backfill_seconds": 86400, "readers": 8},
             "stripe": {"webhook_secrets": ["whsec_0123456789abcdef"], "test_mode": true},
             "tuning": {"store_memory_mb": 64, "http_threads": 1, "peer_threads": 1, "election_timeout_ms": 200,
               "checkpoint_log_mb": 128, "rebuild_after_seconds": 600, "stop_delay_seconds": 0, "gather_micros": 3000}}
            """;

    /** The first archive has only balances and payments. */
    private record Expected(List<Balance> balances, List<Payment> payments, @Nullable Recital recital,
            @Nullable String apiKey) {}

    @TempDir
    Path root;

    static List<Path> archives() throws IOException {
        return Disk.list(ARCHIVES);
    }

    private static NewPayment payment(int number) {
        return new NewPayment("customer-" + number % CUSTOMERS, "shop", 1_000L + number, 30, "USD",
                Map.of("order", "n° " + number));
    }

    @ParameterizedTest
    @MethodSource("archives")
    void aNodeOpensItsDirectory(Path archive) throws Exception {
        Expected expected = unpack(archive);
        LocalCluster cluster = new LocalCluster(root.resolve("cluster"));
        try {
            int port = LocalCluster.freePorts(2);
            cluster.directory(0).editConfig(
                    json -> json.put("http_listen", "127.0.0.1:" + port).put("peer_listen", "127.0.0.1:" + (port + 1)));
            cluster.start(0);
            assertHolds(LedgerClient.builder(List.of(URI.create("http://127.0.0.1:" + port)),
                    Objects.requireNonNullElse(expected.apiKey(), cluster.apiKey()))
                    .timeout(Duration.ofMinutes(1)).build(), expected);
        } finally {
            cluster.destroy();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void itsBackupIsRestored(Path archive) throws Exception {
        Expected expected = unpack(archive);
        assertThat(TestCluster.command("restore", "--from", root.resolve("backups").toString(), "--dir",
                root.resolve("restored").toString(), "127.0.0.1:" + LocalCluster.freePorts(2)).status()).isZero();
        try (TestCluster cluster = TestCluster.start(root.resolve("restored"))) {
            assertHolds(cluster.client().build(), expected);
            cluster.run("verify");
        }
    }

    private static void assertHolds(LedgerClient ledger, Expected expected) {
        assertThat(ledger.balances(ledger.snapshot().asOf())).containsExactlyInAnyOrderElementsOf(expected.balances());
        for (int i = 0; i < expected.payments().size(); i++) {
            Payment payment = expected.payments().get(i);
            assertThat(ledger.payment(payment.id())).contains(payment);
            assertThat(ledger.pay("key-" + i, payment(i)).join()).isInstanceOfSatisfying(Outcome.Applied.class,
                    retry -> assertThat(retry.replayed()).isTrue());
        }
        if (expected.recital() != null) expected.recital().assertRepeatedBy(ledger);
        ledger.pay("new", payment(0)).join().orThrow();
    }

    /** Run it with {@code -Drelease=VERSION} when a release is made. */
    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void writesThisReleasesArchive() throws Exception {
        Path dir = root.resolve("cluster");
        assertThat(TestCluster.command("init", "--dir", dir.toString(), "--shards", "2", "--retention", "forever",
                "127.0.0.1:" + LocalCluster.freePorts(2)).status()).isZero();
        new NodeDirectory(dir.resolve("node-0"))
                .editConfig(json -> json.setAll((ObjectNode) Json.MAPPER.readTree(SETTINGS)));
        try (TestCluster cluster = TestCluster.start(dir)) {
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            for (int i = 0; i < CUSTOMERS; i++) {
                ledger.createAccount(NewAccount.customer("customer-" + i, "USD", 1_000_000)).join().orThrow();
            }
            List<String> ids = new ArrayList<>(trade(ledger, 0, 100));
            Recital recital = new Recital();
            recital.perform(ledger, "stored-");
            cluster.nodes().stop(0);
            // The log then holds the commands that mend accounts.
            assertThat(TestCluster.command("cluster", "force-quorum", "--dir", dir.resolve("node-0").toString(),
                    "--accept-data-loss", "0", "1").status()).isZero();
            cluster.nodes().startAll();
            ids.addAll(trade(ledger, 100, 120));
            recital.perform(ledger, "logged-");
            cluster.run("cluster", "shards", "3");
            recital.perform(ledger, "moved-");
            String apiKey = ledger.createApiKey("shop", "read-write").secret();
            // For the last hold to expire.
            Thread.sleep(3_000);
            recital.finish(ledger);
            cluster.run("backup", "--to", root.resolve("backups").toString());
            Json.MAPPER.writeValue(root.resolve("expected.json"),
                    new Expected(ledger.balances(ledger.snapshot().asOf()).stream().toList(),
                            ids.stream().map(id -> ledger.payment(id).orElseThrow()).toList(), recital, apiKey));
            cluster.nodes().kill(0);
            Files.delete(cluster.nodes().log(0));
            Files.deleteIfExists(cluster.nodes().directory(0).pid());
            Path archive = Files.createDirectories(ARCHIVES).resolve(System.getProperty("release") + ".zip");
            assertThat(archive).doesNotExist();
            try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
                copyTree(root, zip.getPath("/"));
            }
        }
    }

    private static List<String> trade(LedgerClient ledger, int from, int to) {
        List<String> ids = IntStream.range(from, to).mapToObj(i -> ledger.pay("key-" + i, payment(i))).toList().stream()
                .map(paid -> paid.join().orThrow().id()).toList();
        List.of(ledger.report(Notification.succeeded("evt_" + from, ids.getFirst())),
                ledger.refund("refund-" + from, new NewRefund(ids.getLast(), 500)),
                ledger.transfer("payout-" + from, new NewTransfer("shop", "customer-0", 15_000, "USD")),
                ledger.placeHold("hold-" + from, new NewHold("customer-1", "shop", 700, "USD")))
                .forEach((CompletableFuture<? extends Outcome<?>> done) -> done.join().orThrow());
        return ids;
    }

    private Expected unpack(Path archive) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copyTree(zip.getPath("/"), root);
        }
        return Json.MAPPER.readValue(root.resolve("expected.json"), Expected.class);
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) Files.createDirectories(target);
                else
                    Files.copy(path, target);
            }
        }
    }
}
