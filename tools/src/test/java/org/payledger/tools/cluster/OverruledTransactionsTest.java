package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;

/** Real processes with no archive force a node that has missed a transfer. */
@Timeout(300)
@Isolated
class OverruledTransactionsTest {
    @Test
    void aReturningNodeListsWhatOnlyItsSideAcknowledged(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().timeout(Duration.ofMinutes(2)).build();
            cluster.run("cluster", "archive", "none");
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            payOut(ledger, "kept");
            cluster.run("verify");
            nodes.kill(2);
            String lost = payOut(ledger, "lost");
            nodes.stop(0);
            nodes.kill(1);
            cluster.restartUntilItListens(2);
            assertThat(TestCluster.command("cluster", "force-quorum", "--dir", nodes.directory(2).root().toString(),
                    "--accept-data-loss", "0").status()).isZero();

            nodes.start(0);

            Path list = nodes.directory(0).consensus().resolve("set-aside/group-0-lost-1/transactions.jsonl");
            while (Files.notExists(list))
                Thread.sleep(100);
            assertThat(Files.readAllLines(list)).singleElement().asString().contains(lost, "\"ann\"");
        }
    }

    private static String payOut(LedgerClient ledger, String key) {
        return ledger.transfer(key, new NewTransfer("ann", "funding:USD", 100, "USD")).join().orThrow().id();
    }
}
