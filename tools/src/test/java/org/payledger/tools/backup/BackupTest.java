package org.payledger.tools.backup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.Balance;
import org.payledger.client.model.Capture;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Payment;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Placement;
import org.payledger.server.process.TimeDaemon;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.MapAnswers;
import org.payledger.tools.cluster.ClusterDirectory;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.Site;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.JsonNode;

@Timeout(240)
@Isolated
class BackupTest {
    private static final int CUSTOMERS = 40;
    private static final boolean HAS_TIME_DAEMON = TimeDaemon.read().isPresent();
    private static final int ROUND = 20;

    @TempDir
    Path root;

    private final Map<Integer, Payment> paid = new ConcurrentHashMap<>();

    private static NewPayment payment(int number) {
        return new NewPayment("customer-" + number % CUSTOMERS, "shop", 100, 3, "USD");
    }

    /** Pays on every shard, and pays the merchant out, which moves spending rights between them. */
    private void round(LedgerClient ledger, int round) {
        IntStream.range(round * ROUND, (round + 1) * ROUND)
                .mapToObj(i -> ledger.pay("key-" + i, payment(i)).thenAccept(done -> paid.put(i, done.orThrow())))
                .toList().forEach(CompletableFuture::join);
        ledger.transfer("payout-" + round, new NewTransfer("shop", "bank", 90 * ROUND, "USD")).join().orThrow();
    }

    private static void aCaptureWaitsForACheckOfTheClocks(TestCluster restored, LedgerClient ledger, String hold) {
        if (!HAS_TIME_DAEMON) onlyARightClockPassesTheCheck(ledger);
        restored.run("cluster", "advance-time");
        ledger.captureHold("capture", hold, new Capture(1, 0)).join().orThrow();
    }

    private static void onlyARightClockPassesTheCheck(LedgerClient ledger) {
        // A time alone proves nothing, since it may have been on its way for as long as the clocks are behind.
        String clock = ledger.post("/v1/cluster/time", Map.of("to", Instant.now().toString()), "time").path("clock")
                .asString("");
        assertThat(ledger.get("/v1/status", "to_do").path("to_do").toString()).contains("cluster advance-time");
        var slow = Map.of("to", clock, "clock", Instant.parse(clock).minusSeconds(15).toString());
        assertThatThrownBy(() -> ledger.post("/v1/cluster/time", slow, "time"))
                .hasMessageContaining("correct whichever is wrong");
        assertThat(ledger.get("/v1/status", "to_do").path("to_do").toString()).contains("cluster advance-time");
    }

    private static Map<String, BigInteger> balances(LedgerClient ledger, Instant asOf) {
        return ledger.balances(asOf).stream().collect(toMap(Balance::id, Balance::balance));
    }

    private JsonNode backUp(TestCluster cluster, String... options) {
        String[] command = {"backup", "--json", "--to", vault().root.toString()};
        return Json.MAPPER.readTree(cluster.run(
                Stream.of(command, options).flatMap(Arrays::stream).toArray(String[]::new)));
    }

    private DirectoryVault vault() {
        return new DirectoryVault(root.resolve("vault"));
    }

    private List<Path> backups() throws IOException {
        return vault().backups().stream().map(vault().root::resolve).toList();
    }

    private TestCluster.Run restore(Path from) throws IOException {
        int port = LocalCluster.freePorts(6);
        return TestCluster.command("restore", "--from", from.toString(), "--dir", root.resolve("new").toString(),
                "127.0.0.1:" + port, "127.0.0.1:" + (port + 2), "127.0.0.1:" + (port + 4));
    }

