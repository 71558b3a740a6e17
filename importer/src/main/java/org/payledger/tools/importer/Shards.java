package org.payledger.tools.importer;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.storage.DurableStore;
import org.payledger.storage.MemoryLimits;
import org.payledger.storage.Storage;
import org.payledger.storage.files.Disk;

/** The shards that are being built, with their stores and a thread for each. Closing it drops whatever has not been committed. */
final class Shards implements AutoCloseable {
    private static final Duration ROOM_POLL = Duration.ofMillis(5);

    final SlotMap slots;
    private final WorkDirectory work;
    private final List<Integer> numbers;
    /** A shard may wait for another within a step, so none may have to wait for a thread. */
    private final ExecutorService threads = Executors
            .newCachedThreadPool(Thread.ofPlatform().daemon().name("import-", 0).factory());
    private final List<DurableStore> opened = new CopyOnWriteArrayList<>();
    private List<Stores> stores = List.of();
    private List<ShardBuilder> builders = List.of();

    private record Stores(DurableStore rows, DurableStore index) {}

    private Shards(WorkDirectory work, SlotMap slots) {
        this.work = work;
        this.slots = slots;
        numbers = IntStream.range(0, slots.shards()).boxed().toList();
    }

    /** Opens them as they were when a file was committed. They take the memory that a node with this heap would. */
    static Shards open(WorkDirectory work, ClusterMap map, int file) throws IOException {
        var shards = new Shards(work, map.genesis());
        long memory = MemoryLimits.defaultBufferBytes();
        Storage storage = Storage.create(memory, memory, new SecureRandom());
        try {
            shards.stores = AllAtOnce.runToTheEnd(shards.numbers, shards.threads, shard -> new Stores(
                    shards.open(storage, WorkDirectory.rowsOf(shard), file),
                    shards.open(storage, WorkDirectory.indexOf(shard), file)));
            shards.builders = shards.numbers.stream().map(shard -> new ShardBuilder(shard, map.rules(), map.genesis(),
                    shards.stores.get(shard).rows, shards.stores.get(shard).index)).toList();
            return shards;
        } catch (IOException | RuntimeException e) {
            shards.close();
            throw e;
        }
    }

    /** A store may be ahead, if a crash came between its checkpoint and the commit. */
    private DurableStore open(Storage storage, String name, int file) throws IOException {
        if (file == 0) Disk.deleteTree(work.store(name));
        DurableStore store = storage.openWithWorkers(work.store(name), threads);
        opened.add(store);
        if (store.checkpointIndex() != file) store.restore(work.checkpoint(file).resolve(name));
        return store;
    }

    List<ShardBuilder> all() {
        return builders;
    }

    /** Runs a step on every shard at once, and returns when all have ended. Of several bad lines it throws the first. */
    <T> List<T> map(Function<ShardBuilder, T> step) {
        List<CompletableFuture<T>> running = builders.stream()
                .map(builder -> CompletableFuture.supplyAsync(() -> step.apply(builder), threads)).toList();
        List<Throwable> failures = new ArrayList<>();
        for (CompletableFuture<T> each : running) {
            if (each.handle((_, failure) -> failure != null).join()) failures.add(each.exceptionNow());
        }
        failures.sort(Comparator.comparingLong(failure -> failure instanceof BadLine bad ? bad.line : 0));
        if (failures.isEmpty()) return running.stream().map(CompletableFuture::join).toList();
        throw failures.getFirst() instanceof RuntimeException failure
                ? failure
                : new IllegalStateException(failures.getFirst());
    }

    void each(Consumer<ShardBuilder> step) {
        map(builder -> {
            step.accept(builder);
            return true;
        });
    }

    /** On a shard's thread: saves it, and waits until its stores' flushes and merges have kept up. That bounds their memory. */
    void rest(ShardBuilder builder) {
        builder.save();
        Stores own = stores.get(builder.number);
        for (DurableStore store : List.of(own.rows, own.index)) {
            while (!store.hasRoom(() -> {}) || store.congested()) {
                if (store.mergeFailure() != null) throw Objects.requireNonNull(store.mergeFailure());
                LockSupport.parkNanos(ROOM_POLL.toNanos());
            }
        }
    }

    /** Makes every store durable as it is after a file. That is committed only once the work directory says so. */
    void checkpoint(int file) throws IOException {
        Path directory = work.checkpoint(file);
        Disk.deleteTree(directory);
        Disk.createDirectories(directory);
        each(builder -> {
            builder.save();
            Stores own = stores.get(builder.number);
            CompletableFuture.allOf(own.rows.checkpoint(file, directory.resolve(WorkDirectory.rowsOf(builder.number))),
                    own.index.checkpoint(file, directory.resolve(WorkDirectory.indexOf(builder.number)))).join();
        });
    }

    /** Links the shards' rows into a directory, as states that nodes can start from. */
    void export(Path directory) throws IOException {
        Disk.deleteTree(directory);
        Disk.createDirectories(directory);
        each(builder -> stores.get(builder.number).rows.export(directory.resolve(WorkDirectory.rowsOf(builder.number)))
                .join());
    }

    @Override
    public void close() {
        opened.forEach(DurableStore::close);
        threads.close();
    }
}
