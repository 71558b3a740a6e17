package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.backup.SmallLedgers.await;
import static org.payledger.tools.backup.SmallLedgers.backupOf;
import static org.payledger.tools.backup.SmallLedgers.has;
import static org.payledger.tools.backup.SmallLedgers.open;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.archive.RestorePoint;
import org.payledger.tools.cluster.TestCluster;

/** Several clusters keep their archives or backups in one place. */
@Timeout(240)
class SharedLocationTest {
    private final SmallLedgers ledgers;
    private final Path archive;
    private final Path vault;

    SharedLocationTest(@TempDir Path root) {
        ledgers = new SmallLedgers(root);
        archive = ledgers.archive();
        vault = root.resolve("vault");
    }

    @Test
    void aRestoreDoesNotChooseBetweenProductionAndADrill() throws Exception {
        Path folder;
        Path drillsFolder;
        try (TestCluster production = ledgers.startNew("production")) {
            folder = ledgers.folderOf(production);
            await(production, "restorable_until");
            try (TestCluster drill = ledgers.startRestored("drill", "--from", archive, "--archive", archive)) {
                drillsFolder = ledgers.folderOf(drill);
                await(drill, "restorable_until");
            }
            open(production, "late");
            await(production, "restorable_until");
        }
        assertAsks(archive, folder, drillsFolder);
        Files.delete(drillsFolder.resolve("origin"));
        assertAsks(archive, folder, drillsFolder);
        try (TestCluster restored = ledgers.startRestored("restored", "--from", folder + "/")) {
            assertThat(has(restored, "late")).isTrue();
        }
    }

    @Test
    void aRestoreDoesNotPassOverTheNewestClusterForOneThatWasRestoredMoreOften() throws Exception {
        Path first;
        try (TestCluster production = ledgers.startNew("first")) {
            first = backupOf(production, vault);
        }
        Path second;
        try (TestCluster once = ledgers.startRestored("once", "--from", first)) {
            second = backupOf(once, ledgers.root().resolve("other"));
        }
        Path twice = runRestored("twice", second);
        assertAsks(archive, twice, runRestored("newest", first));
    }

    @Test
    void aRestoreDoesNotTakeAnotherClustersBackupForItsLaterDate() throws Exception {
        Path real;
        Path drills;
        try (TestCluster production = ledgers.startNew("production");
                TestCluster drill = ledgers.startRestored("drill", "--from", backupOf(production, vault))) {
            open(production, "late");
            real = backupOf(production, vault, "--keep", 1);
            drills = backupOf(drill, vault);
            assertAsks(vault, real, drills);

            assertThat(backupOf(drill, vault, "--keep", 1, "--verify")).exists();
            assertThat(drills).doesNotExist();
        }
        try (TestCluster restored = ledgers.startRestored("restored", "--from", real)) {
            assertThat(has(restored, "late")).isTrue();
        }
    }

    @Test
    void anAbandonedClustersLaterBackupNeitherReplacesANewOneNorIsRestoredInItsPlace() throws Exception {
        try (TestCluster production = ledgers.startNew("production")) {
            Path older = backupOf(production, archive);
            Path abandoned = postdate(older, "abandoned");
            assertAsks(archive, ledgers.folderOf(production), abandoned);

            assertThat(List.of(backupOf(production, archive, "--keep", 1), abandoned)).allMatch(Files::exists);
            assertThat(older).doesNotExist();
        }
    }

    /** A forced quorum can take a cluster back to before its own backup. */
    @Test
    void norDoesALaterBackupOfTheSameCluster() throws Exception {
        try (TestCluster production = ledgers.startNew("production")) {
            Path folder = ledgers.folderOf(production);
            Path later = postdate(backupOf(production, archive),
                    folder.getFileName().toString().replace("cluster-", ""));
            assertThat(List.of(backupOf(production, archive, "--keep", 1), later)).allMatch(Files::exists);
            assertAsks(archive, folder, later);
        }
    }

    @Test
    void keepSparesAnotherLedgersBackups() throws Exception {
        try (TestCluster one = ledgers.startNew("one"); TestCluster other = ledgers.startNew("other")) {
            assertThat(List.of(backupOf(one, archive), backupOf(other, archive, "--keep", 1, "--verify")))
                    .allMatch(Files::exists);
        }
    }

    /** Returns its folder. */
    private Path runRestored(String name, Path backup) throws Exception {
        try (TestCluster cluster = ledgers.startRestored(name, "--from", backup, "--archive", archive)) {
            await(cluster, "restorable_until");
            return ledgers.folderOf(cluster);
        }
    }

    /** Adds a backup like one in the archive, but of some cluster and of a much later time. */
    private Path postdate(Path backup, String cluster) throws IOException {
        try (var place = new DirectoryVault(archive)) {
            RestorePoint real = place.read(backup.getFileName().toString());
            return archive.resolve(place.add(new RestorePoint(2 * real.timeMicros(), real.rules(), real.genesis(),
                    real.slots(), List.of(), new RestorePoint.Replays(cluster, List.of()))));
        }
    }

    private void assertAsks(Path place, Path one, Path other) throws IOException {
        TestCluster.Run run = ledgers.restore("refused", "--from", place);
        assertThat(run.status()).as("%s", run).isOne();
        assertThat(run.err()).contains("Give one of these to --from", one.toString(), other.toString());
        assertThat(ledgers.root().resolve("refused")).doesNotExist();
    }
}
