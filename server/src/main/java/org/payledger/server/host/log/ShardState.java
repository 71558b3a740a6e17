package org.payledger.server.host.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.StateMachine;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's ledger and the store under it, which are replaced together. Only the replica's own calls change them. */
public final class ShardState {
    private static final Logger LOG = LoggerFactory.getLogger(ShardState.class);
    private static final long QUICKLY_COUNTED_BYTES = 256 << 20;

    public record Open(Shard shard, DurableStore store) {}

    public final StoredFinding finding;
    private final Storage storage;
    private final Loop loop;
    private final Path directory;
    private final Function<Store, Shard> shards;
    private volatile @Nullable Open open;
    private volatile boolean suspect;
    private volatile Object load = new Object();
    private long readingNanos;

    public ShardState(Storage storage, Loop loop, Path directory, Function<Store, Shard> shards) {
        this.storage = storage;
        this.loop = loop;
        this.directory = directory;
        this.shards = shards;
        finding = new StoredFinding(directory.resolve("finding"), loop);
    }

    /** Null until the first restore, and while another runs. */
    public @Nullable Open ifOpen() {
        return open;
    }

    /** Differs after each restore, which may have brought another history. */
    public Object load() {
        return load;
    }

    public Open get() {
        Open current = open;
        if (current == null) throw new IllegalStateException("the store in " + directory + " is not open");
        return current;
    }

    /**
     * Makes the next restore open the store afresh, as a new process would. It reads no more of the files than that, since a
     * replica that no peer can rebuild has to go on beside its damage.
     */
    public void distrust() {
        suspect = true;
    }

    public synchronized void restore(@Nullable Path checkpoint) throws IOException {
        if (checkpoint == null || suspect) close();
        suspect = false;
        load = new Object();
        if (checkpoint == null) Disk.deleteTree(directory);
        Open old = open;
        open = null;
        DurableStore store = old == null ? openStore(checkpoint) : old.store();
        try {
            if (old != null && checkpoint != null) store.restore(checkpoint);
            finding.load();
            Shard shard = shards.apply(store);
            shard.countWith(count -> onWorker(store, count));
            open = new Open(shard, store);
        } finally {
            if (open == null) store.close();
        }
    }

    public void verify(Path checkpoint, String file) throws IOException {
        storage.verify(checkpoint, file);
    }

    /** {@linkplain DurableStore#fetch Fetches} an entry's rows. */
    public void fetch(Consumer<StoreReader> reads, Runnable wake) {
        DurableStore store = get().store();
        long began = loop.nanoTime();
        store.fetch(reads, () -> {
            if (store.isShortOfMemory()) readingNanos += loop.nanoTime() - began;
            wake.run();
        });
    }

    /** How long those have taken while keys were on disk. A replay would have to read them all again. */
    public long readingNanos() {
        return readingNanos;
    }

    /** Prepares a task from the shard as it is now, and runs it on a worker. */
    <T> CompletableFuture<T> onView(Function<Shard, Function<StoreReader, T>> prepare) {
        return onView(Loop.Workers.URGENT, prepare.apply(get().shard()));
    }

    public <T> CompletableFuture<T> onView(Loop.Workers workers, Function<StoreReader, T> task) {
        StoreView view = get().store().view();
        return loop.offload(workers, () -> {
            try (view) {
                return task.apply(view);
            }
        });
    }

    public Integrity integrity() {
        return get().store().integrity();
    }

    public @Nullable Integrity integrityIfOpen() {
        Open current = open;
        return current == null ? null : current.store().integrity();
    }

    /** See {@link Integrity}. Any thread may ask. */
    public boolean isProved() {
        Integrity integrity = integrityIfOpen();
        return integrity != null && integrity.isProved();
    }

    /** Completes with false if the store took its memory back before the check had ended. */
    public CompletableFuture<Boolean> checkMemory(Loop.Workers workers) {
        Integrity.MemoryCheck check = get().store().checkMemory();
        return loop.offload(workers, () -> {
            try (check) {
                check.run();
                return true;
            } catch (ViewTakenBack _) {
                return false;
            }
        });
    }

    /** The journal only grows, and a record holds its time, so no other history has this last record in its place. */
    public StateMachine.Ending ending() {
        StoreView view = get().store().view();
        return checkpoint -> {
            try (view) {
                long last = view.lastPosition();
                return last == 0 || mayHold(checkpoint, last, view.read(last));
            }
        };
    }

    private boolean mayHold(Path checkpoint, long position, byte[] record) throws IOException {
        try {
            return Arrays.equals(record, storage.readJournal(checkpoint, position));
        } catch (DamagedStore _) {
            // Its files have been verified, so that record has left for the archive.
            return true;
        }
    }

    public synchronized void close() {
        Open old = open;
        open = null;
        if (old != null) old.store().close();
    }

    /** A long count yields to payments. A short one is soon over, and a busy core must not starve it. */
    private <T> CompletableFuture<T> onWorker(DurableStore store, Function<StoreReader, T> count) {
        StoreView view = store.view();
        long bytes = store.usage().diskBytes();
        return loop.offload(bytes < QUICKLY_COUNTED_BYTES ? Loop.Workers.URGENT : Loop.Workers.BACKGROUND, () -> {
            try (view) {
                return count.apply(view);
            }
        }).whenComplete((_, failure) -> {
            if (failure != null) LOG.warn("Could not count the balances in {}: {}", directory, failure.toString());
        });
    }

    private DurableStore openStore(@Nullable Path checkpoint) throws IOException {
        Supplier<DurableStore> opening = () -> checkpoint == null
                ? storage.open(directory, loop)
                : storage.openAt(checkpoint, directory, loop);
        try {
            return opening.get();
        } catch (DamagedStore _) {
            // These are only working copies. If the checkpoint is damaged too, restoring it says so.
            Disk.deleteTree(directory);
            return opening.get();
        }
    }
}