    @Test
    void aBackupTakenUnderLoadRestoresTheLedgerAsOfItsTime() throws Exception {
        Instant asOf;
        Map<String, BigInteger> expected;
        int rounds;
        String hold;
        try (TestCluster old = TestCluster.start(root.resolve("old"), 3, 3)) {
            LedgerClient ledger = old.client().build();
            IntStream.range(0, CUSTOMERS).mapToObj(i -> NewAccount.customer("customer-" + i, "USD", 1_000_000_000))
                    .map(ledger::createAccount).toList().forEach(created -> created.join().orThrow());
            ledger.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            ledger.createAccount(NewAccount.merchant("bank", "USD")).join().orThrow();
            hold = ledger.placeHold("hold", new NewHold("customer-0", "bank", 1, "USD")).join().orThrow().id();
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Integer> load = CompletableFuture.supplyAsync(() -> {
                int round = 0;
                while (!stop.get())
                    round(ledger, round++);
                round(ledger, round);
                return round + 1;
            }, Thread::startVirtualThread);

            JsonNode first = backUp(old);
            assertThat(first.get("copied_bytes").asLong()).isGreaterThanOrEqualTo(first.get("bytes").asLong());
            damageIsRefusedByRestoreAndRepairedByTheNextBackup(old);
            old.nodes().kill(1);
            asOf = Instant.parse(backUp(old, "--keep", "1").get("as_of").asString());
            stop.set(true);
            rounds = load.join();
            expected = balances(ledger, asOf);
        }
        assertThat(backups()).hasSize(1);

        assertThat(restore(vault().root).out()).contains("Restored the ledger as of");
        try (TestCluster restored = TestCluster.start(root.resolve("new"))) {
            LedgerClient ledger = restored.client().build();
            assertThat(balances(ledger, ledger.snapshot().asOf())).isEqualTo(expected);
            assertThat(paid.values()).anyMatch(payment -> payment.created().isAfter(asOf));
            Map<Integer, CompletableFuture<Outcome<Payment>>> retries = paid.keySet().stream()
                    .collect(toMap(i -> i, i -> ledger.pay("key-" + i, payment(i))));
            paid.forEach((i, original) -> {
                Outcome<Payment> retry = requireNonNull(retries.get(i)).join();
                if (original.created().isAfter(asOf)) assertThat(retry.orThrow().id()).isNotEqualTo(original.id());
                else
                    assertThat(retry).isEqualTo(new Outcome.Applied<>(original, true));
            });
            assertThat(ledger.pay("key-0", payment(1)).join()).asString().contains("idempotency_key_reused");

            // Every payout's rights are whole: exactly what was earned can leave, and no more.
            IntStream.range(0, rounds).forEach(round -> ledger
                    .transfer("payout-" + round, new NewTransfer("shop", "bank", 90 * ROUND, "USD")).join().orThrow());
            assertThat(ledger.get("/v1/status", "to_do").path("to_do").toString()).contains("cluster end-resending");
            restored.run("cluster", "end-resending");
            assertThat(ledger.get("/v1/status", "to_do").path("to_do").toString()).doesNotContain("resending");
            aCaptureWaitsForACheckOfTheClocks(restored, ledger, hold);
            long rest = 7L * ROUND * rounds;
            assertThat(ledger.transfer("more", new NewTransfer("shop", "bank", rest + 1, "USD")).join())
                    .isInstanceOf(Outcome.Refused.class);
            ledger.transfer("rest", new NewTransfer("shop", "bank", rest, "USD")).join().orThrow();
            restored.run("verify");
            aReportMayNameAPaymentByItsLostId(restored,
                    paid.values().stream().filter(payment -> payment.created().isAfter(asOf)).findAny().orElseThrow());
            aBackupFromAfterAJumpOfTheClocksIsNotTakenForTheNewest(restored);
        }
        assumeFalse(HAS_TIME_DAEMON, "all else has passed, but a time daemon has checked the clocks for the operator");
    }

    @Test
    void aGrowthThatWaitsForANodeStopsNoBackup() throws Exception {
        try (TestCluster old = TestCluster.start(root.resolve("old"), 3, 1)) {
            LedgerClient ledger = old.client().build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            old.nodes().kill(2);
            ledger.post("/v1/cluster/shards", Map.of("count", 2));
            backUp(old);
        }
        Process ended = new ProcessBuilder("true").start();
        ended.waitFor();
        Path ofKilledRestore = Files
                .createDirectories(root.resolve("new/.payledger-draft-" + ended.pid() + "-1/node-0"));
        assertThat(restore(vault().root).status()).isZero();
        assertThat(ofKilledRestore.getParent()).doesNotExist();
        try (TestCluster restored = TestCluster.start(root.resolve("new"))) {
            LedgerClient ledger = restored.client().build();
            assertThat(balances(ledger, ledger.snapshot().asOf())).containsEntry("ann", BigInteger.valueOf(700));
        }
    }

