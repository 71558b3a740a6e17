package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.backup.SmallLedgers.await;
import static org.payledger.tools.backup.SmallLedgers.backUp;
import static org.payledger.tools.backup.SmallLedgers.backupOf;
import static org.payledger.tools.backup.SmallLedgers.fileOf;
import static org.payledger.tools.backup.SmallLedgers.find;
import static org.payledger.tools.backup.SmallLedgers.flipLastBit;
import static org.payledger.tools.backup.SmallLedgers.has;
import static org.payledger.tools.backup.SmallLedgers.open;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.model.NewTransfer;
import org.payledger.server.api.Times;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Neither command exits with 0 when an object that it needs is bad, and bad old history costs only that history. */
@Timeout(300)
class DamagedSourceTest {
    private final SmallLedgers ledgers;
    private final Path root;
    private final Path archive;
    private final Path vault;

    DamagedSourceTest(@TempDir Path root) {
        this.root = root;
        ledgers = new SmallLedgers(root);
        archive = ledgers.archive();
        vault = root.resolve("vault");
    }

    @Test
    void aBackupDoesWithoutDamagedHistoryAndKeepsTheBackupThatStillHoldsIt() throws Exception {
        Path incomplete;
        try (TestCluster old = startWithShortKeys()) {
            Instant made = makeHistory(old);
            Path whole = backupOf(old, vault);
            Path wholeInArchive = backupOf(old, archive);
            Path piece = evict(old, made, "piece");
            flipLastBit(piece);
            open(old, "late");
            assertIncomplete(backUp(old, vault), piece);
            incomplete = assertIncomplete(backUp(old, vault, "--keep", 1), piece);
            assertThat(find(vault, "backup")).containsExactly(whole, incomplete);

            Path mended = root.resolve("mended");
            assertIncomplete(backUp(old, mended), piece);
            assertIncomplete(backUp(old, archive, "--keep", 1), piece);
            assertThat(wholeInArchive).exists();
            assertThat(ledgers.restore("whole", "--from", wholeInArchive).status()).isZero();
            flipLastBit(piece);
            backupOf(old, mended, "--verify");
        }
        Path next = root.resolve("next");
        TestCluster.Run unaccepted = ledgers.restore("unaccepted", "--from", incomplete, "--archive", next);
        assertThat(unaccepted.status()).as("%s", unaccepted).isEqualTo(4);
        try (TestCluster restored = ledgers.start("unaccepted")) {
            assertThat(has(restored, "late")).isTrue();
        }
        assertThat(ledgers.restore("accepted", "--from", incomplete, "--archive", next, "--accept-missing-history")
                .status()).isZero();
    }

    @Test
    void aBackupDoesWithoutAVolumeThatNoNodeCanRead() throws Exception {
        try (TestCluster old = startWithShortKeys()) {
            Path volume = evict(old, makeHistory(old), "volume");
            Files.delete(volume);
            assertIncomplete(backUp(old, vault), volume);
        }
        try (TestCluster restored = ledgers.startRestored("new", "--from", vault, "--archive", root.resolve("next"),
                "--accept-missing-history")) {
            assertThat(has(restored, "ann")).isTrue();
        }
    }

    @Test
    void aRestoreWritesNoClusterWithoutItsOldHistoryUnlessItIsToldTo() throws Exception {
        Path piece;
        try (TestCluster old = startWithShortKeys()) {
            piece = evict(old, makeHistory(old), "piece");
            await(old, "restorable_until");
        }
        // The node may have mended the spare before it stopped.
        flipLastBit(SmallLedgers.withoutSpare(piece));
        for (Path next : List.of(root.resolve("next"), archive)) {
            TestCluster.Run refused = ledgers.restore("new", "--from", archive, "--archive", next);
            assertThat(refused.status()).as("%s", refused).isOne();
            assertThat(refused.err()).contains(piece + " is damaged", "--accept-missing-history");
            assertThat(root.resolve("new")).doesNotExist();
        }
        try (TestCluster restored = ledgers.startRestored("new", "--from", archive, "--archive", root.resolve("next"),
                "--accept-missing-history")) {
            assertThat(has(restored, "ann")).isTrue();
            Files.copy(piece, root.resolve("next").resolve(archive.relativize(piece)));
            flipLastBit(root.resolve("next").resolve(archive.relativize(piece)));
            restored.run("verify", "--history");
        }
    }

