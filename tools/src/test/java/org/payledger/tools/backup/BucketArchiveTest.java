package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.ApiKey;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.Payment;
import org.payledger.client.model.Refund;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** Real nodes and commands, with a real S3 server. */
@Timeout(600)
@Isolated
class BucketArchiveTest {
    private static final String ARCHIVE = "s3://" + S3Server.BUCKET + "/prod";
    private static final String BACKUPS = "s3://" + S3Server.BUCKET + "/backups";
    private static final int CUSTOMERS = 10;

    @TempDir
    Path root;

    private final List<Payment> paid = new ArrayList<>();
    private Map<String, String> environment = Map.of();

    @Test
    void aLedgerComesBackFromItsBucketAtAnyTime() throws Exception {
        try (var s3 = new S3Server(root.resolve("s3"))) {
            environment = s3.environment();
            Instant earlier;
            int paidEarlier;
            ApiKey revoked;
            String named;
            LocalCluster.create(root.resolve("old"), 3, 2, 0).close();
            try (TestCluster old = start("old")) {
                LedgerClient ledger = old.client().build();
                openAccounts(ledger);
                assertThat(TestCluster
                        .command("cluster", "archive", "s3://no-such-bucket", "--dir", old.nodes().root().toString())
                        .err())
                        .contains("cannot write to the archive", "no-such-bucket");
                assertThat(old.run("cluster", "archive", ARCHIVE, "--restore-days", "7")).contains("can restore from");

                revoked = ledger.createApiKey("leaked", "read-write");
                pay(ledger);
                earlier = ledger.snapshot().asOf();
                paidEarlier = paid.size();
                JsonNode point = backUp(old, ARCHIVE);
                assertThat(point.get("copied_bytes").asLong()).isZero();
                named = point.get("backup").asString();
                ledger.revokeApiKey(revoked.id());

                paymentsGoOnWhileTheServerHangs(old, ledger, s3);
                assertThat(backUp(old, BACKUPS).get("copied_bytes").asLong()).isPositive();
                backUp(old, BACKUPS, "--keep", "1");
                Instant last = paid.getLast().created();
                old.awaitStatus(status -> status.get("problems").isEmpty() && reaches(status, last));
            }
            try (ObjectStore backups = s3.store("backups/")) {
                assertThat(backups.list("")).filteredOn(each -> each.name().endsWith(".backup")).hasSize(1);
            }

            assertRestores("latest", paid.size(), revoked, "--from", ARCHIVE, "--fetch-on-nodes");
            assertRestores("earlier", paidEarlier, revoked, "--from", ARCHIVE, "--as-of", earlier.toString());
            assertRestores("named", paidEarlier, revoked, "--from", named);
            assertRestores("copied", paid.size(), revoked, "--from", BACKUPS, "--fetch-on-nodes");
            TestCluster.Run later = command("restore", "--from", ARCHIVE, "--as-of", "2999-01-01", "--dir",
                    root.resolve("never").toString(), "127.0.0.1:1");
            assertThat(later.status()).isOne();
            assertThat(later.err()).contains("cannot be restored", "reaches from");
        }
    }

    @Test
    void whileTheServerHangsOnlyRequestsForOldHistoryAreRefused() throws Exception {
        try (var s3 = new S3Server(root.resolve("s3"))) {
            environment = s3.environment();
            try (LocalCluster made = LocalCluster.create(root.resolve("old"), 3, 1, 0)) {
                Testbed.evictAtOnce(made);
            }
            try (TestCluster cluster = start("old")) {
                LedgerClient ledger = cluster.client().build();
                openAccounts(ledger);
                cluster.run("cluster", "archive", ARCHIVE);
                pay(ledger);
                Payment old = paid.getLast();
                cluster.awaitStatus(status -> !Instant
                        .parse(status.at("/archive/evicted_until").stringValue(Instant.EPOCH.toString()))
                        .isBefore(old.created()));

                s3.setPaused(true);
                List<CompletableFuture<Outcome<Refund>>> refunds = paid.stream()
                        .map(each -> ledger.refund("refund-" + each.id(), new NewRefund(each.id(), 100))).toList();
                LedgerClient hasty = cluster.client().attemptTimeout(Duration.ofSeconds(8))
                        .timeout(Duration.ofSeconds(8)).build();
                assertThatThrownBy(() -> hasty.payment(old.id())).hasMessageContaining("the archive does not answer");
                pay(ledger);
                assertThat(refunds).noneMatch(CompletableFuture::isDone);

                s3.setPaused(false);
                refunds.forEach(refund -> refund.join().orThrow());
                assertThat(ledger.account("shop").orElseThrow().balance())
                        .isEqualTo(97 * (paid.size() - refunds.size()));
                cluster.run("verify", "--history");
            }
        }
    }

