package org.payledger.server.routing;

import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.server.host.Caller;
import org.payledger.server.host.Frame;

/** Reaches one node's replica of a shard. Thread-safe, and never blocks. */
public interface Courier {
    /** How long a gateway waits for a frame's reply, over all attempts. */
    long DEADLINE_MILLIS = 3_000;

    /** Makes one attempt. A node that cannot be reached counts as one that does not lead. */
    void deliver(int node, int shard, Access access, Frame frame, Caller caller);

    /** Completes with true as soon as the node leads the shard, or with false after a short wait. Never fails. */
    CompletableFuture<Boolean> whenLeading(int node, int shard);

    /** Asks the node that sweeps for a slot. Fails if neither it nor a deputy answers. */
    CompletableFuture<byte[]> sweep(int slot, byte[] request);
}
