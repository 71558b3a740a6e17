package org.payledger.tools.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.storage.files.Disk;
import tools.jackson.databind.JsonNode;

/** An operator follows the runbook for a lost disk, on real processes. */
@Timeout(300)
@Isolated
class NewDiskTest {
    @Test
    void anotherNodeMayStopOnceStatusListsTheNewDiskAsCaughtUp(@TempDir Path dir) throws Exception {
        LocalCluster.found(dir, 3, LedgerOptions.withShards(1), 0, false);
        for (int node = 0; node < 3; node++) {
            new ClusterDirectory(dir).node(node)
                    .editConfig(json -> json.withObjectProperty("tuning").put("checkpoint_log_mb", 1));
        }
        try (var cluster = TestCluster.start(dir)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().timeout(Duration.ofSeconds(20)).build();
            var shoppers = new Shoppers(ledger);
            shoppers.awaitProgress();
            shoppers.stop();
            outgrowTheLog(ledger);
            int emptied = (leaderIn(cluster.awaitStatus(NewDiskTest::isCaughtUp)) + 1) % 3;
            nodes.kill(emptied);
            Disk.deleteTree(nodes.directory(emptied).data());
            cluster.restartUntilItListens(emptied);

            int leader = leaderIn(cluster.awaitStatus(NewDiskTest::isCaughtUp));
            nodes.kill(leader == emptied ? (leader + 1) % 3 : 3 - leader - emptied);
            shoppers.verify(ledger);
        }
    }

    /** After this, an empty replica must copy a checkpoint. */
    private static void outgrowTheLog(LedgerClient ledger) {
        for (int round = 0; round < 100; round++) {
            String prefix = "a".repeat(50) + round + "-";
            IntStream.range(0, 1000)
                    .mapToObj(number -> ledger.createAccount(NewAccount.merchant(prefix + number, "USD")))
                    .toList().forEach(opened -> opened.join().orThrow());
        }
    }

    private static boolean isCaughtUp(JsonNode status) {
        return status.path("shards").path(0).path("caught_up").size() == 3 && leaderIn(status) >= 0;
    }

    private static int leaderIn(JsonNode status) {
        return status.path("shards").path(0).path("leader").asInt(-1);
    }
}
