package org.payledger.tools.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** What {@code restore --take-over} and {@code --copy} fence, choose and refuse. */
@Timeout(240)
class RestorePurposeTest {
    private final SmallLedgers ledgers;
    private final Path archive;
    private final Path backups;

    RestorePurposeTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
        archive = ledgers.archive();
        backups = root.resolve("backups");
    }

    @Test
    void beyondLoopbackExactlyOnePurposeIsDemanded() throws IOException {
        TestCluster.Run neither = TestCluster.command("restore", "--from", archive.toString(), "--archive", "none",
                "--dir", ledgers.root().resolve("new").toString(), "a.example");
        TestCluster.Run both = ledgers.restore("new", "--from", archive, "--take-over", "--copy");
        assertThat(List.of(neither, both)).allSatisfy(run -> {
            assertThat(run.status()).isEqualTo(2);
            assertThat(run.err()).contains("either --take-over");
        });
    }

    @Test
    void aRunningClusterIsStoppedByNeitherATakeoverNorItsCopysTakeover() throws Exception {
        try (TestCluster production = ledgers.startNew("production")) {
            archived(production, "ann");
            assertRefused(takeOver("new", archive), "still uploads", "--copy");
            Path copy;
            try (TestCluster drill = ledgers.startRestored("drill", "--from", archive, "--archive", archive)) {
                archived(drill, "trial");
                copy = ledgers.folderOf(drill);
            }
            TestCluster.Run again = takeOver("second-drill", copy);
            assertThat(again.status()).as("%s", again).isZero();
            assertThat(again.out()).contains("replaces a copy");
            assertThat(fences()).singleElement().matches(fence -> fence.startsWith(copy));
            SmallLedgers.open(production, "bob");
        }
    }

    @Test
    void fencesChooseTheClusterThatTookOver() throws Exception {
        Path old = stoppedCluster();
        assertThat(takeOver("second", archive).status()).isZero();
        try (TestCluster second = ledgers.start("second")) {
            archived(second, "bob");
        }
        assertRefused(takeOver("stale", old), "may have gone on", "--as-of");
        try (TestCluster third = ledgers.startRestored("third", "--from", archive)) {
            assertThat(SmallLedgers.has(third, "bob")).isTrue();
        }
    }

    @Test
    void noAsOfIsOfferedOrTakenWithoutNamingTheLaterClusterThatItGivesUp() throws Exception {
        Path old;
        try (TestCluster first = ledgers.startNew("old")) {
            old = ledgers.folderOf(first);
            for (String account : List.of("a", "b", "c", "d"))
                archived(first, account);
        }
        String successor;
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--from", archive, "--archive",
                archive)) {
            archived(second, "bob");
            successor = ledgers.folderOf(second).toString();
        }
        List<Path> chunks = SmallLedgers.find(old, "/shard-[0-9]+/.*/log/[0-9]+");
        Path hole = chunks.get(chunks.size() - 2);
        Files.delete(hole);
        Files.delete(SmallLedgers.spareOf(hole));

        assertRefused(ledgers.restore("copy", "--from", old), hole + " is missing", successor, "--as-of");
        // A restore by 0.6.0 left no fence.
        Disk.deleteTree(old.resolve("claims"));
        TestCluster.Run refused = takeOver("third", old);
        assertRefused(refused, hole + " is missing", successor, "--as-of");
        TestCluster.Run done = ledgers.restore("third", "--take-over", "--from", old, "--as-of",
                refused.err().strip().replaceFirst("(?s).*--as-of ", ""));
        assertThat(done.status()).as("%s", done).isZero();
        assertThat(done.err()).contains("gives up", successor);
    }

    @Test
    void aReplacedClustersArchiveNamesThatOfItsSuccessor() throws Exception {
        stoppedCluster();
        Path elsewhere = ledgers.root().resolve("elsewhere");
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--from", archive, "--archive",
                elsewhere)) {
            archived(second, "bob");
        }
        assertRefused(ledgers.restore("stale", "--from", archive), elsewhere.toString());
    }

    @Test
    void aCopyIsNotTakenForTheLedgerOnceItIsAlone() throws Exception {
        Path old = stoppedCluster();
        try (TestCluster drill = ledgers.startRestored("drill", "--from", archive, "--archive", archive)) {
            archived(drill, "trial");
        }
        assertThat(fences()).isEmpty();
        Disk.deleteTree(old);
        assertRefused(takeOver("new", archive), "only a copy", "cluster-copy-");
    }

    @Test
    void aBackupTakesOverOnlyWithTheOperatorsWordIfItsArchiveIsLaterOrLost() throws Exception {
        try (TestCluster old = ledgers.startNew("old")) {
            archived(old, "ann");
            SmallLedgers.backupOf(old, backups);
            archived(old, "bob");
        }
        TestCluster.Run stale = ledgers.restore("new", "--take-over", "--from", backups);
        assertRefused(stale, archive.toString(), "--as-of");
        String time = stale.err().strip().replaceFirst("(?s).*--as-of ", "");
        assertThat(ledgers.restore("earlier", "--take-over", "--from", backups, "--as-of", time).status()).isZero();
        assertThat(fences()).hasSize(1);

        Disk.deleteTree(archive);
        assertRefused(ledgers.restore("new", "--take-over", "--from", backups), "--old-cluster-is-gone");
        try (TestCluster restored = ledgers.startRestored("new", "--take-over", "--from", backups,
                "--old-cluster-is-gone")) {
            assertThat(SmallLedgers.has(restored, "ann")).isTrue();
        }
    }

    @Test
    void theOperatorsWordStandsInOnlyForTheArchiveThatCannotBeFenced() throws Exception {
        Path old = stoppedCluster();
        ClusterArchive ledger = ClusterArchive.in(new DirectoryStore(archive)).getFirst();
        new ClusterArchive(ledger.store(), "unwritable").begin(ledger.origin());
        Files.createSymbolicLink(archive.resolve("cluster-unwritable/claims"), Path.of("nowhere"));

        assertRefused(takeOver("new", old), "cluster-unwritable", "--old-cluster-is-gone");
        assertThat(ArchiveFences.in(ledger).successor()).isEmpty();

        TestCluster.Run done = ledgers.restore("new", "--take-over", "--from", old, "--old-cluster-is-gone");
        assertThat(done.status()).as("%s", done).isZero();
        assertThat(done.err()).contains("cluster-unwritable");
        assertThat(ArchiveFences.in(ledger).successor()).as("the fence in the archive that takes writes").isPresent();
    }

    @Test
    void anArchiveWhoseOriginIsDamagedIsNamedAndFencedOnTheOperatorsWord() throws Exception {
        Path old;
        Path backup;
        try (TestCluster first = ledgers.startNew("old")) {
            archived(first, "ann");
            backup = SmallLedgers.backupOf(first, backups);
            old = ledgers.folderOf(first);
        }
        SmallLedgers.flipLastBit(old.resolve("origin"));
        TestCluster.Run copy = ledgers.restore("copy", "--from", backup);
        String time = copy.out().replaceFirst("(?s).*?as of (\\S+)\\..*", "$1");

        TestCluster.Run done = ledgers.restore("new", "--take-over", "--old-cluster-is-gone", "--from", backup,
                "--as-of", time);

        assertThat(done.status()).as("%s", done).isZero();
        assertThat(fences()).singleElement().matches(fence -> fence.startsWith(old));
        assertThat(done.err()).contains("origin is damaged");
    }

    @Test
    void aTakeoverThatWasKilledBeforeItsFenceCanBeRepeated() throws Exception {
        stoppedCluster();
        ClusterArchive ledger = ClusterArchive.in(new DirectoryStore(archive)).getFirst();
        new ClusterArchive(ledger.store(), "killed").begin(ledger.origin());

        TestCluster.Run copy = ledgers.restore("copy", "--from", archive);
        assertThat(copy.status()).as("%s", copy).isZero();
        TestCluster.Run again = ledgers.restore("new", "--take-over", "--from", archive, "--archive", archive,
                "--as-of", copy.out().replaceFirst("(?s).*?as of (\\S+)\\..*", "$1"));

        assertThat(again.status()).as("%s", again).isZero();
        assertThat(ArchiveFences.in(ledger).successor()).isPresent();
    }

    @Test
    void aTakeoverThatWritesNoClusterWithdrawsItsFence() throws Exception {
        stoppedCluster();
        Files.writeString(ledgers.root().resolve("new"), "in the way");
        TestCluster.Run run = takeOver("new", archive);
        assertRefused(run, "Making sure that the old cluster has stopped");
        assertThat(SmallLedgers.find(archive, "withdrawn")).hasSize(1);
        assertThat(fences()).isEmpty();
        assertThat(SmallLedgers.find(archive, "origin")).hasSize(1);
        try (TestCluster old = ledgers.start("old")) {
            SmallLedgers.open(old, "bob");
        }
    }

    @Test
    void aTakeoverThatNeverRanBarsNoOtherAndCannotStartWithoutItsArchive() throws Exception {
        stoppedCluster();
        Path elsewhere = ledgers.root().resolve("elsewhere");
        assertThat(ledgers.restore("first", "--take-over", "--from", archive, "--archive", elsewhere).status())
                .isZero();
        for (String name : List.of("second", "third")) {
            TestCluster.Run run = takeOver(name, archive);
            assertThat(run.status()).as("%s", run).isZero();
        }
        Disk.deleteTree(elsewhere);
        try (var nodes = new LocalCluster(ledgers.root().resolve("first"))) {
            nodes.start(0);
            LedgerClient ledger = new TestCluster(nodes).client().timeout(Duration.ofSeconds(5)).build();
            String refusal = "";
            while (!refusal.contains("skip-archive"))
                refusal = requireNonNull(catchThrowable(() -> ledger.account("ann")), "it serves").toString();
        }
    }

    @Test
    void aBackupThatNamesNoArchiveTakesOverOnlyOnTheOperatorsWord() throws Exception {
        TestCluster.command("init", "--dir", ledgers.root().resolve("old").toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2));
        try (TestCluster old = ledgers.start("old")) {
            SmallLedgers.backupOf(old, backups);
            assertRefused(takeOver("new", backups), "names no archive", "--old-cluster-is-gone");
        }
        assertThat(ledgers.restore("new", "--take-over", "--from", backups, "--old-cluster-is-gone").status()).isZero();
    }

    @Test
    void aSuccessorThatHasRunIsNotPassedOverThoughItHasNoCheckpoint() throws Exception {
        Path old = stoppedCluster();
        Path successor;
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--from", archive, "--archive",
                archive)) {
            archived(second, "bob");
            successor = ledgers.folderOf(second);
        }
        for (Path checkpoint : SmallLedgers.find(successor, "/checkpoints/.*"))
            Files.delete(checkpoint);

        assertRefused(takeOver("third", old), "may have gone on", successor.toString(), "--as-of");
    }

    @Test
    void aTakeoverThatNeverRanDoesNotHideTheClusterThatItFenced() throws Exception {
        TestCluster.command("init", "--dir", ledgers.root().resolve("old").toString(),
                "127.0.0.1:" + LocalCluster.freePorts(2));
        try (TestCluster old = ledgers.start("old")) {
            SmallLedgers.backupOf(old, backups);
        }
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--old-cluster-is-gone", "--from",
                backups, "--archive", archive)) {
            archived(second, "bob");
        }
        assertThat(takeOver("unused", archive).status()).isZero();

        assertRefused(takeOver("stale", backups), "may have gone on", "--as-of");
    }

    @Test
    void aTakeoverLeavesItsFoldersToWhoeverHasTheArchive() throws Exception {
        stoppedCluster();
        Files.setPosixFilePermissions(archive, PosixFilePermissions.fromString("rwxrwx---"));
        // Only the superuser can give a file away, and anyone else can share it only through its group.
        if (Files.getAttribute(archive, "unix:uid").equals(0)) Files.setAttribute(archive, "unix:uid", 7400);
        List<Path> before = Disk.list(archive);

        assertThat(takeOver("new", archive).status()).isZero();

        assertThat(Disk.list(archive)).filteredOn(folder -> !before.contains(folder)).singleElement()
                .satisfies(folder -> {
                    assertThat(Files.readAttributes(folder, "unix:uid,gid,mode"))
                            .isEqualTo(Files.readAttributes(archive, "unix:uid,gid,mode"));
                    assertThat(Files.getOwner(folder.resolve("origin"))).isEqualTo(Files.getOwner(archive));
                });
    }

    @Test
    void aNewArchiveDirectoryIsLeftToWhoeverHadTheOldOne() throws Exception {
        stoppedCluster();
        Files.setPosixFilePermissions(archive, PosixFilePermissions.fromString("rwxrwx---"));
        if (Files.getAttribute(archive, "unix:uid").equals(0)) Files.setAttribute(archive, "unix:uid", 7400);
        Path next = ledgers.root().resolve("next");

        assertThat(ledgers.restore("new", "--take-over", "--from", archive, "--archive", next).status()).isZero();

        assertThat(List.of(next, Disk.list(next).getFirst())).allSatisfy(
                folder -> assertThat(Files.readAttributes(folder, "unix:uid,gid,mode"))
                        .isEqualTo(Files.readAttributes(archive, "unix:uid,gid,mode")));
    }

    @Test
    void aRestoredClusterKeepsHistoryForAsLongAsItsSourceUnlessItIsToldOtherwise() throws Exception {
        TestCluster.command("init", "--dir", ledgers.root().resolve("old").toString(), "--archive", archive.toString(),
                "--restore-days", "90", "--hot-days", "400", "127.0.0.1:" + LocalCluster.freePorts(2));
        try (TestCluster old = ledgers.start("old")) {
            archived(old, "ann");
            SmallLedgers.backupOf(old, backups);
        }

        assertThat(daysOf("a", "--from", archive, "--archive", archive)).containsExactly(90, 400);
        assertThat(daysOf("b", "--from", backups, "--archive", archive, "--restore-days", 7)).containsExactly(7, 400);
        assertThat(daysOf("c", "--from", archive, "--archive", archive, "--hot-days", 50)).containsExactly(90, 50);
    }

    private List<Integer> daysOf(String name, Object... options) throws IOException {
        assertThat(ledgers.restore(name, options).status()).isZero();
        ArchiveSettings settings = requireNonNull(
                Maps.load(new NodeDirectory(ledgers.root().resolve(name + "/node-0"))).current().archive());
        return Arrays.asList(settings.restoreDays(), settings.hotDays());
    }

    /** Returns its folder in the archive. */
    private Path stoppedCluster() throws IOException, InterruptedException {
        try (LocalCluster nodes = ledgers.startNew("old").nodes()) {
            var old = new TestCluster(nodes);
            archived(old, "ann");
            return ledgers.folderOf(old);
        }
    }

    private TestCluster.Run takeOver(String name, Path from) throws IOException {
        return ledgers.restore(name, "--take-over", "--from", from, "--archive", archive);
    }

    private List<Path> fences() throws IOException {
        return SmallLedgers.find(archive, "/claims/[^.]*");
    }

    private static void archived(TestCluster cluster, String account) throws InterruptedException {
        SmallLedgers.open(cluster, account);
        SmallLedgers.await(cluster, "restorable_until");
    }

    private static void assertRefused(TestCluster.Run run, String... words) {
        assertThat(run.status()).as("%s", run).isEqualTo(1);
        assertThat(run.err()).contains(words);
    }
}
