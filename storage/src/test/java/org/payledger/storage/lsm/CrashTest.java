package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Model;
import org.payledger.storage.files.Disk;

/** Copies the directory at every step of flushes, merges, checkpoints and restores, and opens each copy. */
class CrashTest {
    private record Crash(Path directory, long acknowledged, long attempted) {}

    @TempDir
    Path root;

    private final List<Crash> crashes = new ArrayList<>();
    private volatile long acknowledged;
    private volatile long attempted;

    @Test
    void everyStepLeavesTheLastCheckpointOrTheOneUnderWay() throws IOException {
        Map<Long, Model> models = new HashMap<>(Map.of(0L, new Model()));
        Random random = new Random(5);
        try (LsmStorage storage = new LsmStorage(1 << 18)) {
            try (DurableStore other = storage.open(root.resolve("other"))) {
                models.put(100L, new Model());
                models.get(100L).exercise(other, random, 300);
                other.checkpoint(100, root.resolve("at100")).join();
            }
            Model model = new Model();
            try (LsmStore store = storage.open(root.resolve("store"), this::crash)) {
                for (long index : new long[]{1, 2, 3, 4, 5, 6, 7, 100, 101, 102}) {
                    model.exercise(store, random, 300);
                    attempted = index;
                    if (index == 100) {
                        store.restore(root.resolve("at100"));
                        model = models.getOrDefault(index, model).copy();
                    } else {
                        models.put(index, model.copy());
                        store.checkpoint(index, root.resolve("at" + index)).join();
                    }
                    acknowledged = index;
                }
            }
            assertThat(crashes).hasSizeGreaterThan(100);
            for (Crash crash : crashes) {
                try (DurableStore store = storage.open(crash.directory())) {
                    assertThat(store.checkpointIndex()).isBetween(crash.acknowledged(), crash.attempted());
                    assertThat(models.get(store.checkpointIndex())).isNotNull()
                            .satisfies(expected -> expected.assertHeldBy(store));
                    long runBytes = Disk.list(crash.directory()).stream()
                            .filter(file -> file.toString().endsWith(RunInfo.SUFFIX))
                            .mapToLong(file -> file.toFile().length()).sum();
                    assertThat(runBytes).as("bytes left on disk").isEqualTo(store.usage().diskBytes());
                }
            }
        }
    }

    /** Other threads go on until their own next step, so each changes at most one name while this copies. */
    private synchronized void crash() {
        try {
            long before = acknowledged;
            Path copy = Files.createDirectory(root.resolve("crash" + crashes.size()));
            Files.createLink(copy.resolve("manifest"), root.resolve("store/manifest"));
            for (Path file : Disk.list(root.resolve("store"))) {
                try {
                    if (!file.endsWith("manifest")) Files.createLink(copy.resolve(file.getFileName()), file);
                } catch (NoSuchFileException _) {
                    // Deleted since the listing, as it would be at a slightly later crash.
                }
            }
            crashes.add(new Crash(copy, before, attempted));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