    @Test
    void shardsThatRunAndHaveNoSlotsYetStopNoBackup() throws Exception {
        try (TestCluster old = TestCluster.start(root.resolve("old"), 3, 1)) {
            LedgerClient ledger = old.client().build();
            ledger.createAccount(NewAccount.customer("ann", "USD", 700)).join().orThrow();
            ledger.post("/v1/cluster/shards", Map.of("count", 12));
            while (MapAnswers.parse(ledger.get("/v1/cluster")).slotsAfterMove().shards() == 1)
                Thread.sleep(10);
            // The next leader of shard 0 gives no shard its first slots while a node is down.
            old.nodes().kill(MapAnswers.parse(ledger.get("/v1/cluster")).preferredLeaderOf(0));
            backUp(old);
        }
        assertThat(restore(vault().root).status()).isZero();
        try (TestCluster restored = TestCluster.start(root.resolve("new"))) {
            LedgerClient ledger = restored.client().build();
            assertThat(balances(ledger, ledger.snapshot().asOf())).containsEntry("ann", BigInteger.valueOf(700));
        }
    }

    @Test
    void aNewShardThatIsLostJustBeforeItsFirstSlotsHoldsUpNoBackup() throws Exception {
        List<String> accounts = backUpBesideALostShard();
        assertThat(restore(vault().root).status()).isZero();
        try (TestCluster restored = TestCluster.start(root.resolve("new"))) {
            restored.run("cluster", "wait");
            LedgerClient ledger = restored.client().build();
            assertThat(ledger.snapshot().partitions()).isEqualTo(2);
            Map<String, BigInteger> balances = balances(ledger, ledger.snapshot().asOf());
            assertThat(accounts).map(balances::get).containsOnly(BigInteger.valueOf(700));
        }
    }

    /** Returns the accounts. */
    private List<String> backUpBesideALostShard() throws Exception {
        int port = LocalCluster.freePorts(4);
        var unplaced = new Placement(List.of(), null, List.of());
        new ClusterDirectory(root.resolve("old")).found(
                new ClusterMap(ClusterMap.FORMAT, "grown", 1, 1, LedgerRules.defaults(1), SlotMap.even(1),
                        SlotMap.even(1), null, List.of(), List.of(unplaced, unplaced)),
                List.of(Site.parse("127.0.0.1:" + port), Site.parse("127.0.0.1:" + (port + 2))),
                new ClusterDirectory.Security(false, null), "-Xmx256m\n", null);
        List<String> accounts = IntStream.range(0, 20).mapToObj(number -> "customer-" + number).toList();
        try (var old = new TestCluster(new LocalCluster(root.resolve("old")))) {
            // Node 1 holds shard 1, and never answers.
            old.nodes().start(0);
            LedgerClient ledger = old.client().build();
            accounts.forEach(id -> ledger.createAccount(NewAccount.customer(id, "USD", 700)).join().orThrow());
            ledger.delete("/v1/cluster/nodes/1");
            while (MapAnswers.parse(ledger.get("/v1/cluster")).moving() == null)
                Thread.sleep(50);
            backUp(old);
        }
        return accounts;
    }

    @Test
    void aLinkRestoresWhicheverOfItsEndsIsBesideTheSharedFiles() throws Exception {
        try (TestCluster old = TestCluster.start(root.resolve("old"), 1, 1)) {
            backUp(old);
        }
        Path file = backups().getFirst();
        assertThat(restore(Files.createSymbolicLink(root.resolve("latest.backup"), file)).status()).isZero();

        Disk.deleteTree(root.resolve("new"));
        assertThat(restore(Files.createSymbolicLink(root.resolve("year-end"), file)).status()).isZero();
        try (var beside = new DirectoryVault(root)) {
            beside.verifyAll();
        }

        Disk.deleteTree(root.resolve("new"));
        Files.createSymbolicLink(file, Files.move(file, root.resolve("moved.backup")));
        assertThat(restore(vault().root).status()).isZero();
    }

    private void aReportMayNameAPaymentByItsLostId(TestCluster cluster, Payment lost) throws IOException {
        LedgerClient ledger = cluster.client().build();
        ledger.report(Notification.succeeded("evt", lost.id())).join().orThrow();
        String report = "category,currency,gross,payment\ncharge,usd,1.00," + lost.id() + "\n";
        cluster.run("reconcile", Files.writeString(root.resolve("report.csv"), report).toString());
        Path repeated = Files.writeString(root.resolve("repeated.csv"),
                report + "charge,usd,1.00," + ledger.payment(lost.id()).orElseThrow().id() + "\n");
        assertThat(TestCluster.command("reconcile", repeated.toString(), "--dir", cluster.nodes().root().toString())
                .out()).contains("0 missing in the ledger, 0 missing in the report, 1 differ");
    }

