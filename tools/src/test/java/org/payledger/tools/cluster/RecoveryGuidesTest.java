package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.storage.files.Disk;
import tools.jackson.databind.JsonNode;

/**
 * Runs the transcript of each recovery in docs/operating on real nodes, and then checks every acknowledged payment. The test
 * itself does what the pages leave to the machines: it kills and starts nodes, and takes their disks away.
 */
@Timeout(600)
@Isolated
class RecoveryGuidesTest {
    private static final String ARCHIVE = "s3://ledger-archive/prod";

    private final Map<String, String> examples = new HashMap<>();

    @TempDir
    private Path dir;
    private Path prod;
    private Path archive;
    private int port;

    @BeforeEach
    void chooseWhatStandsForThePagesExamples() throws IOException {
        port = LocalCluster.freePorts(12);
        prod = dir.resolve("prod");
        archive = Files.createDirectory(dir.resolve("archive"));
        examples.put(ARCHIVE, archive.toString());
        examples.put("/mnt/backups/ledger", dir.resolve("backups").toString());
        for (String name : List.of("prod", "prod2", "token.json"))
            examples.put(name, dir.resolve(name).toString());
        for (int machine = 0; machine < 6; machine++) {
            String host = "ledger" + (machine + 1) + ".example.com";
            examples.put(host, address(machine));
            examples.put(host + ":7400", address(machine));
        }
        examples.put("--host ledger4.example.com", "--host 127.0.0.1");
    }

    @Test
    void aZoneRestartsThenANodeGetsANewDiskAndThenADeadMachineIsReplaced() throws Exception {
        try (var cluster = start(List.of("a", "b", "c"), "--tls", "--shards", "2", "--archive", archive.toString())) {
            var shoppers = new Shoppers(cluster.client().build());
            shoppers.awaitProgress();

            new Transcript("runbook.md", "Restarting and upgrading", examples).runTheRest();
            cluster.nodes().stop(0);
            cluster.nodes().start(0);
            cluster.nodes().awaitReady();
            cluster.run("cluster", "can-stop", "2", "--wait");

            var lostDisk = new Transcript("runbook.md", "Lost disk", examples);
            lose(cluster, 2);
            lostDisk.runThrough("status");
            cluster.nodes().start(2);
            lostDisk.runTheRest();
            shoppers.awaitProgress();

            var deadMachine = new Transcript("runbook.md", "A dead machine", examples);
            examples.put("/var/lib/payledger", prod.resolve("node-3").toString());
            lose(cluster, 2);
            deadMachine.runThrough("node");
            cluster.nodes().start(3);
            deadMachine.runTheRest();

            // The shards now serve only if the new node counts.
            lose(cluster, 0);
            shoppers.awaitProgress();
            shoppers.stop();
            shoppers.verify(cluster.client().build());
        }
    }

    @Test
    void aQuorumIsForcedOnTheLastOfThreeNodes() throws Exception {
        try (var cluster = start(List.of("a", "b", "c"), "--shards", "1", "--archive", archive.toString())) {
            Shoppers shoppers = shop(cluster);
            awaitArchived(cluster);
            lose(cluster, 0);
            lose(cluster, 1);

            var steps = new Transcript("forced-quorum.md", "The steps", examples);
            examples.put("/var/lib/payledger", prod.resolve("node-2").toString());
            examples.put("/tmp/cluster-map.json", prod.resolve(OperatorsMap.FILE_NAME).toString());
            examples.put("key_3f9a1c0d5e7b2a46", idOf(cluster.nodes().apiKey()));
            examples.put("$RESCUE_KEY", TestCluster.keyIn(steps.runThrough("cluster force-quorum")));
            steps.runThrough("keys enable");
            cluster.nodes().start(0);
            cluster.nodes().start(1);
            steps.runTheRest();
            shoppers.verify(cluster.client().build());
        }
    }

    @Test
    void aLostClusterIsRestoredFromItsArchive() throws Exception {
        Shoppers shoppers;
        String checkout;
        try (var cluster = start(List.of("a", "b", "c"), "--shards", "2", "--archive", archive.toString())) {
            checkout = TestCluster.keyIn(cluster.run("keys", "create", "checkout", "--role", "payments"));
            shoppers = shop(cluster);
            examples.put("2027-01-31T09:30:00Z", awaitArchived(cluster).toString());
        }
        examples.put("key_3f9a1c0d5e7b2a46", idOf(checkout));
        var steps = new Transcript("backup.md", "Restoring", examples);
        steps.runThrough("restore");
        try (var restored = TestCluster.start(dir.resolve("prod2"))) {
            steps.runTheRest();
            shoppers.verify(
                    LedgerClient.builder(restored.nodes().urls(), checkout).timeout(Duration.ofMinutes(1)).build());
        }
    }

