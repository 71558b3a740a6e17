package org.payledger.server.routing;

import java.util.concurrent.CompletableFuture;
import org.payledger.server.host.log.Caller;

/** Reaches any node's replica of a shard. Any loop may call it, and outcomes arrive on any loop. */
interface Replicas {
    /** How long a frame's reply is waited for, over all attempts. */
    long DEADLINE_MILLIS = 3_000;

    /** Makes one attempt. A node that cannot be reached counts as one that does not lead. */
    void submit(int node, ShardRequest.Submit request, Caller caller);

    /** Completes with true as soon as the node leads the shard, or with false after a short wait. Never fails. */
    CompletableFuture<Boolean> whenLeading(int node, int shard);

}