    @Test
    void aBackupInTheArchiveIsRefusedIfTheLogThatItNeedsIsDamaged() throws Exception {
        try (TestCluster old = ledgers.startNew("old")) {
            open(old, "ann");
            await(old, "restorable_until");
            flipLastBit(SmallLedgers.withoutSpare(chunksIn(ledgers.folderOf(old)).getFirst()));
            TestCluster.Run refused = backUp(old, archive);
            assertThat(refused.status()).as("%s", refused).isOne();
            assertThat(refused.err()).contains("is damaged", "back up to another place");
            assertThat(archive).isDirectoryNotContaining("glob:**.backup");
            backupOf(old, vault, "--verify");
        }
    }

    @Test
    void aRestoreDoesNotTakeTheTimeBeforeADamagedEndOfTheLogForTheLatest() throws Exception {
        Path folder;
        try (TestCluster old = ledgers.startNew("old")) {
            folder = ledgers.folderOf(old);
            await(old, "restorable_until");
            open(old, "ann");
            await(old, "restorable_until");
        }
        Path last = chunksIn(folder).getLast();
        // The log goes on after a gap, and has no checkpoint there yet.
        Path stretch = Disk.list(folder.resolve("shard-0")).getFirst();
        Path afterGap = Path
                .of(stretch.toString().replaceFirst("[0-9]+$", "" + Long.parseLong(last.getFileName().toString())));
        Files.deleteIfExists(SmallLedgers.spareOf(last));
        Files.move(last, Files.createDirectories(afterGap.resolve("log")).resolve(last.getFileName()));
        assertThat(ledgers.restore("new", "--from", archive).err()).contains("goes on after a gap", "--as-of");
        Disk.deleteTree(afterGap);

        Files.writeString(last, "rot");
        TestCluster.Run refused = ledgers.restore("new", "--from", archive);
        assertThat(refused.status()).as("%s", refused).isOne();
        assertThat(refused.err()).contains(last + " is damaged");
        String time = refused.err().strip().replaceFirst("(?s).*--as-of ", "");
        assertThat(ledgers.restore("new", "--from", archive, "--as-of", time).status()).isZero();
    }

    @Test
    void aTakeoverAfterAMoveThatLeftNoNoteIsRefusedUntilItFindsTheNextArchive() throws Exception {
        Path folder;
        Path next = root.resolve("next");
        Instant served;
        try (TestCluster old = ledgers.startNew("old")) {
            folder = ledgers.folderOf(old);
            openAndArchive(old, "early");
            old.run("cluster", "archive", next.toString());
            await(old, "restorable_until");
            served = openAndArchive(old, "late");
        }
        // As if the archive had been down.
        Disk.deleteTree(folder.resolve("moves"));

        Instant end = refusedEnd();
        assertThat(end).isBefore(served);
        assertACopyEndsAt(end);
        assertThat(refusedEnd("--accept-loss-after=" + served)).isBefore(served);
        TestCluster.Run done = ledgers.restoreAsGiven("new", "--take-over", "--from", next,
                "--accept-loss-after=" + served);
        assertThat(done.status()).as("%s", done).isZero();
        try (TestCluster restored = ledgers.start("new")) {
            assertThat(has(restored, "late")).isTrue();
        }
    }

