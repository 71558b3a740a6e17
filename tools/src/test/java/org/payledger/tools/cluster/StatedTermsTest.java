package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;

/** On real processes, {@code force-quorum} refuses what the operator has not stated, and the step that it names works. */
@Timeout(300)
@Isolated
class StatedTermsTest {
    @TempDir
    private Path dir;

    @Test
    void aForceRequestNamesTheArchiveAndPrefersForOneShardAtATime() throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 2)) {
            cluster.awaitStatus(status -> status.path("shards").valueStream()
                    .allMatch(shard -> shard.path("caught_up").size() == 3));
            cluster.nodes().kill(2);
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.customer("missed", "USD", 700)).join().orThrow();
            Instant opened = ledger.snapshot().asOf();
            cluster.awaitStatus(status -> Instant
                    .parse(status.at("/archive/restorable_until").stringValue(Instant.EPOCH.toString()))
                    .isAfter(opened));
            cluster.nodes().kill(0);
            cluster.nodes().kill(1);
            cluster.restartUntilItListens(2);
            String archive = "--archive=" + dir.resolve("archive");

            assertRefused(force(cluster, "0", "1"), "`--archive LOCATION`", dir.resolve("archive").toString());
            assertRefused(force(cluster, archive, "--prefer=archive", "0", "1"), "--prefer takes one shard");

            TestCluster.Run first = force(cluster, archive, "--prefer=archive", "1");
            assertThat(first.status()).as("%s", first).isZero();
            TestCluster.Run second = force(cluster, archive, "0");
            assertThat(second.status()).as("%s", second).isZero();
            cluster.turnRootOn(TestCluster.keyIn(second.out()));
            assertThat(cluster.client().build().account("missed")).isPresent();
        }
    }

    private static void assertRefused(TestCluster.Run run, String... words) {
        assertThat(run.status()).as("%s", run).isEqualTo(2);
        assertThat(run.err()).contains(words);
    }

    private static TestCluster.Run force(TestCluster cluster, String... more) {
        return TestCluster.command(Stream.concat(Stream.of("cluster", "force-quorum", "--accept-data-loss", "--dir",
                cluster.nodes().directory(2).root().toString()), Stream.of(more)).toArray(String[]::new));
    }
}
