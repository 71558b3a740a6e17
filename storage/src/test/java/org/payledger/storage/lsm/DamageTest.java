package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.DurableStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.Model;
import org.payledger.storage.Storage;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.CacheComparison;
import org.payledger.storage.lsm.run.Medium;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.SummaryFile;

class DamageTest {
    @TempDir
    Path root;

    private final Storage storage = Storage.create(64 << 20);
    private final Random random = new Random(3);
    private final Model model = new Model();

    @BeforeEach
    void fill() {
        try (DurableStore store = storage.open(home())) {
            model.exercise(store, random, 1_200);
            store.checkpoint(1, root.resolve("checkpoint")).join();
        }
    }

    private Path home() {
        return root.resolve("store");
    }

    /** All but the summaries, which the store makes again by itself. */
    private List<Path> neededFiles() throws IOException {
        return Disk.list(home()).stream().filter(file -> !file.toString().endsWith(SummaryFile.SUFFIX)).toList();
    }

    private void readEverything() {
        try (DurableStore store = storage.open(home())) {
            model.assertHeldBy(store);
        }
    }

    private void assertDamaged(Path file) {
        assertThatThrownBy(this::readEverything).isInstanceOf(DamagedStore.class)
                .hasMessageContaining(file.getFileName().toString());
    }

    @Test
    void aCheckOfAnOpenStoreReadsEveryByteFromItsFiles() throws IOException {
        try (DurableStore store = storage.open(home())) {
            model.assertHeldBy(store);
            ThrowingCallable check = () -> {
                FileCheck files = store.checkFiles();
                for (boolean done = false; !done;)
                    done = files.advance(() -> true);
            };
            for (Path file : neededFiles()) {
                byte[] intact = Files.readAllBytes(file);
                for (int at : new int[]{0, random.nextInt(intact.length), intact.length - 1}) {
                    byte[] flipped = intact.clone();
                    flipped[at] ^= 1;
                    Files.write(file, flipped);
                    assertThatThrownBy(check).isInstanceOf(DamagedStore.class).hasMessageContaining(file.toString());
                }
                Files.write(file, Arrays.copyOf(intact, intact.length - 1));
                assertThatThrownBy(check).isInstanceOf(DamagedStore.class).hasMessageContaining(file.toString());
                Files.delete(file);
                assertThatThrownBy(check).isInstanceOf(DamagedStore.class).hasMessageContaining("is missing");
                Files.write(file, intact);
                assertThatCode(check).doesNotThrowAnyException();
            }
        }
    }

    /** Only a failing disk can differ from its cache, so the test reads a stand-in for it. */
    @Test
    void aCheckWritesAgainWhatTheDiskHasDamagedBeneathItsCache() throws IOException {
        try (var store = (LsmStore) storage.open(home())) {
            Path run = neededFiles().stream().filter(file -> file.toString().endsWith(RunInfo.SUFFIX)).findFirst()
                    .orElseThrow();
            byte[] intact = Files.readAllBytes(run);
            byte[] onDisk = intact.clone();
            Medium disk = (file, offset, into) -> {
                byte[] all = file.equals(run) ? onDisk : Files.readAllBytes(file);
                into.put(all, (int) offset, (int) Math.min(into.remaining(), all.length - offset));
            };
            FileTime longAgo = FileTime.fromMillis(0);
            Files.setLastModifiedTime(run, longAgo);
            assertThat(store.checkFiles(disk).advance(() -> false)).isTrue();
            assertThat(store.checkFiles().advance(() -> false)).isTrue();
            assertThat(store.checkFiles((_, _, _) -> {
                throw new IOException("no direct reads");
            }).advance(() -> false)).isTrue();
            assertThat(Files.getLastModifiedTime(run)).as("a sound file's last write").isEqualTo(longAgo);

            onDisk[intact.length / 2] ^= 1;
            assertThat(store.checkFiles(disk).advance(() -> false)).isTrue();
            assertThat(Files.getLastModifiedTime(run)).as("a damaged file's last write").isNotEqualTo(longAgo);
            assertThat(run).hasBinaryContent(intact);

            Files.write(run, onDisk);
            System.arraycopy(intact, 0, onDisk, 0, intact.length);
            Files.setLastModifiedTime(run, longAgo);
            assertThatThrownBy(() -> store.checkFiles(disk).advance(() -> false)).isInstanceOf(DamagedStore.class);
            assertThat(Files.getLastModifiedTime(run)).as("the last write from a damaged cache").isEqualTo(longAgo);
        }
    }

