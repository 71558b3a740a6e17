package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.payledger.ledger.store.Table;
import org.payledger.storage.Model;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.SummaryFile;

/** Any sequence of writes, views, checkpoints, restarts, restores and damage to summaries leaves the store equal to sorted maps. */
class LsmModelTest {
    enum Action {
        WRITE_FEW, WRITE_MANY, VIEW, CHECKPOINT, RESTART, RESTORE, RESTART_AT_A_CHECKPOINT, ROT_A_SUMMARY
    }

    private record Saved(long index, Model model) {}

    @Property
    void matchesTheModel(@ForAll @Size(min = 8, max = 24) List<Action> actions, @ForAll long seed,
            @ForAll @IntRange(min = 17, max = 22) int memoryBits, @ForAll @IntRange(min = 6, max = 17) int indexBits) {
        Random random = new Random(seed);
        List<Saved> checkpoints = new ArrayList<>();
        List<CompletableFuture<Void>> background = new ArrayList<>();
        List<Runnable> closers = new ArrayList<>();
        Saved durable = new Saved(0, new Model());
        Model model = new Model();
        SimulatedStore node = new SimulatedStore(seed, 1L << memoryBits, 1L << indexBits);
        LsmStore store = node.open("store");
        for (Action action : actions) {
            node.runFor(random.nextInt(100));
            assertThat(store.integrity().faults()).isZero();
            switch (action) {
                case WRITE_FEW -> model.exercise(store, random, 40);
                case WRITE_MANY -> model.exercise(store, random, 1_500);
                case VIEW -> {
                    Model seen = model.copy();
                    StoreView view = store.view();
                    closers.add(() -> seen.assertHeldBy(view));
                    closers.add(view::close);
                }
                case CHECKPOINT -> {
                    durable = new Saved(checkpoints.size() + 1L, model.copy());
                    checkpoints.add(durable);
                    if (random.nextBoolean()) store.shareSummaries();
                    background.add(store.checkpoint(durable.index(), node.path("at" + durable.index())));
                }
                case ROT_A_SUMMARY -> node.machine.disk().rot(file -> file.toString().endsWith(SummaryFile.SUFFIX));
                case RESTART -> {
                    closeViews(node, background, closers);
                    store.close();
                    store = node.open("store");
                    assertThat(store.checkpointIndex()).isEqualTo(durable.index());
                    model = durable.model().copy();
                }
                case RESTART_AT_A_CHECKPOINT -> {
                    if (checkpoints.isEmpty()) continue;
                    closeViews(node, background, closers);
                    store.close();
                    durable = checkpoints.get(random.nextInt(checkpoints.size()));
                    store = node.openAt("at" + durable.index(), "store");
                    assertThat(store.checkpointIndex()).isEqualTo(durable.index());
                    model = durable.model().copy();
                }
                case RESTORE -> {
                    if (checkpoints.isEmpty()) continue;
                    background.forEach(node::await);
                    durable = checkpoints.get(random.nextInt(checkpoints.size()));
                    store.restore(node.path("at" + durable.index()));
                    model = durable.model().copy();
                }
            }
        }
        model.assertHeldBy(store);
        closeViews(node, background, closers);
        node.settle(store);
        store.advance(1, 0, Long.MAX_VALUE);
        model.assertHeldBy(store);
        try (var check = store.checkMemory()) {
            check.run();
        }
        assertThat(store.integrity().faults()).isZero();
        store.close();
    }

    @Property(tries = 20)
    void matchesTheModelWithMemoryToKeepWhatItHasFlushed(@ForAll @Size(min = 8, max = 24) List<Action> actions,
            @ForAll long seed, @ForAll @IntRange(min = 6, max = 17) int indexBits) {
        matchesTheModel(actions, seed, 30, indexBits);
    }

