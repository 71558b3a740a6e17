package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.server.host.Caller;
import org.payledger.server.host.ShardHost;

/**
 * Delivers frames to the leaders of shards. A frame is sent again only when another node is found to lead, never merely
 * because its reply is slow, so an overloaded leader gets no extra work. All state belongs to one thread.
 */
final class Routes {
    private static final long WATCH_MILLIS = 25;
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(Courier.DEADLINE_MILLIS);
    /** The deadline while a shard is out of reach, so that its requests do not fill the room that others need. */
    private static final long OUTAGE_DEADLINE_NANOS = MILLISECONDS.toNanos(300);
    /** Unanswered bytes for one shard. New work gets half. */
    private static final int ROUTE_BYTES = 32 << 20;

    private final Loop loop;
    private final Leaders leaders;
    private final long silenceNanos;
    private final Map<Integer, Route> routes = new HashMap<>();
    private final SequencedSet<Route> watched = new LinkedHashSet<>();
    private boolean watching;

    /** @param silenceMillis how long a reply may take before another leader is looked for */
    Routes(Loop loop, Leaders leaders, long silenceMillis) {
        this.loop = loop;
        this.leaders = leaders;
        silenceNanos = MILLISECONDS.toNanos(silenceMillis);
        leaders.onFound(shard -> loop.execute(() -> {
            Route route = routes.get(shard);
            if (route != null) route.redirect();
        }));
    }

    /** Returns the frame of replies, or fails with {@link Unavailable}, on this object's thread and never inline. */
    CompletableFuture<byte[]> send(Shipment shipment) {
        var delivery = new Delivery(routes.computeIfAbsent(shipment.shard(), Route::new), shipment);
        delivery.route.add(delivery);
        return delivery.reply;
    }

    private void watch() {
        long now = System.nanoTime();
        for (Route route : List.copyOf(watched))
            route.watch(now);
        watched.removeIf(route -> route.waiting.isEmpty());
        watching = !watched.isEmpty();
        if (watching) loop.after(WATCH_MILLIS, this::watch);
    }

    /** The unanswered frames of one shard, oldest first. */
    private final class Route {
        private final int shard;
        private final SequencedSet<Delivery> waiting = new LinkedHashSet<>();
        private int bytes;
        private long answeredNanos = System.nanoTime();
        private long outageUntilNanos = answeredNanos;

        Route(int shard) {
            this.shard = shard;
        }

        void add(Delivery delivery) {
            int size = delivery.shipment.frame().size();
            if (size > ShardHost.MAX_FRAME_BYTES
                    || bytes + size > (delivery.shipment.access() == Access.START ? ROUTE_BYTES / 2 : ROUTE_BYTES)) {
                loop.execute(() -> delivery.reply.completeExceptionally(overloaded()));
                return;
            }
            waiting.add(delivery);
            bytes += size;
            watched.add(this);
            if (!watching) loop.after(WATCH_MILLIS, Routes.this::watch);
            watching = true;
            int leader = leaders.of(shard);
            if (leader != Leaders.UNKNOWN) delivery.sendTo(leader);
            else if (waiting.size() == 1) leaders.search(shard);
        }

        void redirect() {
            int leader = leaders.of(shard);
            if (leader == Leaders.UNKNOWN) return;
            for (Delivery delivery : waiting) {
                if (delivery.sentTo != leader) delivery.sendTo(leader);
            }
        }

        void watch(long now) {
            while (!waiting.isEmpty()) {
                Delivery oldest = waiting.getFirst();
                if (now - oldest.sinceNanos < (now - outageUntilNanos < 0 ? OUTAGE_DEADLINE_NANOS : DEADLINE_NANOS))
                    break;
                if (answeredNanos - oldest.sinceNanos < 0) outageUntilNanos = now + DEADLINE_NANOS;
                remove(oldest);
                oldest.reply.completeExceptionally(
                        new Unavailable("shard " + shard + " has no leader that answers", false));
            }
            if (waiting.isEmpty()) return;
            if (leaders.of(shard) == Leaders.UNKNOWN || now - waiting.getFirst().sinceNanos > silenceNanos)
                leaders.search(shard);
            redirect();
        }

        void answered() {
            answeredNanos = System.nanoTime();
            outageUntilNanos = answeredNanos;
        }

        boolean remove(Delivery delivery) {
            boolean removed = waiting.remove(delivery);
            if (removed) bytes -= delivery.shipment.frame().size();
            return removed;
        }

        Unavailable overloaded() {
            return new Unavailable("shard " + shard + " has too much waiting", true);
        }
    }

    /** One frame, over all attempts. */
    private final class Delivery {
        private final Route route;
        private final Shipment shipment;
        private final long sinceNanos = System.nanoTime();
        private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private int sentTo = Leaders.UNKNOWN;
        private int attempts;

        Delivery(Route route, Shipment shipment) {
            this.route = route;
            this.shipment = shipment;
        }

        void sendTo(int node) {
            sentTo = node;
            int attempt = ++attempts;
            leaders.courier().deliver(node, shipment, new Caller() {
                @Override
                public void reply(byte[] replies) {
                    loop.execute(() -> {
                        route.answered();
                        if (route.remove(Delivery.this)) reply.complete(replies);
                    });
                }

                @Override
                public void refuse(Refusal why) {
                    loop.execute(() -> {
                        if (attempt == attempts && route.waiting.contains(Delivery.this)) refused(why);
                    });
                }
            });
        }

        private void refused(Caller.Refusal why) {
            if (why == Caller.Refusal.OVERLOADED) {
                route.answered();
                route.remove(this);
                reply.completeExceptionally(route.overloaded());
                return;
            }
            leaders.lost(route.shard, sentTo);
            sentTo = Leaders.UNKNOWN;
            // Later attempts wait for the watch, in case a node says that it leads and then refuses.
            if (attempts == 1) leaders.search(route.shard);
        }
    }
}
