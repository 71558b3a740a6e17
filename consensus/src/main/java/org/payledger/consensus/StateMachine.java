package org.payledger.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a replica drives. Calls to {@link #restore}, {@link #apply} and {@link #checkpoint}, and the tasks given to
 * {@link Replica#read} and {@link Replica#readLocal}, never overlap, and each sees the effects of the one before. They
 * need not come on one thread. A throw from any of them halts the replica.
 *
 * @param <A> what the proposer of an entry attaches to it, such as the callers who wait for its result
 */
public interface StateMachine<A> {
    /**
     * Discards all state and continues from a checkpoint, or from nothing if it is null. Every start of a replica
     * begins with this call, and it comes again whenever a checkpoint arrives from a peer. The directory is deleted
     * later, so link its files elsewhere, and never change them.
     */
    void restore(@Nullable Path checkpoint) throws IOException;

    /**
     * Applies a committed entry. Indexes rise, with gaps. The buffer is valid only during the call.
     *
     * @param attachment present only on the replica that proposed the entry, and only if it was not abandoned;
     *        it is not abandoned afterwards, even if this call throws
     */
    void apply(long index, ByteBuffer entry, @Nullable A attachment);

    /**
     * Captures the state as of the last entry applied, and returns without waiting for the disk. The future completes
     * when the directory, which exists and is empty, holds that state as synced files that never change again. Hard
     * links are best. It may have subdirectories. Only one checkpoint runs at a time.
     */
    CompletableFuture<?> checkpoint(Path directory);

    /**
     * Says that {@link #apply} will not get this attachment. Its entry may be committed all the same, so the outcome
     * is unknown. Called on any thread, and must not block.
     */
    void abandon(A attachment);

    /** Says that the replica's phase or leader has changed. Called on any thread, in order, and must not block. */
    void changed(ReplicaStatus status);
}
