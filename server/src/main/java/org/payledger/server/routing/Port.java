package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.server.host.Caller;
import org.payledger.server.host.Frame;
import org.payledger.server.host.ShardHost;

/**
 * One gateway's way to the shards. A frame is sent again only when another node is found to lead, never merely because
 * its reply is slow, so an overloaded leader gets no extra work. All state belongs to the gateway's thread.
 */
public final class Port implements ShardPort {
    private static final long WATCH_MILLIS = 25;
    /** How long a reply may take before the shard's other holders are asked whether one of them has taken over. */
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(100);
    /** Among many shards each late frame is another's, and asking sooner would triple the calls of a slow cluster. */
    private static final long CROWD_SILENCE_NANOS = MILLISECONDS.toNanos(600);
    private static final int CROWD_SHARDS = 16;
    private static final long DEADLINE_NANOS = MILLISECONDS.toNanos(Courier.DEADLINE_MILLIS);
    /** The deadline while a shard is out of reach, so that its requests do not fill the room that others need. */
    private static final long OUTAGE_DEADLINE_NANOS = MILLISECONDS.toNanos(300);
    /** Unanswered bytes for one shard. New work gets half. */
    private static final int ROUTE_BYTES = 32 << 20;

    private final ScheduledExecutorService thread;
    private final Leaders leaders;
    private final Map<Integer, Route> routes = new HashMap<>();
    private final SequencedSet<Route> watched = new LinkedHashSet<>();
    private long lastId = new SecureRandom().nextLong();
    private boolean watching;

    /** The executor must have exactly one thread. */
    public Port(ScheduledExecutorService thread, Leaders leaders) {
        this.thread = thread;
        this.leaders = leaders;
        leaders.onFound(shard -> soon(() -> {
            Route route = routes.get(shard);
            if (route != null) route.redirect();
        }));
    }

    @Override
    public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
        var delivery = new Delivery(routes.computeIfAbsent(shard, Route::new), access, new Frame(++lastId, frame));
        delivery.route.add(delivery);
        return delivery.reply;
    }

    @Override
    public CompletableFuture<byte[]> delegate(int slot, byte[] request) {
        return leaders.courier().sweep(slot, request).whenCompleteAsync((_, _) -> {}, this::soon);
    }

    @Override
    public void soon(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping, and nobody waits any more.
        }
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        try {
            thread.schedule(task, delayMillis, MILLISECONDS);
        } catch (RejectedExecutionException _) {
            // As above.
        }
    }

    private void watch() {
        long now = System.nanoTime();
        for (Route route : List.copyOf(watched))
            route.watch(now);
        watched.removeIf(route -> route.waiting.isEmpty());
        watching = !watched.isEmpty();
        if (watching) after(WATCH_MILLIS, this::watch);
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
            int size = delivery.frame.size();
            if (size > ShardHost.MAX_FRAME_BYTES
                    || bytes + size > (delivery.access == Access.START ? ROUTE_BYTES / 2 : ROUTE_BYTES)) {
                soon(() -> delivery.reply.completeExceptionally(overloaded()));
                return;
            }
            waiting.add(delivery);
            bytes += size;
            watched.add(this);
            if (!watching) after(WATCH_MILLIS, Port.this::watch);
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
            long silenceNanos = routes.size() < CROWD_SHARDS ? SILENCE_NANOS : CROWD_SILENCE_NANOS;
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
            if (removed) bytes -= delivery.frame.size();
            return removed;
        }

        Unavailable overloaded() {
            return new Unavailable("shard " + shard + " has too much waiting", true);
        }
    }

    /** One frame, over all attempts. */
    private final class Delivery {
        private final Route route;
        private final Access access;
        private final Frame frame;
        private final long sinceNanos = System.nanoTime();
        private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private int sentTo = Leaders.UNKNOWN;
        private int attempts;

        Delivery(Route route, Access access, Frame frame) {
            this.route = route;
            this.access = access;
            this.frame = frame;
        }

        void sendTo(int node) {
            sentTo = node;
            int attempt = ++attempts;
            leaders.courier().deliver(node, route.shard, access, frame, new Caller() {
                @Override
                public void reply(byte[] replies) {
                    soon(() -> {
                        route.answered();
                        if (route.remove(Delivery.this)) reply.complete(replies);
                    });
                }

                @Override
                public void refuse(Refusal why) {
                    soon(() -> {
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
