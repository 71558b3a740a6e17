package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.AdminLogEntry;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

/** Real nodes and commands, with keys that last for seconds, so that history leaves by the usual rules. */
@Timeout(600)
@Isolated
class EvictedHistoryTest {
    private static final int PAYMENTS = 100;

    @TempDir
    Path root;

    private final List<Payment> paid = new ArrayList<>();
    private int refunded;

    @Test
    void historyThatHasLeftIsRefundedVerifiedBackedUpMovedAndRestored() throws Exception {
        Path backups = root.resolve("backups");
        Path moved = root.resolve("moved");
        try (TestCluster cluster = startWithShortKeys(root.resolve("old"))) {
            LedgerClient ledger = cluster.client().build();
            ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            ledger.createAccount(NewAccount.customer("ann", "USD", 1_000_000)).join().orThrow();
            ledger.createApiKey("auditor", "read-only");
            while (ledger.heads().isEmpty())
                Thread.sleep(100);
            Path heads = Files.writeString(root.resolve("heads.json"), cluster.run("heads"));
            while (paid.size() < PAYMENTS)
                paid.add(ledger.pay("key-" + paid.size(), new NewPayment("ann", "shop", 100, 0, "USD")).join()
                        .orThrow());
            assertThat(ledger.get("/v1/status").at("/archive/hot_days").isNull())
                    .as("a directory keeps history on the nodes").isTrue();

            cluster.run("cluster", "archive", "--hot-days", "0");
            SmallLedgers.await(cluster, "evicted_until", paid.getLast().created());
            assertThat(command(cluster, "verify", "--against", heads.toString()).status()).isEqualTo(3);
            cluster.run("verify", "--history", "--against", heads.toString());
            assertThat(ledger.adminLog(null)).map(AdminLogEntry::action).containsExactly("api_key.create",
                    "archive.set");
            assertServesHistory(cluster);
            assertThat(recordsVerified(cluster, "--history")).isGreaterThanOrEqualTo(PAYMENTS);
            assertThat(recordsVerified(cluster)).isLessThan(PAYMENTS);
            assertThat(command(cluster, "cluster", "archive", "none").err()).contains("moved but not turned off");
            cluster.run("backup", "--to", backups.toString(), "--verify");

            cluster.run("cluster", "archive", moved.toString());
            Disk.deleteTree(cluster.nodes().root().resolve("archive"));
            assertDamageIsNamedAndStopsNothing(cluster, moved);
            assertMissingVolumesAreNoticed(cluster, moved);
        }

        // Only what the manual says to copy is left.
        for (Path entry : Disk.list(backups)) {
            if (!entry.getFileName().toString().matches("payledger-files|ledger-.*|.*\\.backup"))
                Disk.deleteTree(entry);
        }
        TestCluster.Run refused = restore("refused", "--from", backups.toString());
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains("give --archive");
        int refundedThen = refunded;
        for (Path source : List.of(moved, backups)) {
            String name = "from-" + source.getFileName();
            assertThat(
                    restore(name, "--from", source.toString(), "--archive", root.resolve(name + "-archive").toString())
                            .status())
                    .isZero();
            Disk.deleteTree(source);
            try (TestCluster restored = TestCluster.start(root.resolve(name))) {
                refunded = refundedThen;
                assertServesHistory(restored);
                restored.run("verify", "--history");
            }
        }
    }

    private void assertServesHistory(TestCluster cluster) {
        LedgerClient ledger = cluster.client().build();
        assertThat(ledger.payment(paid.getLast().id())).contains(paid.getLast());
        cluster.run("refund", paid.get(refunded).id(), "100", "--key", "refund-" + refunded);
        refunded++;
        assertThat(ledger.account("shop").orElseThrow().balance()).isEqualTo(100 * (PAYMENTS - refunded));
        assertThat(ledger.get("/v1/payments?merchant=shop&limit=1000").get("data")).hasSize(PAYMENTS);
    }

