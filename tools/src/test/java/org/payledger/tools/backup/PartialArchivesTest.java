package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.TestCluster;

/** A restore stops where the archives do not tell the whole history, and the step that it names works. */
@Timeout(240)
class PartialArchivesTest {
    private final SmallLedgers ledgers;
    private final Path archive;

    PartialArchivesTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
        archive = ledgers.archive();
    }

    @Test
    void theTimeBeforeAShardWasAddedIsNotTakenForTheLatest() throws Exception {
        Path added;
        try (TestCluster old = ledgers.startNew("old")) {
            SmallLedgers.await(old, "restorable_until");
            old.run("cluster", "shards", "2");
            SmallLedgers.open(old, "ann");
            SmallLedgers.await(old, "restorable_until");
            added = ledgers.folderOf(old).resolve("shard-1");
        }
        assertThat(ledgers.restore("whole", "--from", archive).status()).isZero();

        for (Path checkpoint : SmallLedgers.find(added, "/checkpoints/.*"))
            Files.delete(checkpoint);
        assertRefused(ledgers.restore("new", "--from", archive), added.toString(), "no checkpoint", "--as-of");

        Disk.deleteTree(added);
        Disk.deleteTree(SmallLedgers.spareOf(added));
        TestCluster.Run refused = ledgers.restore("new", "--from", archive);
        assertRefused(refused, "nothing of shard 1", "--as-of");
        String time = refused.err().strip().replaceFirst("(?s).*--as-of ", "");
        assertThat(ledgers.restore("new", "--from", archive, "--as-of", time).status()).isZero();
    }

    @Test
    void aFormerClustersFolderDoesNotStandInForTheArchiveThatABackupLacks() throws Exception {
        stoppedCluster();
        Path backups = ledgers.root().resolve("backups");
        try (TestCluster second = ledgers.startRestored("second", "--take-over", "--from", archive, "--archive",
                "none")) {
            SmallLedgers.backupOf(second, backups);
            // As if the archive had been down during the first takeover.
            for (Path fence : SmallLedgers.find(archive, "/claims/.*"))
                Files.delete(fence);
            assertRefused(ledgers.restore("third", "--take-over", "--from", backups, "--archive", archive),
                    "names no archive", "--old-cluster-is-gone");
        }
        TestCluster.Run run = ledgers.restore("third", "--take-over", "--from", backups, "--archive", archive,
                "--old-cluster-is-gone");
        assertThat(run.status()).as("%s", run).isZero();
    }

    @Test
    void theDeletedFolderOfAnEarlierTakeoverIsNotTakenForLaterPayments() throws Exception {
        stoppedCluster();
        List<Path> before = Disk.list(archive);
        Object[] takeOver = {"--take-over", "--from", archive, "--archive", archive};
        assertThat(ledgers.restore("unused", takeOver).status()).isZero();
        Path unused = Disk.list(archive).stream().filter(folder -> !before.contains(folder)).findAny().orElseThrow();
        try (TestCluster second = ledgers.startRestored("second", takeOver)) {
            SmallLedgers.open(second, "bob");
            SmallLedgers.await(second, "restorable_until");
        }
        Disk.deleteTree(unused);

        assertRefused(ledgers.restore("third", takeOver), unused.toString(), "--old-cluster-is-gone");
        try (TestCluster third = ledgers.startRestored("third", "--take-over", "--from", archive, "--archive", archive,
                "--old-cluster-is-gone")) {
            assertThat(SmallLedgers.has(third, "bob")).isTrue();
        }
    }

    private void stoppedCluster() throws IOException, InterruptedException {
        try (TestCluster old = ledgers.startNew("old")) {
            SmallLedgers.await(old, "restorable_until");
        }
    }

    private static void assertRefused(TestCluster.Run run, String... words) {
        assertThat(run.status()).as("%s", run).isOne();
        assertThat(run.err()).contains(words);
    }
}