    @Example
    void aStoreThatOpensAtACheckpointReadsNoneOfItsLaterRuns() throws IOException {
        Random random = new Random(1);
        SimulatedStore node = new SimulatedStore(1, 1 << 22);
        Model first = new Model();
        try (LsmStore store = node.open("store")) {
            first.exercise(store, random, 500);
            node.await(store.checkpoint(1, node.path("first")));
            first.copy().exercise(store, random, 500);
            node.await(store.checkpoint(2, node.path("later")));
        }
        for (Path file : Disk.list(node.path("store"))) {
            if (file.toString().endsWith(RunInfo.SUFFIX)
                    && Files.notExists(node.path("first").resolve(file.getFileName())))
                Files.delete(file);
        }
        try (LsmStore store = node.openAt("first", "store")) {
            first.assertHeldBy(store);
        }
    }

    @Example
    void theJournalIsWholeAfterItsRunsAreJoined() throws IOException {
        Random random = new Random(1);
        List<byte[]> records = new ArrayList<>();
        SimulatedStore node = new SimulatedStore(1, 1 << 22);
        try (LsmStore store = node.open("store")) {
            for (int flush = 0; flush < 34; flush++) {
                for (int i = random.nextInt(64, 1_200); i > 0; i--) {
                    records.add(new byte[random.nextInt(150)]);
                    random.nextBytes(records.getLast());
                    store.append(records.getLast());
                }
                node.await(store.export(node.path("at" + flush)));
            }
            node.settle(store);
            node.await(store.export(node.path("last")));
            assertThat(Disk.list(node.path("last"))).hasSizeLessThan(20);
            store.restore(node.path("last"));
            for (int i = 0; i < records.size(); i++) {
                int any = random.nextInt(records.size());
                assertThat(store.read(i + 1L)).isEqualTo(records.get(i));
                assertThat(store.read(any + 1L)).isEqualTo(records.get(any));
            }
        }
    }

    /** The first merge is long enough to rest, so the deletions are merged beside it and must keep their tombstones. */
    @Example
    void rowsDeletedDuringALongMergeStayDeleted() {
        int rows = 600_000;
        SimulatedStore node = new SimulatedStore(1, 1 << 26);
        try (LsmStore store = node.open("store")) {
            for (int row = 0; row < rows; row++) {
                store.put(Table.ACCOUNTS, key(row), key(row));
                if ((row + 1) % (rows / 3) == 0) node.await(store.export(node.path("put" + row)));
            }
            for (int row = 0; row < 12; row++) {
                store.delete(Table.ACCOUNTS, key(row * 9_000));
                node.await(store.export(node.path("deleted" + row)));
            }
            node.settle(store);
            node.await(store.export(node.path("last")));
            store.restore(node.path("last"));
            for (int row = 0; row < rows; row += 1_000) {
                assertThat(store.get(Table.ACCOUNTS, key(row)))
                        .isEqualTo(row % 9_000 == 0 && row < 12 * 9_000 ? null : key(row));
            }
        }
    }

    @Example
    void aScanSinceATimePassesOverTheFilesFromBeforeIt() {
        SimulatedStore node = new SimulatedStore(1, 1 << 22);
        try (LsmStore store = node.open("store")) {
            for (int time = 1; time <= 4; time++) {
                store.advance(10L * time, 0, Long.MAX_VALUE);
                store.put(Table.CLAIMS, key(time), key(time));
                if (time < 4) node.await(store.export(node.path("at" + time)));
            }
            List<byte[]> seen = new ArrayList<>();
            try (StoreView view = store.view()) {
                view.scanSince(Table.CLAIMS, key(0), 19, (key, _) -> seen.add(key));
            }
            assertThat(seen).containsExactly(key(2), key(3), key(4));
        }
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }

    private static void closeViews(SimulatedStore node, List<CompletableFuture<Void>> background,
            List<Runnable> closers) {
        background.forEach(node::await);
        closers.forEach(Runnable::run);
        closers.clear();
    }
}
