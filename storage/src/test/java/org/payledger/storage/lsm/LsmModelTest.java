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

/** Any sequence of writes, views, checkpoints, restarts and restores leaves the store equal to sorted maps. */
class LsmModelTest {
    enum Action {
        WRITE_FEW, WRITE_MANY, VIEW, CHECKPOINT, RESTART, RESTORE
    }

    private record Saved(long index, Model model) {}

    @Property
    void matchesTheModel(@ForAll @Size(min = 8, max = 24) List<Action> actions, @ForAll long seed,
            @ForAll @IntRange(min = 17, max = 22) int memoryBits) throws IOException {
        Path root = Files.createTempDirectory("store");
        Random random = new Random(seed);
        List<Saved> checkpoints = new ArrayList<>();
        List<CompletableFuture<Void>> background = new ArrayList<>();
        List<Runnable> closers = new ArrayList<>();
        Saved durable = new Saved(0, new Model());
        Model model = new Model();
        try (LsmStorage storage = new LsmStorage(1L << memoryBits)) {
            LsmStore store = storage.open(root.resolve("store"), () -> {});
            for (Action action : actions) {
                switch (action) {
                    case WRITE_FEW -> model.exercise(store, random, 40);
                    case WRITE_MANY -> model.exercise(store, random, 1_500);
                    case VIEW -> {
                        Model seen = model.copy();
                        StoreView view = store.view();
                        background.add(CompletableFuture.runAsync(() -> seen.assertHeldBy(view)));
                        closers.add(view::close);
                    }
                    case CHECKPOINT -> {
                        durable = new Saved(checkpoints.size() + 1L, model.copy());
                        checkpoints.add(durable);
                        background.add(store.checkpoint(durable.index(), root.resolve("at" + durable.index())));
                    }
                    case RESTART -> {
                        closeViews(background, closers);
                        store.close();
                        store = storage.open(root.resolve("store"), () -> {});
                        assertThat(store.checkpointIndex()).isEqualTo(durable.index());
                        model = durable.model().copy();
                    }
                    case RESTORE -> {
                        if (checkpoints.isEmpty()) continue;
                        durable = checkpoints.get(random.nextInt(checkpoints.size()));
                        store.restore(root.resolve("at" + durable.index()));
                        model = durable.model().copy();
                    }
                }
            }
            model.assertHeldBy(store);
            closeViews(background, closers);
            store.settle();
            store.advance(1, 0, Long.MAX_VALUE);
            model.assertHeldBy(store);
            store.close();
        }
        Disk.deleteTree(root);
    }

    @Example
    void theJournalIsWholeAfterItsRunsAreJoined() throws IOException {
        Path root = Files.createTempDirectory("store");
        Random random = new Random(1);
        List<byte[]> records = new ArrayList<>();
        try (LsmStorage storage = new LsmStorage(1 << 22);
                LsmStore store = storage.open(root.resolve("store"), () -> {})) {
            for (int flush = 0; flush < 34; flush++) {
                for (int i = random.nextInt(64, 1_200); i > 0; i--) {
                    records.add(new byte[random.nextInt(150)]);
                    random.nextBytes(records.getLast());
                    store.append(records.getLast());
                }
                store.export(root.resolve("at" + flush)).join();
            }
            store.settle();
            store.export(root.resolve("last")).join();
            assertThat(Disk.list(root.resolve("last"))).hasSizeLessThan(20);
            store.restore(root.resolve("last"));
            for (int i = 0; i < records.size(); i++) {
                int any = random.nextInt(records.size());
                assertThat(store.read(i + 1L)).isEqualTo(records.get(i));
                assertThat(store.read(any + 1L)).isEqualTo(records.get(any));
            }
        }
        Disk.deleteTree(root);
    }

    /** The first merge is long enough to rest, so the deletions are merged beside it and must keep their tombstones. */
    @Example
    void rowsDeletedDuringALongMergeStayDeleted() throws IOException {
        Path root = Files.createTempDirectory("store");
        int rows = 120_000;
        try (LsmStorage storage = new LsmStorage(1 << 26);
                LsmStore store = storage.open(root.resolve("store"), () -> {})) {
            for (int row = 0; row < rows; row++) {
                store.put(Table.ACCOUNTS, key(row), key(row));
                if ((row + 1) % (rows / 3) == 0) store.export(root.resolve("put" + row)).join();
            }
            for (int row = 0; row < 12; row++) {
                store.delete(Table.ACCOUNTS, key(row * 9_000));
                store.export(root.resolve("deleted" + row)).join();
            }
            store.settle();
            store.export(root.resolve("last")).join();
            store.restore(root.resolve("last"));
            for (int row = 0; row < rows; row += 1_000) {
                assertThat(store.get(Table.ACCOUNTS, key(row)))
                        .isEqualTo(row % 9_000 == 0 && row < 12 * 9_000 ? null : key(row));
            }
        }
        Disk.deleteTree(root);
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }

    private static void closeViews(List<CompletableFuture<Void>> background, List<Runnable> closers) {
        background.forEach(CompletableFuture::join);
        closers.forEach(Runnable::run);
    }
}