    @Test
    void damageBeneathTheCacheIsWrittenAgainHoweverLargeItIs() throws IOException {
        int piece = 1 << 20;
        byte[] intact = new byte[6 * piece];
        random.nextBytes(intact);
        Path file = Files.write(root.resolve("large"), intact);
        var comparison = new CacheComparison(file, intact.length, (_, offset, into) -> {
            if (offset == 0) throw new IOException("a bad sector");
            into.position(into.limit());
        });
        for (int at = 0; at < intact.length; at += piece)
            comparison.compare(at, ByteBuffer.wrap(intact, at, piece));
        assertThat(comparison.mend()).isEqualTo(intact.length);
        assertThat(file).hasBinaryContent(intact);

        intact[5 * piece] ^= 1;
        Files.write(file, intact);
        assertThatThrownBy(comparison::mend).as("once the sound page has left the cache")
                .isInstanceOf(DamagedStore.class);
    }

    @Test
    void aFileThatCannotBeOpenedAgainIsNotCalledDamaged() throws IOException {
        byte[] intact = new byte[Medium.ALIGNMENT];
        Path file = Files.write(root.resolve("merged"), intact);
        var comparison = new CacheComparison(file, intact.length,
                (path, _, into) -> into.put(Files.readAllBytes(path)));
        Files.delete(file);
        comparison.compare(0, ByteBuffer.wrap(intact));
        assertThat(comparison.mend()).isZero();
    }

    @Test
    void aFlippedBitAnywhereIsThrown() throws IOException {
        for (Path file : neededFiles()) {
            byte[] intact = Files.readAllBytes(file);
            for (int trial = 0; trial < 40; trial++) {
                // Half of the flips land in the last bytes, where the filter and the index are.
                int at = intact.length - 1 - random.nextInt(Math.min(intact.length, trial % 2 == 0 ? 200 : 1 << 30));
                byte[] flipped = intact.clone();
                flipped[at] ^= (byte) (1 << random.nextInt(8));
                Files.write(file, flipped);
                assertDamaged(file);
            }
            Files.write(file, intact);
        }
        readEverything();
    }

    @Test
    void aFlippedBitInASummaryChangesNoRow() throws IOException {
        for (int trial = 0; trial < 40; trial++) {
            List<Path> needed = neededFiles();
            List<Path> summaries = Disk.list(home()).stream().filter(file -> !needed.contains(file)).toList();
            assertThat(summaries).isNotEmpty();
            Path file = summaries.get(random.nextInt(summaries.size()));
            byte[] intact = Files.readAllBytes(file);
            byte[] flipped = intact.clone();
            flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            Files.write(file, flipped);
            readEverything();
            Files.write(file, intact);
        }
    }

    @Test
    void aFileThatIsShortLongZeroedOrMissingIsThrown() throws IOException {
        for (Path file : neededFiles()) {
            byte[] intact = Files.readAllBytes(file);
            for (byte[] wrong : List.of(new byte[0], new byte[intact.length], Arrays.copyOf(intact, intact.length - 1),
                    Arrays.copyOf(intact, intact.length + 1))) {
                Files.write(file, wrong);
                assertDamaged(file);
            }
            Files.delete(file);
            assertDamaged(file);
            Files.write(file, intact);
        }
        readEverything();
    }

    @Test
    void anUnknownVersionIsRefusedAndNothingIsDeleted() throws IOException {
        List<Path> before = Disk.list(home());
        new SealedFile(Manifest.FORMAT.magic(), 3).write(home().resolve("manifest"), new byte[3]);
        assertThatThrownBy(this::readEverything).isInstanceOf(UnknownFormat.class).hasMessageContaining("version 3");
        assertThat(Disk.list(home())).isEqualTo(before);
    }

