package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.simulator.disk.Crash;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Model;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.SummaryFile;

/**
 * Kills the process, cuts the power, fails syncs and fills the disk in the middle of flushes, merges, checkpoints and
 * restores. The store must then open at the last checkpoint that finished or at the one under way, and every checkpoint
 * directory that was said to be finished must be whole.
 */
class CrashTest {
    private static final String HOME = "data/stores/shard";
    private static final int LIVES = 25;

    private static final class Trial {
        private final SimulatedStore node;
        private final Random random;
        private final Map<Long, Model> models = new HashMap<>(Map.of(0L, new Model()));
        private final List<Long> published = new ArrayList<>();
        /** The checkpoints at which the store may open. */
        private final Set<Long> possible = new HashSet<>(Set.of(0L));
        private long lastIndex;
        private long finished;

        Trial(long seed) {
            node = new SimulatedStore(seed, 1 << 17, seed % 2 == 0 ? Long.MAX_VALUE : 256);
            node.machine.disk().reorderNames();
            random = new Random(seed);
        }

        long run() {
            for (int life = 0; life < LIVES; life++) {
                try {
                    node.machine.crashAfter(random.nextInt(random.nextBoolean() ? 12 : 300), random.nextBoolean());
                    live();
                } catch (Crash | UncheckedIOException _) {
                    // The process has died, or its store has failed and it is about to be stopped.
                }
                node.machine.disk().failWrites(_ -> false);
                node.machine.disk().setFull(false);
                if (random.nextInt(3) == 0) node.machine.kill();
                else
                    node.machine.losePower();
                node.start();
            }
            return node.simulation.scheduler().trace();
        }

        private void live() {
            LsmStore store = node.open(HOME);
            store.shareSummaries();
            assertThat(possible).contains(store.checkpointIndex());
            Model model = modelAt(store.checkpointIndex()).copy();
            model.assertHeldBy(store);
            assertThat(storedBytes()).as("bytes left on disk").isEqualTo(store.usage().diskBytes());
            if (finished > 0) assertWhole(finished);
            assertWholeIfItHasAManifest(lastIndex);
            for (int round = random.nextInt(4); round >= 0; round--) {
                model.exercise(store, random, 40);
                switch (random.nextInt(12)) {
                    case 0 -> node.machine.disk().setFull(true);
                    case 1 -> node.machine.disk().failWrites(_ -> random.nextInt(20) == 0);
                    case 5, 6 -> crashNearAManifest();
                    case 2, 3, 4 -> {
                        if (!published.isEmpty()) model = restore(store);
                        continue;
                    }
                    default -> {
                    }
                }
                if (!checkpoint(store, model)) return;
            }
        }

        /** Few of a checkpoint's steps come after its manifest is begun, so chance alone would seldom stop it there. */
        private void crashNearAManifest() {
            node.machine.disk().failWrites(file -> {
                if (file.toString().contains("manifest") && random.nextInt(4) == 0)
                    node.machine.crashAfter(random.nextInt(3), true);
                return false;
            });
        }

        private boolean checkpoint(DurableStore store, Model model) {
            long index = ++lastIndex;
            models.put(index, model.copy());
            boolean export = random.nextInt(4) == 0;
            if (!export) possible.add(index);
            Path target = node.path("checkpoints/" + index);
            CompletableFuture<Void> done = export ? store.export(target) : store.checkpoint(index, target);
            node.runUntil(() -> done.isDone() || node.machine.process() == null);
            if (!done.isDone() || done.isCompletedExceptionally()) return false;
            finished = index;
            if (export) return true;
            published.add(index);
            possible.retainAll(Set.of(index));
            return true;
        }

        /** From a copy that nobody has synced, as a backup's may be. */
        private Model restore(DurableStore store) {
            long index = published.get(random.nextInt(published.size()));
            Path copy = node.path("copy-" + ++lastIndex);
            for (Path file : list(node.path("checkpoints/" + index))) {
                try {
                    Files.write(Files.createDirectories(copy).resolve(file.getFileName()), Files.readAllBytes(file));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            possible.add(index);
            store.restore(copy);
            possible.retainAll(Set.of(index));
            return modelAt(index).copy();
        }

        private void assertWhole(long index) {
            Path directory = node.path("checkpoints/" + index);
            try {
                for (RunInfo run : Manifest.ofCheckpoint(directory).runs())
                    Run.verify(directory.resolve(run.file()), run);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        }

        /** One that has a manifest is taken for whole by whoever finds it, even if it was never said to be finished. */
        private void assertWholeIfItHasAManifest(long index) {
            Path directory = node.path("checkpoints/" + index);
            if (Files.exists(directory)
                    && list(directory).stream().anyMatch(file -> CheckpointFiles.isManifest(file.toString()))) {
                assertWhole(index);
            }
        }

        private Model modelAt(long index) {
            return Objects.requireNonNull(models.get(index));
        }

        private long storedBytes() {
            long bytes = 0;
            for (Path file : list(node.path(HOME))) {
                try {
                    if (file.toString().endsWith(RunInfo.SUFFIX) || file.toString().endsWith(SummaryFile.SUFFIX))
                        bytes += Files.size(file);
                } catch (IOException e) {
                    throw new AssertionError(e);
                }
            }
            return bytes;
        }

        private static List<Path> list(Path directory) {
            try {
                return Disk.list(directory);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theStoreOpensAtTheLastCheckpointOrTheOneUnderWay(long family) {
        for (long seed = 100 * family; seed < 100 * family + 10; seed++)
            new Trial(seed).run();
    }

    @Test
    void aSeedRepeatsItself() {
        assertThat(new Trial(7).run()).isEqualTo(new Trial(7).run());
    }

    @Test
    void aDirectoryThatAKilledProcessMadeIsMadeDurable() throws IOException {
        for (long seed = 0; seed < 20; seed++) {
            SimulatedStore node = new SimulatedStore(seed, 1 << 17);
            Files.createDirectory(node.path("data"));
            Disk.createDirectories(node.path(seed % 2 == 0 ? "data" : "data/below"));
            node.machine.losePower();
            assertThat(Files.isDirectory(node.path("data"))).isTrue();
        }
    }
}