    @Test
    void aLostClusterWithNoArchiveIsRestoredFromABackup() throws Exception {
        var late = new NewPayment("ann", "bakery", 700, 0, "USD");
        Shoppers shoppers;
        try (var cluster = start(List.of("a", "b", "c"), "--shards", "2", "--archive", "none")) {
            LedgerClient ledger = cluster.client().build();
            examples.put("2027-01-31T09:00:00Z", ledger.snapshot().asOf().toString());
            shoppers = shop(cluster);
            ledger.createAccount(NewAccount.customer("ann", "USD", 2000)).join().orThrow();
            ledger.createAccount(NewAccount.merchant("bakery", "USD")).join().orThrow();
            new Transcript("backup.md", "Backing up", examples).runTheRest();
            ledger.pay("after-the-backup", late).join().orThrow();
        }
        var steps = new Transcript("backup.md", "Restoring a backup", examples);
        steps.runThrough("restore");
        try (var restored = TestCluster.start(dir.resolve("prod2"))) {
            steps.runThrough("cluster advance-time");
            LedgerClient ledger = restored.client().build();
            assertThat(ledger.account("bakery").orElseThrow().balance()).isZero();
            ledger.pay("after-the-backup", late).join().orThrow();
            steps.runTheRest();
            assertThat(ledger.account("bakery").orElseThrow().balance()).isEqualTo(700);
            shoppers.verify(ledger);
        }
    }

    @Test
    void aLostRegionIsReplaced() throws Exception {
        try (var cluster = start(List.of("east", "central", "west"), "--tls", "--shards", "2", "--regions",
                "east,central,west", "--archive", archive.toString())) {
            var shoppers = new Shoppers(cluster.client().build());
            shoppers.awaitProgress();
            // Two regions survive the loss of the third only once they have caught up.
            cluster.awaitStatus(status -> status.at("/regions/0/if_lost").asString("").equals("serves"));

            var steps = new Transcript("regions.md", "Replacing a lost region", examples);
            examples.put("/var/lib/payledger", prod.resolve("node-3").toString());
            lose(cluster, 0);
            shoppers.awaitProgress();
            steps.runThrough("node");
            cluster.nodes().start(3);
            steps.runTheRest();

            shoppers.awaitProgress();
            shoppers.stop();
            shoppers.verify(cluster.client().build());
        }
    }

    /** Returns once the cluster has no problem, so that it can spare any one node. */
    private TestCluster start(List<String> zones, String... options) throws IOException, InterruptedException {
        Stream<String> sites = IntStream.range(0, zones.size()).mapToObj(node -> address(node) + "@" + zones.get(node));
        TestCluster.Run init = TestCluster.command(Stream
                .concat(Stream.concat(Stream.of("init", "--dir", prod.toString()), Stream.of(options)), sites)
                .toArray(String[]::new));
        assertThat(init.status()).as(init.err()).isZero();
        TestCluster cluster = TestCluster.start(prod);
        cluster.run("cluster", "wait");
        return cluster;
    }

    private String address(int machine) {
        return "127.0.0.1:" + (port + 2 * machine);
    }

    private static Shoppers shop(TestCluster cluster) throws InterruptedException {
        var shoppers = new Shoppers(cluster.client().build());
        shoppers.awaitProgress();
        shoppers.stop();
        return shoppers;
    }

    /** Waits until the archive has every payment so far, and returns a time that it reaches. */
    private static Instant awaitArchived(TestCluster cluster) throws InterruptedException {
        Instant now = cluster.client().build().snapshot().asOf();
        cluster.awaitStatus(status -> {
            JsonNode until = status.at("/archive/restorable_until");
            return until.isString() && Instant.parse(until.asString()).isAfter(now);
        });
        return now;
    }

    private static void lose(TestCluster cluster, int node) throws IOException {
        cluster.nodes().kill(node);
        Disk.deleteTree(cluster.nodes().directory(node).data());
    }

    private static String idOf(String apiKey) {
        return ApiKey.idOf(Secrets.hash(apiKey));
    }
}
