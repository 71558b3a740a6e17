package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.store.Table;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.Location;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;

/** Two commands use one bucket, for which a directory stands in, and the first is paused for longer than its lock lasts. */
class PausedBackupTest {
    private final Path root;
    @AutoClose
    private final Vault first;
    @AutoClose
    private final Vault second;

    PausedBackupTest(@TempDir Path root) {
        this.root = root;
        first = new BucketVault(Location.of(root));
        second = new BucketVault(Location.of(root));
    }

    @Test
    void aCommandThatHasLostItsLockNeitherAddsNorPrunes() throws IOException {
        try (var _ = first.lock()) {
            RestorePoint paused = copyInto(first, 1);
            Files.setLastModifiedTime(Disk.list(root.resolve("payledger-locks")).getFirst(), FileTime.fromMillis(0));
            try (var _ = second.lock()) {
                RestorePoint running = copyInto(second, 2);
                assertThatThrownBy(() -> first.add(paused)).hasMessageContaining("has taken its lock");
                assertThatThrownBy(() -> new Pruning(first, _ -> {}).after(paused, 1))
                        .hasMessageContaining("has taken its lock");
                assertThat(List.of(second.add(running))).isEqualTo(second.backups());
                second.verifyAll();
            }
        }
    }

    @Test
    void aBackupWhoseFileWasDeletedMeanwhileIsWithdrawn() throws IOException {
        try (var _ = second.lock()) {
            RestorePoint backup = copyInto(second, 1);
            String file = List.copyOf(second.filesOf(backup.cuts().getFirst()).names()).getFirst();
            first.store.delete(first.shared.folder() + file);
            assertThatThrownBy(() -> second.add(backup)).hasMessageContainingAll(file, "run the backup again");
            assertThat(second.backups()).isEmpty();
        }
    }

    @Test
    void aBackupDoesNotRelyOnAFileThatAPausedCommandIsAboutToDelete() throws IOException {
        try (var _ = second.lock()) {
            RestorePoint backup = copyInto(second, 1);
            String notice = first.deletions.announce(first.sharedFilesOf(backup));
            assertThatThrownBy(() -> second.add(backup)).hasMessageContaining("delete " + root.resolve(notice));
            assertThat(second.backups()).isEmpty();

            second.add(copyInto(second, 2));
            Files.delete(root.resolve(notice));
            second.add(backup);
            assertThat(second.backups()).hasSize(2);
        }
    }

    @Test
    void anInterruptedBackupHarmsNoEarlierOneAndItsFilesArePruned() throws IOException {
        try (var _ = first.lock()) {
            RestorePoint earlier = copyInto(first, 1);
            first.add(earlier);
            Set<String> left = first.sharedFilesOf(copyInto(first, 2));
            new Pruning(first, _ -> {}).after(earlier, 1);
            assertThat(first.shared.sizes().keySet()).isEqualTo(first.sharedFilesOf(earlier));
            assertThat(first.deletions.threatTo(left)).isEmpty();
            second.verifyAll();
        }
    }

    @Test
    void noFileIsDeletedOnTheWordOfAListingThatLacksTheNewBackup() throws IOException {
        try (var _ = first.lock()) {
            RestorePoint unlisted = copyInto(first, 1);
            assertThatThrownBy(() -> new Pruning(first, _ -> {}).after(unlisted, 1))
                    .hasMessageContaining("lacks the new backup");
            first.verifyShards(unlisted);
        }
    }

    /** Uploads the files of a backup, and does not add it. */
    private RestorePoint copyInto(Vault vault, long timeMicros) throws IOException {
        Path cut = root.resolve("cut-" + timeMicros);
        try (DurableStore store = Storage.create(32 << 20, new SplittableRandom(timeMicros))
                .open(root.resolve("store-" + timeMicros))) {
            store.put(Table.REGISTERS, new byte[]{1}, new byte[]{2});
            store.export(cut).join();
        }
        List<String> names = Disk.list(cut).stream().map(file -> file.getFileName().toString()).toList();
        for (String name : names)
            vault.keep(cut.resolve(name), name);
        String manifest = names.stream().filter(CheckpointFiles::isManifest).findAny().orElseThrow();
        return new RestorePoint(timeMicros, LedgerRules.defaults(1), SlotMap.even(1), SlotMap.even(1),
                List.of(RestorePoint.Cut.of("", manifest, List.of())), null);
    }
}
