package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;
import org.payledger.storage.files.Disk;

/** Real processes with no archive force a node that has missed a transfer. */
@Timeout(300)
@Isolated
class OverruledTransactionsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturningNodeListsWhatOnlyItsSideAcknowledged(boolean isReplaced, @TempDir Path dir) throws Exception {
        try (var cluster = TestCluster.start(dir, 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().timeout(Duration.ofMinutes(2)).build();
            cluster.run("cluster", "archive", "none");
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            payOut(ledger, "kept");
            cluster.run("verify");
            nodes.kill(2);
            String lost = payOut(ledger, "lost");
            nodes.kill(0);
            nodes.kill(1);
            cluster.restartUntilItListens(2);
            TestCluster.Run forceRequest = TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(2).root().toString(),
                    "--accept-data-loss", "--archive=none", "0");
            assertThat(forceRequest.status()).isZero();
            if (isReplaced) {
                cluster.turnRootOn(TestCluster.keyIn(forceRequest.out()));
                for (int node = 0; node < 2; node++) {
                    cluster.run("cluster", "replace", "" + node, "127.0.0.1:" + LocalCluster.freePorts(2));
                    nodes.start(3 + node);
                }
                cluster.run("cluster", "wait");
            }

            nodes.start(0);

            Path list = nodes.directory(0).consensus().resolve("set-aside/group-0-lost-1/transactions.jsonl");
            assertThat(linesOf(list)).singleElement().asString().contains(lost, "\"ann\"");
        }
    }

    @Test
    void aClusterThatWasTakenOverListsWhatItsArchiveLacked(@TempDir Path dir) throws Exception {
        Path archive = dir.resolve("archive");
        Path away = dir.resolve("away");
        try (var cluster = startAlone(dir, archive)) {
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            payOut(ledger, "kept");
            awaitArchive(cluster, ledger);
            Files.move(archive, away);
            String lost = payOut(ledger, "lost");
            cluster.nodes().kill(0);
            Disk.deleteTree(archive);
            Files.move(away, archive);
            assertThat(takeOver(dir, archive).status()).isZero();

            cluster.nodes().start(0);

            Path list = cluster.nodes().directory(0).data().resolve("taken-over/shard-0.jsonl");
            assertThat(linesOf(list)).singleElement().asString().contains(lost);

            // The operator gives the new cluster up, and later has another take over, which lacks nothing.
            Disk.deleteTree(dir.resolve("new"));
            for (Path file : Disk.filesUnder(archive)) {
                if (file.getFileName().toString().startsWith("taken-over-by-")) Files.delete(file);
            }
            payOut(ledger, "later");
            Instant later = ledger.snapshot().asOf();
            cluster.awaitStatus(status -> Instant
                    .parse(status.at("/archive/restorable_until").stringValue(Instant.EPOCH.toString()))
                    .isAfter(later));
            cluster.nodes().stop(0);
            assertThat(TestCluster.command("restore", "--take-over", "--accept-loss-after=1970-01-01", "--from",
                    archive.toString(), "--dir",
                    dir.resolve("newer").toString(), "127.0.0.1:" + LocalCluster.freePorts(2)).status()).isZero();
            cluster.nodes().start(0);
            for (int left = 300; left > 0 && Files.exists(list); left--)
                Thread.sleep(100);
            assertThat(list).as("the list of the first takeover").doesNotExist();
        }
    }

    @Test
    void aListThatCannotBeWrittenIsReportedAndHoldsNoOtherUp(@TempDir Path dir) throws Exception {
        Path archive = dir.resolve("archive");
        TestCluster.command("init", "--dir", dir.resolve("old").toString(), "--shards", "2", "--archive",
                archive.toString(), "127.0.0.1:" + LocalCluster.freePorts(2));
        try (var cluster = TestCluster.start(dir.resolve("old"))) {
            LedgerClient ledger = cluster.client().build();
            awaitArchive(cluster, ledger);
            Instant asOf = ledger.snapshot().asOf();
            for (int i = 0; i < 20; i++)
                ledger.createAccount(NewAccount.customer("ann-" + i, "USD", 700)).join().orThrow();
            awaitArchive(cluster, ledger);
            cluster.nodes().kill(0);
            assertThat(takeOver(dir, archive, "--as-of", asOf.toString()).status()).isZero();
            Path lists = cluster.nodes().directory(0).data().resolve("taken-over");
            Files.createDirectories(lists.resolve("shard-0.jsonl/in-the-way"));

            cluster.nodes().start(0);

            assertThat(linesOf(lists.resolve("shard-1.jsonl"))).isNotEmpty();
            Path log = cluster.nodes().log(0);
            String report = "Could not list the transactions of shard 0";
            for (int left = 300; left > 0 && !Files.readString(log).contains(report); left--)
                Thread.sleep(100);
            assertThat(Files.readString(log)).contains(report);
        }
    }

    @Test
    void itAlsoListsWhatLiesBehindAHoleInTheArchivedLog(@TempDir Path dir) throws Exception {
        Path archive = dir.resolve("archive");
        try (var cluster = startAlone(dir, archive)) {
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            payOut(ledger, "kept");
            awaitArchive(cluster, ledger);
            int whole = chunksIn(archive).size();
            awaitArchive(cluster, ledger);
            String lost = payOut(ledger, "lost");
            while (chunksIn(archive).size() < whole + 2)
                awaitArchive(cluster, ledger);
            awaitArchive(cluster, ledger);
            cluster.nodes().kill(0);
            Path hole = chunksIn(archive).get(whole);
            Files.delete(hole);
            Files.delete(Path.of(hole.toString().replace("/shard-", "/spare-")));
            String offered = takeOver(dir, archive).err().replaceFirst("(?s).*(20\\d\\d-\\S+Z).*", "$1");
            assertThat(takeOver(dir, archive, "--as-of", offered).status()).isZero();

            cluster.nodes().start(0);

            Path list = cluster.nodes().directory(0).data().resolve("taken-over/shard-0.jsonl");
            assertThat(linesOf(list)).singleElement().asString().contains(lost);
        }
    }

    /** The last answer usually comes before any disk records its commit. */
    @Test
    void threeNodesThatDiedAsTheyAnsweredListThatAnswer(@TempDir Path dir) throws Exception {
        Path archive = dir.resolve("archive");
        Path away = dir.resolve("away");
        int port = LocalCluster.freePorts(6);
        TestCluster.command("init", "--dir", dir.resolve("old").toString(), "--shards", "1", "--archive",
                archive.toString(), "127.0.0.1:" + port, "127.0.0.1:" + (port + 2), "127.0.0.1:" + (port + 4));
        try (var cluster = TestCluster.start(dir.resolve("old"))) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 70_000)).join().orThrow();
            for (int kept = 0; kept < 100; kept++)
                payOut(ledger, "kept-" + kept);
            awaitArchive(cluster, ledger);
            Files.move(archive, away);
            String lost = payOut(ledger, "lost");
            nodes.nodes().forEach(node -> nodes.process(node).destroyForcibly());
            nodes.nodes().forEach(nodes::kill);
            Disk.deleteTree(archive);
            Files.move(away, archive);
            assertThat(takeOver(dir, archive).status()).isZero();

            List<Path> lists = new ArrayList<>();
            for (int node : nodes.nodes()) {
                nodes.start(node);
                for (String name : List.of("shard-0.jsonl", "uncommitted-0.jsonl"))
                    lists.add(nodes.directory(node).data().resolve("taken-over").resolve(name));
            }

            for (int left = 600; left > 0 && lists.stream().noneMatch(Files::exists); left--)
                Thread.sleep(100);
            Path list = lists.stream().filter(Files::exists).findFirst().orElseThrow();
            assertThat(Files.readAllLines(list)).singleElement().asString().contains(lost);
        }
    }

    private static TestCluster startAlone(Path dir, Path archive) throws Exception {
        TestCluster.command("init", "--dir", dir.resolve("old").toString(), "--shards", "1", "--archive",
                archive.toString(), "127.0.0.1:" + LocalCluster.freePorts(2));
        return TestCluster.start(dir.resolve("old"));
    }

    private static void awaitArchive(TestCluster cluster, LedgerClient ledger) throws InterruptedException {
        Instant now = ledger.snapshot().asOf();
        cluster.awaitStatus(status -> Instant
                .parse(status.at("/archive/restorable_until").stringValue(Instant.EPOCH.toString())).isAfter(now));
    }

    /** It reads only names, since drafts come and go meanwhile. */
    private static List<Path> chunksIn(Path archive) throws IOException {
        Path stretch = Disk.list(Disk.list(archive).getFirst().resolve("shard-0")).getFirst();
        return Disk.list(stretch.resolve("log")).stream().filter(file -> !file.toString().endsWith(".draft")).toList();
    }

    private static TestCluster.Run takeOver(Path dir, Path archive, String... options) throws IOException {
        return TestCluster.command(Stream.concat(
                Stream.of("restore", "--take-over", "--accept-loss-after=1970-01-01", "--from", archive.toString(),
                        "--dir", dir.resolve("new").toString(), "127.0.0.1:" + LocalCluster.freePorts(2)),
                Stream.of(options))
                .toArray(String[]::new));
    }

    private static List<String> linesOf(Path list) throws Exception {
        for (int left = 600; left > 0 && Files.notExists(list); left--)
            Thread.sleep(100);
        return Files.readAllLines(list);
    }

    private static String payOut(LedgerClient ledger, String key) {
        return ledger.transfer(key, new NewTransfer("ann", "funding:USD", 100, "USD")).join().orThrow().id();
    }
}