    private void assertDamageIsNamedAndStopsNothing(TestCluster cluster, Path archive) throws Exception {
        Path piece;
        try (Stream<Path> files = Files.walk(Disk.list(archive).getLast().resolve("shard-0"))) {
            piece = files.filter(file -> file.toString().endsWith(".piece"))
                    .max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
        }
        byte[] sound = Files.readAllBytes(piece);
        byte[] damaged = sound.clone();
        damaged[damaged.length - 1] ^= 1;
        Files.write(SmallLedgers.withoutSpare(piece), damaged);

        TestCluster.Run verified = command(cluster, "verify", "--history");
        assertThat(verified.status()).isOne();
        assertThat(verified.out()).contains(piece + " is damaged");
        assertEveryBadPieceIsNamed(cluster, Disk.list(archive).getLast().resolve("shard-0"));
        assertThat(command(cluster, "backup", "--to", root.resolve("other").toString()).err())
                .contains(piece.getFileName().toString(), "damaged");
        assertThat(
                restore("harmed", "--from", archive.toString(), "--archive", root.resolve("harmed-archive").toString())
                        .err().lines().toList().getLast())
                .contains("old history is incomplete");
        cluster.run("verify");
        Files.write(piece, sound);
        cluster.run("verify", "--history");
    }

    private void assertEveryBadPieceIsNamed(TestCluster cluster, Path folder) throws Exception {
        // The refund leaves in a later volume than the payments.
        Instant refund = cluster.client().build().timeline(paid.getFirst().id()).getLast().time();
        SmallLedgers.await(cluster, "evicted_until", refund);
        List<Path> pieces = Disk.list(folder).stream().filter(file -> file.toString().endsWith(".piece")).toList();
        assertThat(pieces).hasSizeGreaterThan(1);
        for (Path piece : pieces)
            Files.move(SmallLedgers.withoutSpare(piece), root.resolve(piece.getFileName()));
        assertThat(command(cluster, "verify", "--history").out())
                .contains(pieces.stream().map(Path::toString).toList());
        for (Path piece : pieces)
            Files.move(root.resolve(piece.getFileName()), piece);
    }

    private void assertMissingVolumesAreNoticed(TestCluster cluster, Path archive) throws IOException {
        cluster.run("backup", "--to", archive.toString(), "--verify");
        Path history = Disk.list(archive).stream().filter(each -> each.getFileName().toString().startsWith("ledger-"))
                .findAny().orElseThrow();
        Path oldest = Disk.list(history.resolve("shard-0")).stream()
                .filter(file -> file.toString().endsWith(".volume")).findFirst().orElseThrow();
        for (Path lost : List.of(SmallLedgers.withoutSpare(oldest), history)) {
            Path aside = Files.move(lost, root.resolve("aside"));
            TestCluster.Run verified = command(cluster, "backup", "--to", archive.toString(), "--verify");
            assertThat(verified.status()).as("without %s", lost).isOne();
            assertThat(verified.err()).contains("cannot be restored", "lacks the volume with record 1");
            assertThat(restore("without-" + lost.getFileName(), "--from", archive.toString(), "--archive",
                    archive.toString(), "--fetch-on-nodes").err()).contains("lacks the volume with record 1");
            if (lost.equals(history)) moveBack(aside, history);
            else
                Files.move(aside, lost);
        }
    }

    /** The folder may have been made again, for the volume that has a backup's entry in the administrative log. */
    private static void moveBack(Path aside, Path folder) throws IOException {
        for (Path file : Disk.filesUnder(aside)) {
            Path place = folder.resolve(aside.relativize(file));
            Files.createDirectories(place.getParent());
            Files.move(file, place);
        }
    }

    static TestCluster startWithShortKeys(Path dir) throws IOException, InterruptedException {
        try (LocalCluster made = LocalCluster.create(dir, 3, 1, 0)) {
            shortenKeys(made);
        }
        return TestCluster.start(dir);
    }

    /** For a cluster that has never started. */
    static void shortenKeys(LocalCluster made) throws IOException {
        for (int node : made.nodes()) {
            Path file = made.directory(node).firstMap();
            JsonNode map = Json.MAPPER.readTree(file);
            map.withObjectProperty("rules").put("window_micros", 5_000_000).put("retention_micros", 1_000_000)
                    .put("pending_micros", 1_000_000);
            Json.MAPPER.writeValue(file, map);
        }
    }

    private static long recordsVerified(TestCluster cluster, String... options) {
        return Json.MAPPER.readTree(cluster.run(join(options, "verify", "--json"))).get("records").asLong();
    }

    private TestCluster.Run restore(String name, String... options) throws IOException {
        return TestCluster.command(join(options, "restore", "--dir", root.resolve(name).toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2)));
    }

    private static TestCluster.Run command(TestCluster cluster, String... arguments) {
        return TestCluster.command(join(new String[]{"--dir", cluster.nodes().root().toString()}, arguments));
    }

    private static String[] join(String[] last, String... first) {
        return Stream.concat(Stream.of(first), Stream.of(last)).toArray(String[]::new);
    }
}
