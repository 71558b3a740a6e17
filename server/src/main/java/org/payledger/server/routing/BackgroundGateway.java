package org.payledger.server.routing;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.payledger.ledger.gateway.Gateway;

/** A gateway for the node's own work, with the thread that it belongs to. */
public record BackgroundGateway(Gateway gateway, Executor thread) {
    /** Makes a call from any thread. The result completes on the gateway's, which must not be blocked. */
    public <T> CompletableFuture<T> call(Function<Gateway, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(gateway).thenComposeAsync(call, thread);
    }
}
