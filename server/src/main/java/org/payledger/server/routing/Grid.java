package org.payledger.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.payledger.net.CallFailed;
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
    private static final long TICK_MILLIS = 50;
    /** Silence is counted in ticks, so that a pause of this node is not held against a relay. */
    private static final int TICKS_TO_PROBE = 2;
    private static final int TICKS_TO_SHUN = 6;
    private static final int TICKS_TO_RETRY = 40;
    /** As a request, asks whether the relay is alive. As a reply, says that it was of no use. */
    private static final byte[] NOTHING = {};

    private static final class Carried {
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    }

    private final Network network;
    private final IntSupplier nodes;
    private final Map<Integer, Relay> relays = new ConcurrentHashMap<>();

    /** Takes a supplier of how many node numbers have been given out. */
    Grid(Network network, IntSupplier nodes, ScheduledExecutorService timer) {
        this.network = network;
        this.nodes = nodes;
        timer.scheduleWithFixedDelay(() -> relays.values().forEach(Relay::tick), TICK_MILLIS, TICK_MILLIS,
                MILLISECONDS);
        network.serve(Service.RELAY, (_, request, responder) -> pass(request)
                .whenComplete((reply, failure) -> responder.reply(failure == null ? reply : NOTHING)));
    }

    /** The node between two others, or the receiver if there is none. */
    static int corner(int from, int to, int nodes) {
        int width = (int) Math.ceil(Math.sqrt(nodes));
        int corner = from / width * width + to % width;
        return corner == from || corner >= nodes ? to : corner;
    }

    /**
     * Calls a node's shard service, whose replies are never empty.
     *
     * @param lane for a direct call
     * @param replacement the request to send in place of one that a relay may still deliver
     */
    CompletableFuture<byte[]> call(int node, Lane lane, byte[] request, Supplier<byte[]> replacement,
            long timeoutMillis) {
        int count = nodes.getAsInt();
        int via = count < LEAST_NODES ? node : corner(network.self(), node, count);
        Relay relay = via == node ? null : relays.computeIfAbsent(via, Relay::new);
        if (relay == null || relay.shunned) return network.call(node, Service.SHARD, lane, request, timeoutMillis);
        return relay.carry(node, request, timeoutMillis).thenCompose(reply -> reply.length > 0
                ? completedFuture(reply)
                : network.call(node, Service.SHARD, lane, replacement.get(), timeoutMillis));
    }

    /** A lost zone silences a third of the relays. Many more mean overload, which direct calls would make worse. */
    private boolean fewAreShunned() {
        return relays.values().stream().filter(relay -> relay.shunned).count() < Math.sqrt(nodes.getAsInt()) * 0.4;
    }

    private CompletableFuture<byte[]> pass(byte[] request) {
        if (request.length == 0) return completedFuture(NOTHING);
        return network.call(ByteBuffer.wrap(request).getInt(), Service.SHARD, Lane.FRAMES,
                Arrays.copyOfRange(request, Integer.BYTES, request.length), Courier.DEADLINE_MILLIS);
    }

    /** Another node as a relay. A slow receiver silences it too, so it is probed before it is shunned. It
     * is used again once it answers. */
    private final class Relay {
        private final int node;
        private final Set<Carried> waiting = ConcurrentHashMap.newKeySet();
        private final AtomicInteger silentTicks = new AtomicInteger();
        private volatile boolean shunned;

        Relay(int node) {
            this.node = node;
        }

        CompletableFuture<byte[]> carry(int to, byte[] request, long timeoutMillis) {
            var carried = new Carried();
            waiting.add(carried);
            send(ByteBuffer.allocate(Integer.BYTES + request.length).putInt(to).put(request).array(), timeoutMillis)
                    .whenComplete((reply, failure) -> {
                        waiting.remove(carried);
                        if (failure == null) carried.reply.complete(reply);
                        else if (failure instanceof CallFailed call && call.reason() == CallFailed.Reason.TIMED_OUT)
                            carried.reply.completeExceptionally(failure);
                        else
                            shun(carried);
                    });
            return carried.reply;
        }

        void tick() {
            if (waiting.isEmpty() && !shunned) {
                silentTicks.set(0);
                return;
            }
            int ticks = silentTicks.incrementAndGet();
            if (ticks == (shunned ? TICKS_TO_RETRY : TICKS_TO_PROBE)) send(NOTHING, Courier.DEADLINE_MILLIS);
            if (ticks >= TICKS_TO_SHUN && (shunned || fewAreShunned())) waiting.forEach(this::shun);
            if (ticks >= TICKS_TO_RETRY) silentTicks.set(0);
        }

        private CompletableFuture<byte[]> send(byte[] request, long timeoutMillis) {
            var reply = network.call(node, Service.RELAY, Lane.FRAMES, request, timeoutMillis);
            reply.thenRun(() -> {
                silentTicks.set(0);
                shunned = false;
            });
            return reply;
        }

        private void shun(Carried carried) {
            waiting.remove(carried);
            if (carried.reply.isDone()) return;
            shunned = true;
            carried.reply.complete(NOTHING);
        }
    }
}
