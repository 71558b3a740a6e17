package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.Payment;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import org.payledger.tools.cluster.TestCluster;

/**
 * Upgrades a node of each release whose keys last for seconds, has all that it recorded leave for the archive, and then reads
 * and refunds that. To record a release, run this with {@code -Drelease=VERSION -Dlauncher=PATH}, which names its {@code payledger}.
 */
@Timeout(300)
@Isolated
class EvictionAfterUpgradeTest {
    private static final Path DIRECTORY = Path.of("src/test/short-keys");
    private static final int SALES = 12;
    private static final long OPENING_BALANCE = 100_000;

    /** @param sales each of 1,000, collected by Stripe, which has refunded 100 of it */
    record Expected(Recital recital, List<Payment> sales) {}

    private record Node(LocalCluster cluster, URI url) {
        LedgerClient ledger() {
            return LedgerClient.builder(List.of(url), cluster.apiKey()).webhookSecret(cluster.webhookSecret())
                    .timeout(Duration.ofMinutes(1)).build();
        }

        String run(String... arguments) {
            TestCluster.Run run = TestCluster.command(Stream
                    .concat(Stream.of(arguments),
                            Stream.of("--url", url.toString(), "--dir", cluster.root().toString()))
                    .toArray(String[]::new));
            assertThat(run.status()).as("%s", run).isZero();
            return run.out();
        }

        void fromStripe(String type, String id, String fields) throws IOException, InterruptedException {
            String event = "{'id': 'evt_%s', 'type': '%s', 'data': {'object': {'id': '%s', 'currency': 'usd', 'status': 'succeeded', %s}}}"
                    .formatted(id, type, id, fields);
            assertThat(new TestCluster(cluster).sendFromStripe(url, event.replace('\'', '"'))).contains("applied");
        }

        void chargeAtStripe(int sale, String label) throws IOException, InterruptedException {
            fromStripe("charge.succeeded", "ch_" + sale,
                    "'amount': 1000, 'captured': true, 'amount_captured': 1000, 'metadata': {%s}".formatted(label));
        }

        void refundAtStripe(int sale, long amount, String label) throws IOException, InterruptedException {
            fromStripe("refund.created", "re_" + sale + "_" + amount,
                    "'charge': 'ch_%d', 'amount': %d, 'metadata': {%s}".formatted(sale, amount, label));
        }
    }

    @TempDir
    Path root;

    static List<Path> releases() throws IOException {
        return Disk.list(DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void anEarlierReleasesHistoryLeavesAndIsStillReadAndRefunded(Path file) throws Exception {
        Expected expected = ReleaseArchive.unpack(file, root, Expected.class);
        var cluster = new LocalCluster(root.resolve("cluster"));
        try {
            StripeStandIn.serve(cluster.root());
            List<URI> urls = EarlierReleasesTest.startOnFreePorts(cluster);
            EarlierReleasesTest.confirmTheDate(urls, cluster);
            var node = new Node(cluster, urls.getFirst());
            LedgerClient ledger = node.ledger();
            expected.recital.assertReadFrom(ledger);
            node.run("cluster", "finalize");
            node.run("cluster", "archive", root.resolve("archive").toString(), "--hot-days", "0");
            while (Instant.parse(ledger.get("/v1/status").at("/archive/evicted_until")
                    .stringValue(Instant.EPOCH.toString())).isBefore(expected.sales.getLast().created()))
                Thread.sleep(100);

            expected.recital.assertReadFrom(ledger);
            for (int sale = 0; sale < SALES; sale++) {
                String id = expected.sales.get(sale).id();
                // This release kept nothing of a charge. The stand-in for Stripe does not have it either.
                if (file.endsWith("0.3.0.zip")) node.chargeAtStripe(sale, labelOf(id));
                assertThat(ledger.paymentsWithCharge("ch_" + sale)).extracting(Payment::id).containsExactly(id);
                for (long amount : new long[]{100, 200, 200})
                    node.refundAtStripe(sale, amount, "");
                assertThat(ledger.refund("too-much-" + sale, new NewRefund(id, 701)).join())
                        .isInstanceOf(Outcome.Refused.class);
                ledger.refund("rest-" + sale, new NewRefund(id, 700)).join().orThrow();
            }
            assertThat(ledger.account("ann").orElseThrow().balance()).isEqualTo(OPENING_BALANCE);
            node.run("verify");
            node.run("verify", "--history");
        } finally {
            cluster.destroy();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "launcher", matches = ".+")
    void aReleaseIsRecorded() throws Exception {
        Path file = DIRECTORY.resolve(System.getProperty("release") + ".zip");
        String launcher = System.getProperty("launcher");
        Path dir = root.resolve("cluster");
        assertThat(launch(launcher, "init", "--dir", dir.toString(), "--shards", "1",
                "127.0.0.1:" + LocalCluster.freePorts(2)).waitFor()).isZero();
        try (var cluster = new LocalCluster(dir)) {
            EvictedHistoryTest.shortenKeys(cluster);
            StripeStandIn.serve(dir);
            Process process = launch(launcher, "node", "--dir", cluster.directory(0).root().toString());
            Expected expected;
            try {
                expected = perform(new Node(cluster, cluster.urls().getFirst()));
            } finally {
                process.destroy();
                process.waitFor();
            }
            Disk.deleteTree(cluster.directory(0).root().resolve("classes"));
            Files.writeString(cluster.directory(0).jvmOptions(), "-Xmx512m\n-XX:TieredStopAtLevel=1\n");
            ReleaseArchive.pack(expected, cluster, root, file);
        }
    }

    private static Expected perform(Node node) throws IOException, InterruptedException {
        LedgerClient ledger = node.ledger();
        var recital = new Recital();
        recital.perform(ledger, "old-");
        ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
        ledger.createAccount(NewAccount.customer("ann", "USD", OPENING_BALANCE)).join().orThrow();
        List<Payment> sales = new ArrayList<>();
        for (int sale = 0; sale < SALES; sale++) {
            Payment paid = ledger.pay("sale-" + sale, new NewPayment("ann", "shop", 1000, 0, "USD")).join().orThrow();
            node.chargeAtStripe(sale, sale % 2 == 0 ? labelOf(paid.id()) : "'payledger_key': 'sale-" + sale + "'");
            node.refundAtStripe(sale, 100, labelOf(paid.id()));
            for (String path : List.of("", "/timeline"))
                recital.reads().put("/v1/payments/" + paid.id() + path, Json.MAPPER.nullNode());
            sales.add(paid);
        }
        // For every hold to expire, and every exception to be listed.
        Thread.sleep(15_000);
        recital.finish(ledger);
        return new Expected(recital, sales);
    }

    private static String labelOf(String payment) {
        return "'payledger_payment': '" + payment + "'";
    }

    private static Process launch(String... command) throws IOException {
        return new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
