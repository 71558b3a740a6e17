package org.payledger.server.routing;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loops;
import org.payledger.server.host.ShardHost;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Caller.Refusal;

/** This node's own replicas, each of which is entered on its loop. */
final class LocalReplicas implements Replicas {
    static final long LEADING_WAIT_MILLIS = 250;

    private final Loops loops;
    private final IntFunction<@Nullable ShardHost> hosts;

    LocalReplicas(Loops loops, IntFunction<@Nullable ShardHost> hosts) {
        this.loops = loops;
        this.hosts = hosts;
    }

    @Override
    public void submit(int node, ShardRequest.Submit request, Caller caller) {
        ShardHost host = hosts.apply(request.shard());
        if (host == null) {
            caller.refuse(Refusal.NOT_LEADER);
        } else {
            host.submit(request.access(), request.frame(), caller);
        }
    }

    @Override
    public CompletableFuture<Boolean> whenLeading(int node, int shard) {
        ShardHost host = hosts.apply(shard);
        return host == null
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.completedFuture(LEADING_WAIT_MILLIS).thenComposeAsync(host::whenLeading,
                        loops.ofShard(shard));
    }

}
