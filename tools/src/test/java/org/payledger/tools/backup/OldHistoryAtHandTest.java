package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.backup.SmallLedgers.await;
import static org.payledger.tools.backup.SmallLedgers.open;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewTransfer;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** A node uses all that the archive has of its old history. */
@Timeout(300)
class OldHistoryAtHandTest {
    private final SmallLedgers ledgers;

    OldHistoryAtHandTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
    }

    @Test
    void aBackupIsWholeThoughAPieceIsDamagedAndOnlyItsSpareIsSound() throws Exception {
        try (TestCluster old = start()) {
            makeAnEvictedTransfer(old);
            SmallLedgers.flipLastBit(SmallLedgers.find(ledgers.archive(), "/shard-0/[^/]*piece").getFirst());

            SmallLedgers.backupOf(old, ledgers.root().resolve("vault"), "--verify");
        }
    }

    @Test
    void aBackupIntoTheArchiveIsWholeThoughOnlyAPiecesSpareIsSound() throws Exception {
        try (TestCluster old = start()) {
            makeAnEvictedTransfer(old);
            // Twice, since in one hour of the day the node's own search can mend the first damage.
            for (int turn = 0; turn < 2; turn++) {
                SmallLedgers.flipLastBit(SmallLedgers.find(ledgers.archive(), "/shard-0/[^/]*piece").getFirst());

                TestCluster.Run run = SmallLedgers.backUp(old, ledgers.archive());

                assertThat(run.status()).as("the backup into the archive: %s", run).isZero();
            }
            assertThat(old.client().build().get("/v1/admin_log").path("data").findValuesAsString("action"))
                    .filteredOn("backup.take"::equals).hasSize(2);
        }
    }

    @Test
    void aClusterThatWasTakenOverListsEvictedTransactionsToo() throws Exception {
        try (TestCluster old = start()) {
            await(old, "restorable_until");
            Instant before = old.client().build().snapshot().asOf();
            String lost = makeAnEvictedTransfer(old);
            await(old, "restorable_until");
            old.nodes().kill(0);
            TestCluster.Run run = ledgers.restore("new", "--take-over", "--from", ledgers.archive(), "--as-of", before,
                    "--archive", ledgers.archive());
            assertThat(run.status()).as("%s", run).isZero();

            old.nodes().start(0);

            Path list = old.nodes().directory(0).data().resolve("taken-over/shard-0.jsonl");
            for (int left = 600; left > 0 && !(Files.exists(list) && Files.readString(list).contains(lost)); left--)
                Thread.sleep(100);
            assertThat(list).content().contains(lost);
        }
    }

    private TestCluster start() throws Exception {
        try (LocalCluster made = ledgers.init("old")) {
            EvictedHistoryTest.shortenKeys(made);
        }
        TestCluster cluster = ledgers.start("old");
        open(cluster, "ann");
        open(cluster, "bob");
        return cluster;
    }

    /** Returns its id. */
    private static String makeAnEvictedTransfer(TestCluster cluster) throws InterruptedException {
        LedgerClient ledger = cluster.client().build();
        var made = ledger.transfer("key", new NewTransfer("ann", "bob", 1, "USD")).join().orThrow();
        cluster.run("cluster", "archive", "--hot-days", "0");
        await(cluster, "evicted_until", made.created());
        return made.id();
    }
}
