package org.payledger.server.routing;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Both ends of the sweep service: a few nodes, spread over the cluster, read widely split accounts for all. */
final class Sweepers {
    private static final int SWEEPERS = 32;
    /** After this the asking node sweeps for itself. */
    private static final long PATIENCE_MILLIS = 600;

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

    /** Never fails: the result is empty if the sweeper gave no answer. */
    CompletableFuture<Optional<byte[]>> ask(int slot, byte[] request) {
        return network.call(of(slot, nodes.getAsInt()), Service.SWEEP, Lane.FRAMES, request, PATIENCE_MILLIS)
                .handle((reply, _) -> Optional.ofNullable(reply));
    }
}
