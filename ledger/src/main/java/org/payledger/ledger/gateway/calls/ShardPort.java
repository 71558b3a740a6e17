package org.payledger.ledger.gateway.calls;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Frames;

/** How a gateway reaches shards and timers. Every future is completed on the gateway's thread, never inline. */
public interface ShardPort {
    /** How a shard must handle a frame. */
    enum Access {
        /** Through the log. Starts new work, so it is the first to be refused under overload. */
        START,
        /** Through the log. Finishes work that has been paid for. */
        FINISH,
        /** By the leader, after a quorum round that began after the frame arrived. */
        READ
    }

    /**
     * Delivers a frame of calls to the shard's leader and returns the frame of replies. Frames are idempotent, so the
     * port may resend them. It fails with {@link Unavailable} when it gives up, which leaves the outcome unknown.
     */
    CompletableFuture<byte[]> send(int shard, Access access, byte[] frame);

    /** Sends a frame of queries that finish work which has been paid for. It is not refused because its shard lags. */
    default CompletableFuture<byte[]> sendToFinish(int shard, byte[] queries) {
        return send(shard, Access.READ, queries);
    }

    /**
     * Asks for room on the shards that a write needs, which may be one shard twice. Its later steps are not refused for lack of that.
     *
     * @param bytes the size of what it asks of them
     * @return null if it may not begin yet. The applicant then begins or fails later, and never inline
     */
    default Applicant.@Nullable Ticket admit(int shard, int other, int bytes, Applicant applicant) {
        return Applicant.Ticket.FREE;
    }

    /** Whether writes are being admitted by the room of some shard, rather than all at once. */
    default boolean hasTroubledShard() {
        return false;
    }

    /** A frame of no calls, whose reply only shows that its shard answers. */
    static byte[] emptyFrame() {
        Encoder out = new Encoder(16);
        Frames.start(out);
        return out.take();
    }

    /** From how many active parts a read is {@linkplain #delegate delegated}. */
    default int sharedFromParts() {
        return Integer.MAX_VALUE;
    }

    /**
     * Has the node whose turn it is to sweep for a slot answer a request through {@code Gateway.sweep}. It fails with
     * {@link Unavailable} when it gives up.
     */
    CompletableFuture<byte[]> delegate(int slot, byte[] request);

    /** Runs a task on the gateway's thread, after the work that is ready now. This is what batches calls. */
    void soon(Runnable task);

    /** Runs a task on the gateway's thread when a frame for a shard can next leave, which may be inline. */
    default void whenWritable(int shard, Runnable task) {
        task.run();
    }

    /** Runs a task on the gateway's thread after a delay. */
    void after(long delayMillis, Runnable task);
}
