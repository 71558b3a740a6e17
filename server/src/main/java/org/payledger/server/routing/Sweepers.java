package org.payledger.server.routing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Both ends of the sweep service: a few nodes, spread over the cluster, read widely split accounts for all. */
final class Sweepers {
    private static final int SWEEPERS = 16;
    private static final int DEPUTIES = 2;
    /** After this the asking node turns to the next deputy. */
    private static final long PATIENCE_MILLIS = 1_000;

    private final Network network;
    private final Supplier<List<Integer>> nodes;

    /** Takes a supplier of the active nodes, sorted by zone so that a sweeper's deputies are in other zones. */
    Sweepers(Network network, Supplier<List<Integer>> nodes) {
        this.network = network;
        this.nodes = nodes;
    }

    /** The place, among so many nodes, of the one that sweeps for a slot. */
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
     * Fails with {@link Unavailable} if neither the sweeper nor a deputy answers. If each asker then swept for itself,
     * a slow sweeper would multiply the load of every shard.
     */
    CompletableFuture<byte[]> ask(int slot, byte[] request) {
        return ask(nodes.get(), slot, request, 0).exceptionally(_ -> {
            throw new Unavailable("some of the account's shards did not answer", false);
        });
    }

    private CompletableFuture<byte[]> ask(List<Integer> all, int slot, byte[] request, int deputy) {
        int node = all.get((of(slot, all.size()) + deputy * all.size() / (DEPUTIES + 1)) % all.size());
        return network.call(node, Service.SWEEP, Lane.FRAMES, request, PATIENCE_MILLIS).exceptionallyCompose(
                failure -> deputy == DEPUTIES
                        || (failure instanceof CallFailed call && call.reason() == CallFailed.Reason.REFUSED)
                                ? CompletableFuture.failedFuture(failure)
                                : ask(all, slot, request, deputy + 1));
    }
}