    /** It is then byte for byte the archive of a cluster that died at that time. */
    @Test
    void aTakeoverFromAnArchiveThatWentBackInTimeIsRefusedUntilTheLossIsAccepted() throws Exception {
        try (LocalCluster nodes = ledgers.startNew("old").nodes()) {
            openAndArchive(new TestCluster(nodes), "early");
        }
        Path earlier = root.resolve("earlier");
        for (Path file : Disk.filesUnder(archive)) {
            Path copy = earlier.resolve(archive.relativize(file));
            Files.copy(file, Files.createDirectories(copy.getParent()).resolve(copy.getFileName()));
        }
        Instant served;
        try (TestCluster old = ledgers.start("old")) {
            served = openAndArchive(old, "late");
        }
        Disk.deleteTree(archive);
        Files.move(earlier, archive);

        Instant end = refusedEnd();
        assertThat(end).isBefore(served);
        assertThat(refusedEnd("--accept-loss-after=" + end.plusNanos(1000))).isEqualTo(end);
        assertThat(ledgers.restoreAsGiven("new", "--from", archive, "--accept-loss-after", end).err())
                .contains("needs --take-over");
        assertACopyEndsAt(end);
        TestCluster.Run done = ledgers.restoreAsGiven("new", "--take-over", "--from", archive, "--accept-loss-after",
                end);
        assertThat(done.status()).as("%s", done).isZero();
        assertThat(done.err()).contains("ends at");
        try (TestCluster restored = ledgers.start("new")) {
            assertThat(List.of(has(restored, "early"), has(restored, "late"))).containsExactly(true, false);
        }
    }

    /** Returns a time at which the cluster had the account. */
    private static Instant openAndArchive(TestCluster cluster, String account) throws InterruptedException {
        open(cluster, account);
        Instant time = cluster.client().build().snapshot().asOf();
        await(cluster, "restorable_until", time);
        return time;
    }

    /** A copy cannot tell that its source ends early, so it must say where that is, hold all up to there, and fence nothing. */
    private void assertACopyEndsAt(Instant end) throws IOException, InterruptedException {
        TestCluster.Run run = ledgers.restoreAsGiven("copy", "--copy", "--from", archive);
        assertThat(run.status()).as("%s", run).isZero();
        assertThat(run.out()).contains("as of " + Times.format(ChronoUnit.MICROS.between(Instant.EPOCH, end)),
                "ends early");
        assertThat(find(archive, "/claims/.*")).isEmpty();
        try (TestCluster copy = ledgers.start("copy")) {
            assertThat(List.of(has(copy, "early"), has(copy, "late"))).containsExactly(true, false);
        }
    }

    /** Returns the time that a takeover offers, which must be refused and leave no trace. */
    private Instant refusedEnd(String... options) throws IOException {
        TestCluster.Run run = ledgers.restoreAsGiven("new",
                Stream.concat(Stream.of("--take-over", "--from", archive), Stream.of(options)).toArray());
        assertThat(run.status()).as("%s", run).isOne();
        assertThat(root.resolve("new")).doesNotExist();
        assertThat(find(archive, "/claims/.*")).isEmpty();
        String end = run.err().strip().replaceFirst("(?s).*--accept-loss-after ", "");
        assertThat(run.err()).contains("ends at " + end);
        return Instant.parse(end);
    }

    private TestCluster startWithShortKeys() throws IOException, InterruptedException {
        try (LocalCluster made = ledgers.init("old")) {
            EvictedHistoryTest.shortenKeys(made);
        }
        return ledgers.start("old");
    }

    private static Instant makeHistory(TestCluster cluster) {
        open(cluster, "ann");
        open(cluster, "bob");
        return cluster.client().build().transfer("key", new NewTransfer("ann", "bob", 1, "USD")).join().orThrow()
                .created();
    }

    /** Returns the first object of a kind, whose spare is damaged. */
    private Path evict(TestCluster cluster, Instant upTo, String kind) throws IOException, InterruptedException {
        cluster.run("cluster", "archive", "--hot-days", "0");
        await(cluster, "evicted_until", upTo);
        return SmallLedgers.withoutSpare(
                find(Disk.list(archive).stream().filter(each -> each.getFileName().toString().startsWith("ledger-"))
                        .findAny().orElseThrow(), kind).getFirst());
    }

    private static List<Path> chunksIn(Path folder) throws IOException {
        return Disk.list(Disk.list(folder.resolve("shard-0")).getFirst().resolve("log")).stream()
                .filter(file -> !file.toString().endsWith(".draft")).toList();
    }

    /** Returns the backup's file. */
    private static Path assertIncomplete(TestCluster.Run backup, Path object) {
        assertThat(backup.status()).as("%s", backup).isEqualTo(4);
        assertThat(backup.err()).contains(object.getFileName().toString());
        assertThat(fileOf(backup)).exists();
        return fileOf(backup);
    }
}