    @Test
    void aRestoreReplacesADamagedFileOfTheSameName() throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (Path file : Disk.list(root.resolve("checkpoint")))
            Files.copy(file, copy.resolve(file.getFileName()));
        flipFirstBlock("marks");
        try (DurableStore store = storage.open(home())) {
            assertThatThrownBy(() -> model.assertHeldBy(store)).isInstanceOf(DamagedStore.class);
            store.restore(copy);
            model.assertHeldBy(store);
        }
    }

    /** A replica whose store cannot open loses its vote, though its log is whole. */
    @Test
    void damageInATableThatIsKeptInMemoryIsReportedAndTheStoreOpens() throws IOException {
        flipFirstBlock("accounts");
        try (DurableStore store = storage.open(home())) {
            assertThat(store.mergeFailure()).isInstanceOf(DamagedStore.class).hasMessageContaining("accounts");
            assertThatThrownBy(() -> store.scan(Table.ACCOUNTS, new byte[0], (_, _) -> true))
                    .isInstanceOf(DamagedStore.class);
        }
    }

    @Test
    void damageThatAMergeFindsIsReportedAndTheStoreGoesOn() throws IOException {
        flipFirstBlock("marks");
        try (DurableStore store = storage.open(home())) {
            for (int i = 0; i < 7; i++) {
                store.put(Table.MARKS, new byte[]{(byte) i}, new byte[1]);
                store.export(root.resolve("export" + i)).join();
            }
            assertThat(store.mergeFailure()).isInstanceOf(DamagedStore.class);
            assertMarksAreDamaged(store);
            store.advance(2, 0, Long.MAX_VALUE);
            for (int i = 0; i < 150; i++) {
                store.put(Table.MARKS, new byte[]{1, (byte) i}, new byte[1]);
                store.export(root.resolve("later" + i)).join();
            }
            assertThat(store.congested()).as("the later runs are merged").isFalse();
            assertThat(store.mergeFailure()).isInstanceOf(DamagedStore.class);
            assertMarksAreDamaged(store);
            assertHoldsTheLaterMarks(store);
            store.checkpoint(2, root.resolve("later")).join();
        }
        try (DurableStore store = storage.open(home())) {
            assertThat(store.checkpointIndex()).isEqualTo(2);
            assertMarksAreDamaged(store);
            assertHoldsTheLaterMarks(store);
        }
        try (DurableStore other = storage.open(root.resolve("other"))) {
            assertThatThrownBy(() -> other.restore(root.resolve("later")))
                    .as("a checkpoint passes no damage on as sound")
                    .isInstanceOf(DamagedStore.class).hasMessageContaining("marks");
        }
    }

    /** No merge has dropped the damaged rows, or written them anew under a right checksum. */
    private static void assertMarksAreDamaged(DurableStore store) {
        assertThatThrownBy(() -> store.scan(Table.MARKS, new byte[0], (_, _) -> true)).isInstanceOf(DamagedStore.class)
                .hasMessageContaining("marks");
    }

    private static void assertHoldsTheLaterMarks(DurableStore store) {
        for (int i = 0; i < 7; i++)
            assertThat(store.get(Table.MARKS, new byte[]{(byte) i})).isEqualTo(new byte[1]);
        for (int i = 0; i < 150; i++)
            assertThat(store.get(Table.MARKS, new byte[]{1, (byte) i})).isEqualTo(new byte[1]);
    }

    @Test
    void aFailedFlushStopsTheStoreButAFailedExportDoesNot() throws IOException {
        try (DurableStore store = storage.open(home())) {
            assertThatThrownBy(() -> store.export(home().resolve("manifest/below")).join())
                    .hasCauseInstanceOf(UncheckedIOException.class);
            store.advance(2, 0, Long.MAX_VALUE);
            Files.move(home(), root.resolve("away"));
            store.put(Table.ACCOUNTS, new byte[1], new byte[1]);
            assertThatThrownBy(() -> store.checkpoint(2, root.resolve("later")).join())
                    .hasCauseInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> store.advance(3, 0, Long.MAX_VALUE)).isInstanceOf(UncheckedIOException.class);
        }
        Files.move(root.resolve("away"), home());
        readEverything();
    }

    /** Damage with a valid checksum stands for a bug in a writer. It may go unseen, but never crashes or hangs. */
    @Test
    void fuzzedBlocksDecodeOrAreThrownAsDamage() throws IOException {
        int refused = 0;
        for (RunInfo info : Manifest.read(home().resolve("manifest")).runs()) {
            Path file = home().resolve(info.file());
            byte[] intact = Files.readAllBytes(file);
            Run run = Run.alone(file, info);
            int end = (int) run.index.start(1) - Integer.BYTES;
            for (int trial = 0; trial < 300; trial++) {
                byte[] fuzzed = intact.clone();
                for (int i = 0; i <= trial % 20; i++)
                    fuzzed[random.nextInt(end)] = (byte) random.nextInt();
                Bytes.putInt(fuzzed, end, RunInfo.blockChecksum(info.file(), 0, fuzzed, 0, end));
                Files.write(file, fuzzed);
                try {
                    Cursor rows = run.cursor(Bytes.NONE, BlockCache.NONE);
                    for (Row row = rows.next(); row != null; row = rows.next()) {
                        if (!row.deleted())
                            assertThat(row.valueOffset + row.valueLength).isBetween(0, row.value.length);
                    }
                } catch (DamagedStore _) {
                    refused++;
                }
            }
            run.close();
        }
        assertThat(refused).isGreaterThan(100);
    }

    @Test
    void fuzzedManifestsDecodeOrAreRefused() throws IOException {
        Path file = home().resolve("manifest");
        byte[] intact = Manifest.FORMAT.read(file);
        int refused = 0;
        for (int trial = 0; trial < 200; trial++) {
            byte[] fuzzed = intact.clone();
            for (int i = 0; i <= trial % 5; i++)
                fuzzed[random.nextInt(fuzzed.length)] = (byte) random.nextInt();
            Manifest.FORMAT.write(file, fuzzed);
            try {
                assertThat(Manifest.read(file).files()).allMatch(name -> !name.contains("/"));
            } catch (DamagedStore | UnknownFormat _) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(20);
    }

    private void flipFirstBlock(String table) throws IOException {
        Path file = Disk.list(home()).stream().filter(path -> path.getFileName().toString().startsWith(table))
                .findFirst().orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[5] ^= 1;
        Files.write(file, bytes);
    }
}
