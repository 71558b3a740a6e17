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
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Two histories of one ledger reach the same archive, and each is asked for all that Ann has. */
@Timeout(240)
class TwoHistoriesTest {
    private final SmallLedgers ledgers;

    TwoHistoriesTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
    }

    @Test
    void aClusterStopsPayingOnceItHasBeenRestoredElsewhere() throws Exception {
        Object[] options = {"--take-over", "--from", ledgers.archive(), "--archive", ledgers.archive()};
        try (LocalCluster nodes = ledgers.startNew("old").nodes()) {
            SmallLedgers.open(new TestCluster(nodes), "ann");
            SmallLedgers.await(new TestCluster(nodes), "restorable_until");
            assertThat(ledgers.restore("new", options).status()).as("a takeover from a cluster that runs").isOne();
        }
        try (TestCluster restored = ledgers.startRestored("new", options);
                var nodes = new LocalCluster(ledgers.root().resolve("old"))) {
            var old = new TestCluster(nodes);
            nodes.start(0);
            boolean second = paysOut(old, "second", Duration.ofSeconds(20));
            old.awaitStatus(status -> status.path("problems").toString().contains("restore"));
            assertThat(List.of(paysOut(restored, "first"), second, paysOut(old, "second", Duration.ofSeconds(5))))
                    .as("the payouts").containsExactly(true, false, false);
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
        Disk.deleteTree(node.freshnessMarker(node.readConfig()));
        try (var cluster = new TestCluster(new LocalCluster(ledgers.root().resolve("only")))) {
            startUntilItSays(cluster, "have gone back in time");
            assertThat(paysOut(cluster, "second", Duration.ofSeconds(5))).isFalse();
            TestCluster.Run forceRequest = TestCluster.command("cluster", "force-quorum", "--dir",
                    node.root().toString(),
                    "--accept-data-loss", "--archive=" + ledgers.archive(), "0");
            assertThat(forceRequest.status()).as("%s", forceRequest).isZero();
            cluster.turnRootOn(TestCluster.keyIn(forceRequest.out()));

            assertThat(first).isTrue();
            assertThat(paysOut(cluster, "second", Duration.ofSeconds(5))).isFalse();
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
        return paysOut(cluster, key, Duration.ofMinutes(1));
    }

    private static boolean paysOut(TestCluster cluster, String key, Duration patience) {
        return cluster.client().timeout(patience).build()
                .transfer(key, new NewTransfer("ann", "funding:USD", 700, "USD")).join() instanceof Outcome.Applied;
    }
}