    private static void openAccounts(LedgerClient ledger) {
        ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
        for (int i = 0; i < CUSTOMERS; i++)
            ledger.createAccount(NewAccount.customer("c" + i, "USD", 1_000_000)).join().orThrow();
    }

    private void paymentsGoOnWhileTheServerHangs(TestCluster cluster, LedgerClient ledger, S3Server s3)
            throws Exception {
        s3.setPaused(true);
        pay(ledger);
        JsonNode status = cluster.awaitStatus(now -> now.get("problems").toString().contains("s behind on the shards"));
        pay(ledger);
        assertThat(reaches(status, paid.getLast().created())).isFalse();
        double lag = 0;
        for (URI node : cluster.nodes().urls()) {
            try (InputStream in = node.resolve("/metrics").toURL().openStream()) {
                lag = new String(in.readAllBytes(), StandardCharsets.UTF_8).lines()
                        .filter(line -> line.startsWith("payledger_archive_lag_seconds "))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                        .reduce(lag, Math::max);
            }
        }
        assertThat(lag).isGreaterThan(10);
        s3.setPaused(false);
    }

    /** The first payments are replayed, and the others are made anew. */
    private void assertRestores(String name, int kept, ApiKey revoked, String... options) throws Exception {
        TestCluster.Run run = command(Stream.concat(Stream.of("restore", "--dir", root.resolve(name).toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2)), Stream.of(options)).toArray(String[]::new));
        assertThat(run.status()).as("%s", run).isZero();
        NodeDirectory node = NodeDirectory.of(root.resolve(name), 0);

        assertThat(Files.exists(node.consensus()))
                .as("the command has fetched the shards")
                .isEqualTo(!List.of(options).contains("--fetch-on-nodes"));
        try (TestCluster restored = start(name)) {
            LedgerClient ledger = restored.client().build();
            assertThat(ledger.account("shop").orElseThrow().balance()).isEqualTo(BigInteger.valueOf(97L * kept));
            for (int i = 0; i < paid.size(); i++) {
                Outcome<Payment> again = ledger.pay("key-" + i, payment(i)).join();
                assertThat(again.equals(new Outcome.Applied<>(paid.get(i), true))).as("%s is a replay", again)
                        .isEqualTo(i < kept);
            }
            assertThat(ledger.account("shop").orElseThrow().balance()).isEqualTo(BigInteger.valueOf(97L * paid.size()));

            assertThat(restored.run("keys", "list")).doesNotContain(revoked.id());
            restored.run("verify");
        }
    }

    private static boolean reaches(JsonNode status, Instant time) {
        JsonNode until = status.at("/archive/restorable_until");
        return until.isString() && !Instant.parse(until.asString()).isBefore(time);
    }

    private void pay(LedgerClient ledger) {
        for (int left = 2 * CUSTOMERS; left > 0; left--)
            paid.add(ledger.pay("key-" + paid.size(), payment(paid.size())).join().orThrow());
    }

    private static NewPayment payment(int number) {
        return new NewPayment("c" + number % CUSTOMERS, "shop", 100, 3, "USD");
    }

    private JsonNode backUp(TestCluster cluster, String to, String... options) throws Exception {
        TestCluster.Run run = command(Stream.concat(
                Stream.of("backup", "--json", "--verify", "--to", to, "--dir", cluster.nodes().root().toString()),
                Stream.of(options)).toArray(String[]::new));
        assertThat(run.status()).as("%s", run).isZero();
        return Json.MAPPER.readTree(run.out());
    }

    private TestCluster start(String name) throws IOException, InterruptedException {
        var cluster = new TestCluster(new LocalCluster(root.resolve(name)));
        for (int node : cluster.nodes().nodes())
            cluster.nodes().start(node, environment);
        cluster.nodes().awaitReady();
        return cluster;
    }

    /** In a process of its own, which alone can be given the server's variables. */
    private TestCluster.Run command(String... arguments) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(Stream.concat(
                Stream.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-XX:TieredStopAtLevel=1",
                        "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp",
                        System.getProperty("java.class.path"), "org.payledger.tools.Main"),
                Stream.of(arguments)).toList());
        builder.environment().putAll(environment);
        Path out = root.resolve("out");
        Path err = root.resolve("err");
        int status = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start().waitFor();
        return new TestCluster.Run(status, Files.readString(out), Files.readString(err));
    }
}
