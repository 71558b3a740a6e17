package org.payledger.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.files.Disk;

/** What {@link DurableStore} promises. */
class DurableStoreTest {
    @TempDir
    Path root;

    private final Storage storage = Storage.create(1 << 20);
    private final Random random = new Random(1);
    private final Model model = new Model();

    private DurableStore open(String name) {
        return storage.open(root.resolve(name));
    }

    @Test
    void readsSeeEveryEarlierWrite() {
        try (DurableStore store = open("a")) {
            model.exercise(store, random, 30_000);
            model.assertHeldBy(store);
            assertThatThrownBy(() -> store.read(0)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> store.read(store.lastPosition() + 1)).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void opensExactlyAtTheLastCheckpoint() {
        Model saved;
        try (DurableStore store = open("a")) {
            assertThat(store.checkpointIndex()).isZero();
            model.exercise(store, random, 3_000);
            saved = model.copy();
            CompletableFuture<Void> done = store.checkpoint(7, root.resolve("checkpoint"));
            model.exercise(store, random, 10_000);
            done.join();
            store.export(root.resolve("export")).join();
        }
        try (DurableStore store = open("a")) {
            assertThat(store.checkpointIndex()).isEqualTo(7);
            saved.assertHeldBy(store);
            store.restore(root.resolve("export"));
            assertThat(store.checkpointIndex()).isZero();
            model.assertHeldBy(store);
        }
    }

    @Test
    void aCheckpointsJournalCanBeReadWhereItLies() throws IOException {
        try (DurableStore store = open("a")) {
            for (int round = 1; round <= 4; round++) {
                model.exercise(store, random, 1_000);
                Path checkpoint = root.resolve("checkpoint-" + round);
                store.checkpoint(round, checkpoint).join();
                assertThat(store.lastPosition()).isGreaterThan(64L * (round - 1));
                for (long position = 1; position <= store.lastPosition(); position++)
                    assertThat(storage.readJournal(checkpoint, position)).isEqualTo(store.read(position));
                assertThat(storage.readJournal(checkpoint, store.lastPosition() + 1)).isNull();
            }
        }
    }

    @Test
    void restoreReplacesEverythingDurablyAndViewsKeepTheOldState() throws IOException {
        try (DurableStore source = open("a"); DurableStore target = open("b")) {
            model.exercise(source, random, 3_000);
            source.checkpoint(9, root.resolve("checkpoint")).join();
            Model old = new Model();
            old.exercise(target, random, 3_000);
            try (StoreView view = target.view()) {
                target.restore(root.resolve("checkpoint"));
                old.assertHeldBy(view);
            }
            model.assertHeldBy(target);
        }
        Disk.deleteTree(root.resolve("checkpoint"));
        try (DurableStore target = open("b")) {
            assertThat(target.checkpointIndex()).isEqualTo(9);
            model.assertHeldBy(target);
        }
    }

    @Test
    void aCheckpointIsRestoredThoughMacOsHasGivenEachFileACompanion() throws IOException {
        try (DurableStore source = open("a"); DurableStore target = open("b")) {
            model.exercise(source, random, 3_000);
            source.checkpoint(9, root.resolve("checkpoint")).join();
            for (Path file : Disk.list(root.resolve("checkpoint")))
                Files.writeString(file.resolveSibling("._" + file.getFileName()), "attributes");
            target.restore(root.resolve("checkpoint"));
            model.assertHeldBy(target);
        }
    }

    @Test
    void aViewOnAnotherThreadIgnoresLaterWrites() {
        try (DurableStore store = open("a")) {
            for (int round = 0; round < 5; round++) {
                Model seen = model.copy();
                try (StoreView view = store.view()) {
                    CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> seen.assertHeldBy(view));
                    model.exercise(store, random, 3_000);
                    reader.join();
                    seen.assertHeldBy(view);
                }
            }
        }
    }

    @Test
    void aNameFixesAFilesContents() throws IOException {
        try (DurableStore store = open("a")) {
            model.exercise(store, random, 500);
            store.checkpoint(1, root.resolve("first")).join();
            store.checkpoint(2, root.resolve("second")).join();
        }
        int shared = 0;
        for (Path file : Disk.list(root.resolve("first"))) {
            Path namesake = root.resolve("second").resolve(file.getFileName());
            if (!Files.exists(namesake)) continue;
            assertThat(namesake).hasSameBinaryContentAs(file);
            shared++;
        }
        assertThat(shared).isPositive();
    }

    @Test
    void restoreRefusesADamagedCheckpointAndKeepsItsState() throws IOException {
        try (DurableStore source = open("a")) {
            new Model().exercise(source, random, 3_000);
            source.checkpoint(9, root.resolve("checkpoint")).join();
        }
        Path largest = Disk.list(root.resolve("checkpoint")).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
        byte[] bytes = Files.readAllBytes(largest);
        bytes[bytes.length / 3] ^= 4;
        Files.write(largest, bytes);
        try (DurableStore target = open("b")) {
            model.exercise(target, random, 500);
            assertThatThrownBy(() -> target.restore(root.resolve("checkpoint"))).isInstanceOf(DamagedStore.class);
            model.assertHeldBy(target);
        }
    }
}
