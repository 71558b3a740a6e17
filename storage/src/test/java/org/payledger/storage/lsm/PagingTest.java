package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.Outline;
import org.payledger.storage.lsm.run.PageCache;
import org.payledger.storage.lsm.run.PageSums;
import org.payledger.storage.lsm.run.Readers;
import org.payledger.storage.lsm.run.Region;
import org.payledger.storage.lsm.run.RunFile;
import org.payledger.storage.lsm.run.RunInfo;

/** Filters and indexes that do not fit in their memory are read from their files. */
class PagingTest {
    private static final int INDEX_BYTES = 16 << 10;
    private static final int ROWS = 200_000;

    private final SimulatedStore node = new SimulatedStore(1, 1 << 26, INDEX_BYTES);
    private int checkpoints;

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Long.BYTES).putLong(row * 0x9E3779B97F4A7C15L).array();
    }

    /** It makes one run, which has a filter of 250 KB and an index of 30 KB. */
    private LsmStore filled() {
        LsmStore store = node.open("store");
        for (int row = 0; row < ROWS; row++)
            store.put(Table.STATES, key(row), key(row));
        save(store);
        return store;
    }

    private void save(LsmStore store) {
        node.await(store.checkpoint(++checkpoints, node.path("at" + checkpoints)));
        store.advance(checkpoints * 2_000_000L, 0, Long.MAX_VALUE);
        node.settle(store);
    }

    private static void assertWhole(LsmStore store) {
        for (int row = 0; row < ROWS; row += 7) {
            assertThat(store.get(Table.STATES, key(row))).isEqualTo(key(row));
            assertThat(store.get(Table.STATES, key(ROWS + row))).isNull();
        }
    }

    private Path fileEndingIn(String suffix) throws IOException {
        return Disk.list(node.path("store")).stream().filter(file -> file.toString().endsWith(suffix)).findAny()
                .orElseThrow();
    }

    private static void flip(Path file, int fromEnd) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - fromEnd] ^= 1;
        Files.write(file, bytes);
    }

    @Test
    void aStoreThatOutgrowsItsIndexMemoryKeepsWithinItAndRefusesNothing() {
        LsmStore store = filled();
        assertWhole(store);
        assertThat(store.congested()).isFalse();
        assertThat(store.usage().indexBytes()).isLessThanOrEqualTo(INDEX_BYTES);
        assertThat(store.usage().pagedBytes()).isGreaterThan(ROWS);
        assertThat(node.storage.indexes.pages.pages()).isEqualTo(64);
    }

    @Test
    void aLoopReadsNoPageForRowsThatWereFetched() {
        LsmStore store = filled();
        Keys keys = new Keys();
        List.of(key(5), key(-5)).forEach(key -> keys.add(key, 0, key.length));
        assertThat(node.onLoop(() -> store.prefetch(Table.STATES, keys))).isFalse();
        var woken = new CompletableFuture<Void>();
        store.fetch(view -> List.of(key(5), key(-5)).forEach(key -> view.get(Table.STATES, key)),
                () -> woken.complete(null));
        node.await(woken);
        assertThat(
                node.onLoop(() -> store.get(Table.STATES, key(5)) != null && store.get(Table.STATES, key(-5)) == null))
                .isTrue();
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void aPageThatRotsAfterTheStartIsThrownAndNeverTakenForAMissingRow() throws IOException {
        LsmStore store = filled();
        flip(fileEndingIn(RunInfo.SUFFIX), 100_000);
        assertThatThrownBy(() -> assertWhole(store)).isInstanceOf(DamagedStore.class).hasMessageContaining("its index");
    }

    @Test
    void aStartReadsOnlyTheOutlineOfAPagedRunUnlessThatIsDamaged() throws IOException {
        filled().close();
        flip(fileEndingIn(RunInfo.SUFFIX), 100_000);
        node.open("store").close();
        flip(fileEndingIn(Outline.SUFFIX), 20);
        assertThatThrownBy(() -> node.open("store")).isInstanceOf(DamagedStore.class);
        flip(fileEndingIn(RunInfo.SUFFIX), 100_000);
        assertWhole(node.open("store"));
    }

    @Test
    void oldIndexesGiveWayToTheFiltersOfKeysAndReturnOnceThereIsRoom() {
        node.indexBytes = 400_000;
        node.machine.kill();
        node.start();
        LsmStore old = filled();
        assertThat(old.usage().pagedBytes()).isZero();
        LsmStore busy = node.open("busy");
        for (int row = 0; row < 80_000; row++)
            busy.put(Table.CLAIMS, key(row), Bytes.NONE);
        save(busy);
        assertThat(busy.usage().pagedBytes()).isZero();
        assertThat(old.usage().pagedBytes()).isPositive();
        assertWhole(old);

        busy.close();
        node.runFor(100);
        save(old);
        assertThat(old.usage().pagedBytes()).isZero();
    }

    @Test
    void aRegionGivesRightWordsWhileAnotherThreadFreesAndLoadsIt(@TempDir Path root) throws IOException {
        byte[] bytes = new byte[1 << 16];
        new Random(1).nextBytes(bytes);
        var sums = new PageSums(bytes.length, 0);
        sums.note(0, bytes, bytes.length);
        var region = new Region(new RunFile(Files.write(root.resolve("run"), bytes), false, () -> {}), 0, sums,
                new PageCache(16));
        var readers = new Readers(Runnable::run);
        var done = new AtomicBoolean();
        CompletableFuture<Integer> wrong = CompletableFuture.supplyAsync(() -> {
            int count = 0;
            while (!done.get()) {
                try (var _ = readers.visit()) {
                    for (int at = 0; at < bytes.length; at += Long.BYTES)
                        count += region.getLong(at) == Bytes.getWord(bytes, at) ? 0 : 1;
                }
            }
            return count;
        });
        for (int round = 0; round < 2000; round++) {
            region.want(true);
            region.load(readers);
            assertThat(region.isHeld()).isTrue();
            region.want(false);
        }
        done.set(true);
        assertThat(wrong.join()).isZero();
    }

    @Test
    @SuppressWarnings("MustBeClosedChecker")
    void memoryIsFreedOnceEveryReadThatBeganBeforeItsRetirementHasEnded() {
        var readers = new Readers(Runnable::run);
        Arena first = Arena.ofShared();
        Arena second = Arena.ofShared();
        Readers.Visit early = readers.visit();
        readers.retire(first);
        Readers.Visit between = readers.visit();
        readers.retire(second);
        try (var _ = readers.visit()) {
            between.close();
            assertThat(List.of(first, second)).allMatch(arena -> arena.scope().isAlive());
            early.close();
            assertThat(List.of(first, second)).noneMatch(arena -> arena.scope().isAlive());
        }
    }
}
