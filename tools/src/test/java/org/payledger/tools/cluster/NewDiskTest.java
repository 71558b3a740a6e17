package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
        try (var cluster = startWithShortLogs(dir)) {
            LedgerClient ledger = cluster.client().timeout(Duration.ofSeconds(20)).build();
            Shoppers shoppers = shop(ledger);
            int emptied = (leaderIn(cluster.awaitStatus(NewDiskTest::isCaughtUp)) + 1) % 3;
            empty(cluster, emptied);
            cluster.restartUntilItListens(emptied);

            int leader = leaderIn(cluster.awaitStatus(NewDiskTest::isCaughtUp));
            cluster.nodes().kill(leader == emptied ? (leader + 1) % 3 : 3 - leader - emptied);
            shoppers.verify(ledger);
        }
    }

    /** After a slow start the copy has not been compared yet, and the leader must then go on as the sole source. */
    @Test
    void anotherNodeMayStopAsSoonAsTheNodeWithTheNewDiskListens(@TempDir Path dir) throws Exception {
        try (var cluster = startWithShortLogs(dir)) {
            LedgerClient ledger = cluster.client().timeout(Duration.ofSeconds(20)).build();
            Shoppers shoppers = shop(ledger);
            int leader = leaderIn(cluster.awaitStatus(NewDiskTest::isCaughtUp));
            int emptied = (leader + 1) % 3;
            empty(cluster, emptied);
            cluster.restartUntilItListens(emptied);

            cluster.nodes().kill((leader + 2) % 3);
            shoppers.verify(ledger);
        }
    }

    @Test
    void aNodeWithANewDiskDoesNotListenJustBecauseItsPeersAreSlowToAnswer(@TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            empty(cluster, 0);
            cluster.signal(1, "STOP");
            cluster.signal(2, "STOP");
            cluster.nodes().start(0);
            cluster.awaitLogged(0, "its disk is empty", 1);
            Thread.sleep(4_000);
            assertThat(cluster.timesLogged(0, "listens on")).isOne();

            cluster.signal(1, "CONT");
            cluster.signal(2, "CONT");
            cluster.awaitLogged(0, "listens on", 2);
        }
    }

    private static TestCluster startWithShortLogs(Path dir) throws IOException, InterruptedException {
        LocalCluster.found(dir, 3, LedgerOptions.withShards(1), 0, false);
        for (int node = 0; node < 3; node++) {
            new ClusterDirectory(dir).node(node)
                    .editConfig(json -> json.withObjectProperty("tuning").put("checkpoint_log_mb", 1));
        }
        return TestCluster.start(dir);
    }

    private static Shoppers shop(LedgerClient ledger) throws Exception {
        var shoppers = new Shoppers(ledger);
        shoppers.awaitProgress();
        shoppers.stop();
        outgrowTheLog(ledger);
        return shoppers;
    }

    private static void empty(TestCluster cluster, int node) throws IOException {
        cluster.nodes().kill(node);
        Disk.deleteTree(cluster.nodes().directory(node).data());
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
