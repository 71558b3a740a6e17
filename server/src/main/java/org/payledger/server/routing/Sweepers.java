package org.payledger.server.routing;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Both ends of the sweep service: a few nodes, spread over the cluster, read widely split accounts for all. */
final class Sweepers {
    private static final int SWEEPERS = 16;
    /** After this the asking node turns to the sweeper's deputy. */
    private static final long PATIENCE_MILLIS = 1_000;

    private final Network network;
    private final IntSupplier nodes;

    /** Takes a supplier of how many node numbers have been given out. */
    Sweepers(Network network, IntSupplier nodes) {
        this.network = network;
        this.nodes = nodes;
    }

    /** The node that sweeps for a slot. */
    static int of(int slot, int nodes) {
        int sweepers = Math.min(SWEEPERS, nodes);
        return slot % sweepers * nodes / sweepers;
    }

    void serve(BackgroundGateway gateway) {
        network.serve(Service.SWEEP, (_, request, responder) -> gateway.call(it -> it.sweep(request))
                .whenComplete((reply, failure) -> {
                    if (failure == null) responder.reply(reply);
                    else
                        responder.refuse(failure.toString());
                }));
    }

    /**
     * Fails with {@link Unavailable} if neither the sweeper nor its deputy answers. If each asker then swept for itself,
     * a slow sweeper would multiply the load of every shard.
     */
    CompletableFuture<byte[]> ask(int slot, byte[] request) {
        int count = nodes.getAsInt();
        int sweeper = of(slot, count);
        return call(sweeper, request)
                .exceptionallyCompose(
                        failure -> failure instanceof CallFailed call && call.reason() == CallFailed.Reason.REFUSED
                                ? CompletableFuture.failedFuture(failure)
                                : call((sweeper + count / 2 + 1) % count, request))
                .exceptionally(_ -> {
                    throw new Unavailable("some of the account's shards did not answer", false);
                });
    }

    private CompletableFuture<byte[]> call(int node, byte[] request) {
        return network.call(node, Service.SWEEP, Lane.FRAMES, request, PATIENCE_MILLIS);
    }
}
