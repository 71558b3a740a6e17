package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewTransfer;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Two histories of one ledger reach the same archive, and each is asked for all that Ann has. */
@Timeout(240)
class TwoHistoriesTest {
    private static final String PAID_TWICE = "the payouts.* Expecting .*true, true";

    private final SmallLedgers ledgers;

    TwoHistoriesTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
    }

    @Test
    @KnownIssue(symptom = PAID_TWICE)
    void aClusterStopsPayingOnceItHasBeenRestoredElsewhere() throws Exception {
        try (TestCluster old = ledgers.startNew("old")) {
            SmallLedgers.open(old, "ann");
            SmallLedgers.await(old, "restorable_until");
            try (TestCluster restored = ledgers.startRestored("new", "--from", ledgers.archive(), "--archive",
                    ledgers.archive())) {
                assertThat(List.of(paysOut(restored, "first"), paysOut(old, "second"))).as("the payouts")
                        .contains(false);
            }
        }
    }

    @Test
    void disksThatWentBackPayNothingWhileTheArchiveIsAhead() throws Exception {
        try (LocalCluster nodes = ledgers.startNew("only").nodes()) {
            SmallLedgers.open(new TestCluster(nodes), "ann");
            SmallLedgers.await(new TestCluster(nodes), "restorable_until");
        }
        NodeDirectory node = new ClusterDirectory(ledgers.root().resolve("only")).node(0);
        Path data = node.data();
        Path earlier = copyOf(data);
        boolean first;
        try (LocalCluster nodes = ledgers.start("only").nodes()) {
            var cluster = new TestCluster(nodes);
            first = paysOut(cluster, "first");
            SmallLedgers.await(cluster, "restorable_until");
        }
        Disk.deleteTree(data);
        Files.move(earlier, data);
        // The machine reboots.
        Disk.deleteTree(node.witness(node.readConfig()));
        try (var cluster = new TestCluster(new LocalCluster(ledgers.root().resolve("only")))) {
            startUntilItSays(cluster, "have gone back in time");
            TestCluster.Run order = TestCluster.command("cluster", "force-quorum", "--dir", node.root().toString(),
                    "--accept-data-loss", "0");
            assertThat(order.status()).as("%s", order).isZero();
            cluster.turnRootOn(TestCluster.keyIn(order.out()));

            assertThat(first).isTrue();
            assertThat(cluster.client().build().account("ann").orElseThrow().balance()).isZero();
        }
    }

    @Test
    void aNodeWhoseArchiveIsGoneStartsOnceTheOperatorSkipsIt() throws Exception {
        String node = new ClusterDirectory(ledgers.root().resolve("only")).node(0).root().toString();
        try (LocalCluster nodes = ledgers.startNew("only").nodes()) {
            var cluster = new TestCluster(nodes);
            SmallLedgers.open(cluster, "ann");
            cluster.awaitStatus(
                    _ -> cluster.client().build().get("/v1/cluster").path("archive").hasNonNull("identity"));
            SmallLedgers.await(cluster, "restorable_until");
        }
        Disk.deleteTree(ledgers.archive());
        assertThat(TestCluster.command("cluster", "skip-archive", "--dir", node).err()).contains("is not running");

        try (var cluster = new TestCluster(new LocalCluster(ledgers.root().resolve("only")))) {
            startUntilItSays(cluster, "skip-archive");
            assertThat(TestCluster.command("cluster", "skip-archive", "--dir", node).status()).isZero();
            assertThat(paysOut(cluster, "first")).isTrue();
        }
    }

    private static void startUntilItSays(TestCluster cluster, String words) throws IOException, InterruptedException {
        cluster.nodes().start(0);
        cluster.awaitStatus(status -> status.path("problems").toString().contains(words));
    }

    private Path copyOf(Path directory) throws IOException {
        Path copy = ledgers.root().resolve("copy");
        for (Path file : Disk.filesUnder(directory)) {
            Path target = copy.resolve(directory.relativize(file));
            Files.createDirectories(target.resolveSibling(""));
            Files.copy(file, target);
        }
        return copy;
    }

    private static boolean paysOut(TestCluster cluster, String key) {
        return cluster.client().timeout(Duration.ofMinutes(1)).build()
                .transfer(key, new NewTransfer("ann", "funding:USD", 700, "USD")).join() instanceof Outcome.Applied;
    }
}
