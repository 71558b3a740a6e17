package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Model;
import org.payledger.storage.Storage;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;

/** Each test has a file rot after its check, which shows whether a restore reads it again. */
class CheckedFilesTest {
    @TempDir
    Path root;

    private final Storage storage = Storage.create(64 << 20);
    private final Model model = new Model();

    @BeforeEach
    void checkAndThenRot() throws IOException {
        try (DurableStore store = storage.open(root.resolve("first"))) {
            model.exercise(store, new Random(3), 1_200);
            store.checkpoint(1, checkpoint()).join();
        }
        CheckedFiles.listAllIn(checkpoint());

        FileTime written = Files.getLastModifiedTime(rotten());
        byte[] bytes = Files.readAllBytes(rotten());
        bytes[5] ^= 1;
        Files.setLastModifiedTime(Files.write(rotten(), bytes), written);
    }

    @Test
    void aRestoreDoesNotReadACheckedFileAndALaterReadStillMeetsItsDamage() {
        try (DurableStore store = storage.open(root.resolve("second"))) {
            store.restore(checkpoint());
            assertThatThrownBy(() -> model.assertHeldBy(store)).isInstanceOf(DamagedStore.class);
        }
    }

    @Test
    void aFileThatHasBeenWrittenSinceIsRead() throws IOException {
        Files.setLastModifiedTime(rotten(), FileTime.fromMillis(1));
        assertRestoreFails(checkpoint());
    }

    @Test
    void aCopyOfACheckedFileIsRead() throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (Path file : Disk.list(checkpoint())) {
            Path copied = Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
            Files.setLastModifiedTime(copied, Files.getLastModifiedTime(file));
        }
        assertRestoreFails(copy);
    }

    @Test
    void aDamagedListCountsForNothing() throws IOException {
        Files.write(checkpoint().resolve(CheckedFiles.NAME), new byte[40]);
        assertRestoreFails(checkpoint());
    }

    private void assertRestoreFails(Path checkpoint) throws IOException {
        String name = rotten().getFileName().toString();
        try (DurableStore store = storage.open(root.resolve("second"))) {
            assertThatThrownBy(() -> store.restore(checkpoint)).isInstanceOf(DamagedStore.class)
                    .hasMessageContaining(name);
        }
    }

    private Path checkpoint() {
        return root.resolve("checkpoint");
    }

    private Path rotten() throws IOException {
        return Disk.list(checkpoint()).stream().filter(file -> file.getFileName().toString().startsWith("marks"))
                .findFirst().orElseThrow();
    }
}
