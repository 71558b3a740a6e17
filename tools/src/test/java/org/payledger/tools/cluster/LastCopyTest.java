package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.consensus.ForceRequest;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.MapAnswers;

/** Real processes force a quorum on a node that was replaced while it was down. */
@Timeout(300)
@Isolated
class LastCopyTest {
    @TempDir
    private Path dir;

    @Test
    void theLastCopyNeedsTheOperatorsMapAndThenServes() throws Exception {
        int port = LocalCluster.freePorts(8);
        try (var cluster = startThreeNodes(port)) {
            LocalCluster nodes = cluster.nodes();
            Path root = nodes.root();
            var shoppers = new Shoppers(cluster.client().build());
            shoppers.awaitProgress();
            shoppers.stop();
            replaceNodeTwoWhileItIsDown(cluster, port);
            LedgerClient survivor = LedgerClient
                    .builder(List.of(URI.create("http://127.0.0.1:" + (port + 4))), nodes.apiKey())
                    .timeout(Duration.ofMinutes(1)).build();
            for (int lost : List.of(0, 1, 3)) {
                nodes.kill(lost);
                Disk.deleteTree(nodes.directory(lost).root());
            }
            cluster.restartUntilItListens(2);

            // The node's directory is now as it is on a machine of its own.
            Path map = Files.move(root.resolve(OperatorsMap.FILE_NAME), dir.resolve("copy.json"));
            Files.move(root.resolve("cluster.json"), dir.resolve("cluster.json"));
            assertThat(Maps.read(map).member(2).state()).isEqualTo(Member.State.REMOVED);
            assertThat(force(nodes, "--archive=none").err()).contains("name it with --map");

            Files.move(dir.resolve("cluster.json"), root.resolve("cluster.json"));
            assertThat(force(nodes, "--map", map.toString()).err()).contains("`--archive LOCATION`");
            assertThat(force(nodes, "--map", map.toString(), "--archive", dir.toString()).err())
                    .contains("no force request has been given", "has no log of the shard");
            TestCluster.Run forced = force(nodes, "--map", map.toString(), "--archive",
                    "none");
            assertThat(forced.status()).as(forced.err()).isZero();
            cluster.turnRootOn(TestCluster.keyIn(forced.out()));
            assertThat(cluster.run("keys", "list", "--timeout", "120")).contains("root");
            shoppers.verify(survivor);
            while (!MapAnswers.parse(survivor.get("/v1/cluster")).holdersOf(0).contains(2))
                Thread.sleep(100);
            assertThat(MapAnswers.parse(survivor.get("/v1/cluster")).present()).map(Member::id).containsExactly(0, 1, 2,
                    3);
        }
    }

    @Test
    void theLastCopyServesThoughItsAddressWasGivenToAnotherLostNode() throws Exception {
        int port = LocalCluster.freePorts(8);
        try (var cluster = startThreeNodes(port)) {
            LocalCluster nodes = cluster.nodes();
            replaceNodeTwoWhileItIsDown(cluster, port);
            cluster.run("cluster", "add", "127.0.0.1:" + (port + 4));
            List.of(0, 1, 3).forEach(nodes::kill);
            cluster.restartUntilItListens(2);

            TestCluster.Run forced = force(nodes, "--archive=none");
            assertThat(forced.status()).as(forced.err()).isZero();
            cluster.turnRootOn(TestCluster.keyIn(forced.out()));
            cluster.awaitStatus(status -> status.path("shards").path(0).path("leader").asInt(-1) == 2);
        }
    }

    @Test
    void aCopyThatMissedAGrowthIsDeclinedAndNoPaymentIsLost() throws Exception {
        int port = LocalCluster.freePorts(14);
        try (var cluster = startThreeNodes(port)) {
            LocalCluster nodes = cluster.nodes();
            var shoppers = new Shoppers(cluster.client().build());
            shoppers.awaitProgress();
            replaceNodeTwoWhileItIsDown(cluster, port);
            cluster.run("cluster", "add", "127.0.0.1:" + (port + 8), "127.0.0.1:" + (port + 10),
                    "127.0.0.1:" + (port + 12));
            start(cluster, List.of(4, 5, 6));
            cluster.run("cluster", "wait");
            cluster.run("cluster", "shards", "2");
            cluster.run("cluster", "wait");
            shoppers.awaitProgress();
            shoppers.stop();
            ClusterMap grown = Maps.read(nodes.root().resolve(OperatorsMap.FILE_NAME));
            List.of(0, 1, 3, 4, 5, 6).forEach(nodes::kill);
            cluster.restartUntilItListens(2);

            assertDeclined(force(nodes, "--archive=none"), "no replica of shard 1 does");
            for (int node : grown.holdersOf(1))
                cluster.restartUntilItListens(node);
            assertDeclined(forceUntilDecided(nodes), "lacks the handover of slots");

            start(cluster, grown.holdersOf(0));
            shoppers.verify(cluster.client().build());
        }
    }

    private static void start(TestCluster cluster, List<Integer> nodes) throws IOException, InterruptedException {
        for (int node : nodes)
            cluster.nodes().start(node);
    }

    private static void assertDeclined(TestCluster.Run forceRequest, String why) {
        assertThat(forceRequest.status()).as(forceRequest.out()).isNotZero();
        assertThat(forceRequest.err()).contains(why, "restore a backup");
    }

    /** The other shard may still be electing when the command returns. */
    private static TestCluster.Run forceUntilDecided(LocalCluster nodes) {
        TestCluster.Run forceRequest = force(nodes, "--archive=none");
        return forceRequest.out().contains(ForceRequest.WAITS) ? forceUntilDecided(nodes) : forceRequest;
    }

    private TestCluster startThreeNodes(int port) throws IOException, InterruptedException {
        Path root = dir.resolve("cluster");
        assertThat(TestCluster.command("init", "--dir", root.toString(), "127.0.0.1:" + port, "127.0.0.1:" + (port + 2),
                "127.0.0.1:" + (port + 4)).status()).isZero();
        return TestCluster.start(root);
    }

    private static void replaceNodeTwoWhileItIsDown(TestCluster cluster, int port) throws Exception {
        // This reads every replica, so node 2 has every payment.
        cluster.run("verify");
        cluster.nodes().kill(2);
        cluster.run("cluster", "replace", "2", "127.0.0.1:" + (port + 6));
        cluster.nodes().start(3);
        cluster.run("cluster", "wait");
    }

    private static TestCluster.Run force(LocalCluster nodes, String... more) {
        return TestCluster.command(Stream.concat(Stream.of("cluster", "force-quorum", "--dir",
                nodes.directory(2).root().toString(), "--accept-data-loss", "0"), Stream.of(more))
                .toArray(String[]::new));
    }
}
