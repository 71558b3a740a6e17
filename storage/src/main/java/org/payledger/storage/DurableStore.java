package org.payledger.storage;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;

/**
 * One replica's store on disk. One thread at a time, its owner, calls it, unless a method says otherwise. Damage is thrown as
 * {@link DamagedStore}, and a failing or full disk as {@link java.io.UncheckedIOException}; either may surface at a
 * later call than the one that caused it. A read that throws changes nothing. After any other call has, close the store.
 *
 * <p>A <b>checkpoint directory</b> is flat and holds only immutable files, hard-linked from the store, so it must be
 * on the store's file system. A file's name fixes its contents, in every store and for ever, so a copier may skip the
 * names that it already has. The caller owns the directory and may rename or delete it, or add files of its own.
 */
public interface DurableStore extends Store, AutoCloseable {
    /** The log index of the last finished checkpoint or restore; 0 for a new store. Any thread may ask. */
    long checkpointIndex();

    /**
     * Makes everything written so far durable, as the state at a log index, and links it into {@code directory},
     * which is created if it is missing. Returns at once; later writes are not included. Checkpoints finish in order,
     * on the owner's thread. A restore or a close fails those that have not finished.
     *
     * @param isUnvouched whether the state holds writes that the owner has yet to see confirmed. See {@link #openedUnvouched}
     */
    CompletableFuture<Void> checkpoint(long logIndex, Path directory, Integrity.Handover proof, boolean isUnvouched);

    /** What was said of the checkpoint directory that it was opened at, or last restored. It is false for an export, and for those of earlier releases. */
    boolean openedUnvouched();

    /** A checkpoint that carries no proof. */
    default CompletableFuture<Void> checkpoint(long logIndex, Path directory) {
        return checkpoint(logIndex, directory, Integrity.Handover.NEVER, false);
    }

    /**
     * Like {@link #checkpoint}, but the copy holds log index 0 and does not become the state at which this store
     * opens. So it may be taken in the middle of a log entry, as a backup does.
     */
    CompletableFuture<Void> export(Path directory);

    /**
     * Has later checkpoints, but never an export, hold the summaries of sealed keys too. No manifest lists those, and release 0.5.0
     * has no use for them. A copy may leave them out, and {@link #restore} then makes them again if it needs them.
     */
    void shareSummaries();

    /**
     * Replaces the whole state with a checkpoint directory's, atomically and durably, after checking every file that
     * the store does not already hold. The directory is left as it is. Open views keep the old state. It blocks.
     */
    void restore(Path directory);

    /**
     * The state as it is now, for another thread to read. Cheap. Close it soon: it pins memory and files. If it pins too
     * much, the store takes it back, and its reads throw {@link ViewTakenBack}.
     */
    StoreView view();

    /** A view for answers. Like the store itself, it {@linkplain Integrity#checkEachRead may check} the rows that it reads. */
    StoreView checkedView();

    /** A checked view for a few reads that may come again. It shares the cache that {@link #fetch} fills. */
    StoreView cachingView();

    /** A check of every file that the store uses, or would open after a restart, for another thread to run. Cheap. */
    FileCheck checkFiles();

    /** That of the present state. Any thread may ask. */
    Integrity integrity();

    /** A check for another thread to run. Cheap. */
    Integrity.MemoryCheck checkMemory();

    /**
     * Whether flushes, and the closing of views, have kept up with writes. If not, the owner must write no more until {@code wake} has run, for
     * only that bounds the store's memory. Writes themselves never wait.
     */
    boolean hasRoom(Runnable wake);

    /**
     * Runs some reads on a worker, against a view, and then {@code wake} on the owner's thread. The same reads of the
     * store are then answered from memory, as far as the cache reaches. What the reads throw is dropped, since the
     * owner's own will throw it again. If the disk has failed them twice, it is not asked a third time.
     */
    void fetch(Consumer<StoreReader> reads, Runnable wake);

    /** Rises whenever a flush or a merge ends, or a filter or an index leaves memory. Reads that needed no disk may then need it. */
    long layerChanges();

    /** Whether the node's filters have outgrown its memory, so that new keys are looked for on disk. Any thread may ask. */
    boolean isShortOfMemory();

    /** Whether a large table is still being read into memory, so that its rows come from disk. Any thread may ask. */
    boolean isLoading();

    /** Has that go on at the owner's priority. Until then it gets only the time that is spare. */
    void hurryLoading();

    /** Whether new work should be refused, because merges are far behind. Any thread may ask. */
    boolean congested();

    /** The damage that a merge has met, or else why merges are failing, or null. The store goes on without them. */
    @Nullable
    RuntimeException mergeFailure();

    /** Any thread may ask. */
    StoreUsage usage();

    /** Drops whatever was written after the last checkpoint, as a crash would. It blocks. */
    @Override
    void close();
}
