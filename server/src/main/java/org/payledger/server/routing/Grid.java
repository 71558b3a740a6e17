package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntSupplier;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/**
 * Carries frames between nodes. In a large cluster, where direct traffic would thin out to a write for each call, the
 * nodes form a square grid, and a frame goes along its sender's row and then along its receiver's column. A node then
 * talks to about twice the square root of the others. A relay that fails or falls silent is bypassed, so a frame may
 * arrive twice. Thread-safe.
 */
final class Grid {
    private static final int LEAST_NODES = 40;
    private static final long SILENCE_MILLIS = 150;
    private static final long SHUN_NANOS = MILLISECONDS.toNanos(5_000);

    private static final class Relay {
        volatile long heardNanos = System.nanoTime();
        volatile long shunnedUntilNanos = heardNanos;
    }

    private final Network network;
    private final IntSupplier nodes;
    private final ScheduledExecutorService timer;
    private final Map<Integer, Relay> relays = new ConcurrentHashMap<>();

    /** Takes a supplier of how many node numbers have been given out. */
    Grid(Network network, IntSupplier nodes, ScheduledExecutorService timer) {
        this.network = network;
        this.nodes = nodes;
        this.timer = timer;
        network.serve(Service.RELAY, (_, request, responder) -> direct(ByteBuffer.wrap(request).getInt(),
                Arrays.copyOfRange(request, Integer.BYTES, request.length)).whenComplete((reply, failure) -> {
                    if (failure == null) responder.reply(reply);
                    else
                        responder.reply(new byte[0]);
                }));
    }

    /** The node between two others, or the receiver if there is none. */
    static int corner(int from, int to, int nodes) {
        int width = (int) Math.ceil(Math.sqrt(nodes));
        int corner = from / width * width + to % width;
        return corner == from || corner >= nodes ? to : corner;
    }

    /** Calls a node's shard service, whose replies are never empty. */
    CompletableFuture<byte[]> call(int node, byte[] request) {
        int count = nodes.getAsInt();
        int via = count < LEAST_NODES ? node : corner(network.self(), node, count);
        if (via == node) return direct(node, request);
        Relay relay = relays.computeIfAbsent(via, _ -> new Relay());
        long sentNanos = System.nanoTime();
        if (sentNanos - relay.shunnedUntilNanos < 0) return direct(node, request);

        // Empty says that the relay was of no use.
        var relayed = new CompletableFuture<byte[]>();
        Runnable shun = () -> {
            if (relayed.complete(new byte[0])) relay.shunnedUntilNanos = System.nanoTime() + SHUN_NANOS;
        };
        var watch = timer.scheduleWithFixedDelay(() -> {
            if (System.nanoTime() - relay.heardNanos >= MILLISECONDS.toNanos(SILENCE_MILLIS)) shun.run();
        }, SILENCE_MILLIS, SILENCE_MILLIS, MILLISECONDS);
        network.call(via, Service.RELAY, Lane.FRAMES,
                ByteBuffer.allocate(Integer.BYTES + request.length).putInt(node).put(request).array(),
                Courier.DEADLINE_MILLIS).whenComplete((reply, failure) -> {
                    watch.cancel(false);
                    if (failure != null) {
                        shun.run();
                    } else {
                        relay.heardNanos = System.nanoTime();
                        relayed.complete(reply);
                    }
                });
        return relayed.thenCompose(
                reply -> reply.length > 0 ? CompletableFuture.completedFuture(reply) : direct(node, request));
    }

    private CompletableFuture<byte[]> direct(int node, byte[] request) {
        return network.call(node, Service.SHARD, Lane.FRAMES, request, Courier.DEADLINE_MILLIS);
    }
}