    private void aBackupFromAfterAJumpOfTheClocksIsNotTakenForTheNewest(TestCluster cluster) throws IOException {
        backUp(cluster);
        RestorePoint last = vault().read(vault().backups().getLast());
        vault().add(
                new RestorePoint(2 * last.timeMicros(), last.rules(), last.genesis(), last.slots(), last.cuts(), null,
                        last.source(), null));
        TestCluster.Run refused = TestCluster.command("backup", "--keep", "1", "--to", vault().root.toString(),
                "--dir", cluster.nodes().root().toString());
        assertThat(refused.status()).isEqualTo(1);
        assertThat(refused.err()).contains("use another directory");
    }

    private void damageIsRefusedByRestoreAndRepairedByTheNextBackup(TestCluster cluster) throws IOException {
        RestorePoint first = vault().read(vault().backups().getFirst());
        Path file = new CheckpointFiles(vault().files().resolve(first.cuts().getFirst().manifest())).names().stream()
                .filter(name -> name.startsWith("claims"))
                .map(vault().files()::resolve).findFirst().orElseThrow();
        byte[] intact = Files.readAllBytes(file);
        byte[] flipped = intact.clone();
        flipped[9] ^= 1;
        Files.write(file, flipped);
        TestCluster.Run refused = restore(backups().getFirst());
        assertThat(refused.status()).isEqualTo(1);
        assertThat(refused.err()).contains("damaged", file.getFileName().toString());
        assertThat(root.resolve("new")).isEmptyDirectory();

        Map<Path, Long> sound = new HashMap<>();
        for (Path other : Disk.list(vault().files())) {
            if (!other.equals(file) && !other.toString().endsWith(".draft")) {
                sound.put(other, other.toFile().lastModified());
            }
        }
        backUp(cluster);
        assertThat(file).hasBinaryContent(intact);
        assertThat(sound).as("files that are not copied again")
                .allSatisfy((other, time) -> assertThat(other.toFile().lastModified()).isEqualTo(time));

        Path newest = backups().getLast();
        Files.writeString(newest, "rot");
        TestCluster.Run checked = TestCluster.command("backup", "--verify", "--keep", "2", "--to",
                vault().root.toString(), "--dir", cluster.nodes().root().toString());
        assertThat(checked.status()).isEqualTo(1);
        assertThat(checked.err()).contains(newest + " cannot be restored");
        assertThat(backups()).as("the new backup is made all the same, and two sound ones are kept").hasSize(3)
                .element(1).isEqualTo(newest);
        Files.delete(newest);
    }

    @ParameterizedTest
    @ValueSource(strings = {"S3://bucket", "gs://b/x", "https://host/x", "file:///tmp/x", "s3:bucket",
            "me@host:backups", "10.0.0.1:/backups", "~/backups", ""})
    void aPlaceThatIsNoLocalPathIsRefused(String place) {
        for (TestCluster.Run run : List.of(TestCluster.command("backup", "--to", place),
                TestCluster.command("restore", "--from", place, "127.0.0.1:1"),
                TestCluster.command("restore", "--from", root.toString(), "--dir", place, "127.0.0.1:1"))) {
            assertThat(run.status()).isEqualTo(2);
            assertThat(run.err()).contains("Invalid value for option").contains("path");
        }
    }

    @Test
    void restoreNamesWhatIsWrongWithItsSource() throws IOException {
        Path notes = Files.writeString(root.resolve("notes.txt"), "x");
        Path cutShort = Files.writeString(Files.createDirectory(root.resolve("b")).resolve("a.backup"), "x");
        Map<Path, String> complaints = Map.of(root, "no finished backup", root.resolve("gone"), "no such file", notes,
                "not a .backup file", cutShort, "damaged");
        for (Path from : List.copyOf(complaints.keySet())) {
            TestCluster.Run run = restore(from);
            assertThat(run.status()).isEqualTo(1);
            assertThat(run.err()).contains(complaints.get(from));
        }
    }
}
