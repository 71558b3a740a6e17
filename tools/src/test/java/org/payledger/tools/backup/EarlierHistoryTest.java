package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewRefund;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Opens each release's ledger whose history is only in its archive. Never write a release's file again. */
@Timeout(300)
class EarlierHistoryTest {
    private static final Path DIRECTORY = Path.of("src/test/histories");

    @TempDir
    Path root;

    static List<Path> releases() throws IOException {
        return Disk.list(DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aClusterServesTheHistoryThatAnEarlierReleaseEvicted(Path file) throws Exception {
        ReleaseArchive release = ReleaseArchive.unpack(file, root);
        assertServes(new LocalCluster(root.resolve("cluster")), release);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void anEarlierReleasesArchiveIsRestoredWithItsEvictedHistory(Path file) throws Exception {
        ReleaseArchive release = ReleaseArchive.unpack(file, root);
        String archive = root.resolve("cluster/archive").toString();
        TestCluster.Run restored = TestCluster.command("restore", "--from", archive, "--archive", archive, "--dir",
                root.resolve("restored").toString(), "127.0.0.1:" + LocalCluster.freePorts(2));
        assertThat(restored.status()).as("%s", restored).isZero();
        assertServes(new LocalCluster(root.resolve("restored")), release);
    }

    /** Run it with {@code -Drelease=VERSION} when a release is made. */
    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void writesThisReleasesEvictedHistory() throws Exception {
        try (TestCluster cluster = EvictedHistoryTest.startWithShortKeys(root.resolve("cluster"))) {
            LedgerClient ledger = cluster.client().build();
            var recital = new Recital();
            recital.perform(ledger, "old-");
            Payment last = ledger.pay("last", new NewPayment("old-0", "old-shop", 100, 0, "USD")).join().orThrow();
            ledger.report(Notification.succeeded("evt", last.id())).join().orThrow();
            cluster.run("cluster", "archive", "--hot-days", "0");
            SmallLedgers.await(cluster, "evicted_until", last.created());
            recital.finish(ledger);
            var release = new ReleaseArchive(ledger.balances(ledger.snapshot().asOf()).stream().toList(), List.of(last),
                    recital, List.of(), "", "");
            SmallLedgers.await(cluster, "restorable_until", Instant.now());
            cluster.nodes().close();
            release.pack(cluster.nodes(), root,
                    Files.createDirectories(DIRECTORY).resolve(System.getProperty("release") + ".zip"));
        }
    }

    private static void assertServes(LocalCluster cluster, ReleaseArchive release) throws Exception {
        try {
            List<URI> urls = EarlierReleasesTest.startOnFreePorts(cluster);
            EarlierReleasesTest.confirmTheDate(urls, cluster);
            LedgerClient ledger = EarlierReleasesTest.client(urls, cluster.apiKey());
            assertThat(ledger.balances(ledger.snapshot().asOf()))
                    .containsExactlyInAnyOrderElementsOf(release.balances());
            release.recital().assertReadFrom(ledger);
            ledger.refund("later", new NewRefund(release.payments().getLast().id(), 100)).join().orThrow();
            TestCluster.Run verified = TestCluster.command("verify", "--history", "--url", urls.getFirst().toString(),
                    "--dir", cluster.root().toString());
            assertThat(verified.status()).as("%s", verified).isZero();
        } finally {
            cluster.destroy();
        }
    }
}
