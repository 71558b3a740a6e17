package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Destinations.Aim;
import tools.jackson.databind.JsonNode;

/**
 * Keeps as many streams open as the calls can fill packets for, and gives each call to one. That is three for a quiet
 * client, and one for each node for a busy one. A client that has been idle for a while has none.
 *
 * <p>Where most nodes lead no shard, they have the time to read calls, and the leaders have none. A busy client
 * then looks for those <em>followers</em>, keeps streams to them alone, and sends a call to one of its own shard if it can.
 * It stops if they fall behind, so that all nodes share the work.
 */
final class Streams {
    private static final Duration TICK = Duration.ofMillis(25);
    /** A command that makes a call or two has no use for a stream. */
    private static final int CALLS_TO_START = 8;
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int FEWEST = 3;
    private static final int MOST = 128;
    /** Calls a second, or unanswered, that earn a stream to one more node. The first is 16 to a packet. */
    private static final int RATE_FOR_NODE = 2_000;
    private static final int LOAD_FOR_NODE = 512;
    /** One thread of a node reads a stream, so at this rate a node gets another. */
    private static final int RATE_FOR_THREAD = 40_000;
    /** Calls a second that earn a stream to one more follower, which is eight to a packet. */
    private static final int RATE_FOR_FOLLOWER = 1_000;
    /** How long a client goes on using all nodes after the reason has passed, and waits to ask a node again. */
    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_SCOUTS = 4;
    private static final int TICKS_IN_RATE = 16;
    private static final double DEMAND_KEPT_IN_TICK = 0.995;
    private static final int SILENCES_TO_OPEN = 4;
    private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long FAILED_LAST = 1L << Integer.SIZE;
    private static final long SILENT = 2 * FAILED_LAST;
    private static final long REJECTED = 4 * FAILED_LAST;

    /** The place of one stream. */
    private static final class Lane {
        final URI node;
        @Nullable
        Stream stream;
        /** Its last stream never opened, so the next one takes no other's place until it has. */
        boolean doubted;
        long restNanos = FIRST_REST_NANOS;
        long restUntilNanos = System.nanoTime();
        /** When its node may next be asked whether it is a follower. */
        long scoutAfterNanos = restUntilNanos;

        Lane(URI node) {
            this.node = node;
        }

        boolean follows() {
            return stream != null && Aim.FOLLOWER.isMetBy(stream.routes());
        }
    }

    private final Transport transport;
    private final String authorization;
    private final int urls;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Runnable> whenOpen = new ArrayList<>();
    private final LongAdder calls = new LongAdder();
    private final AtomicBoolean ticking = new AtomicBoolean();
    private volatile Destinations destinations = Destinations.NONE;
    private long tickNanos = System.nanoTime();
    /** Whether any stream has opened. After that, one that is slow to open is taken for a busy node's, not a gateway's. */
    private boolean offered;
    private long calledNanos;
    private long callsSeen;
    /** Calls a second, smoothed so that one burst opens no streams. */
    private double rate;
    /** The streams that the calls have earned. It rises at once, and falls over some seconds. */
    private double demand;
    private int shards;
    /** Likewise the streams to followers, which count once they are more than a quiet client has. */
    private double followerDemand;
    private long allNodesUntilNanos = tickNanos;

    Streams(Transport transport, List<URI> nodes, String authorization) {
        this.transport = transport;
        this.authorization = authorization;
        // Each client has its own order, so that many of them cover a large cluster evenly.
        List<URI> order = new ArrayList<>(nodes);
        Collections.shuffle(order);
        urls = order.size();
        for (int i = 0; i < Math.max(MOST, urls); i++)
            lanes.add(new Lane(order.get(i % urls)));
    }

    /** Has a task run whenever there is a stream after there was none. */
    synchronized void whenOpen(Runnable task) {
        whenOpen.add(task);
    }

    /** Sends a call, unless no stream is open to a node that has not rejected it. */
    boolean offer(Errand errand) {
        calls.increment();
        if (!ticking.get() && calls.sum() >= CALLS_TO_START && transport.surroundings().streamTls() != null
                && ticking.compareAndSet(false, true)) {
            transport.execute(this::tick);
        }
        Stream stream = choose(errand);
        if (stream != null) stream.add(errand);
        return stream != null;
    }

    private @Nullable Stream choose(Errand errand) {
        Destinations known = destinations;
        Stream nearest = known.of(errand);
        if (nearest != null && cost(nearest, errand) < FAILED_LAST) return nearest;
        List<Stream> open = known.streams();
        if (open.isEmpty()) return null;
        // Of two at random, take the less busy. Look further only if neither will do.
        int first = ThreadLocalRandom.current().nextInt(open.size());
        Stream best = null;
        long least = REJECTED;
        for (int i = 0; i < open.size() && (i < 2 || least >= FAILED_LAST); i++) {
            Stream stream = open.get((first + i) % open.size());
            long cost = cost(stream, errand);
            if (cost < least) {
                best = stream;
                least = cost;
            }
        }
        return best;
    }

    private static long cost(Stream stream, Errand errand) {
        if (stream.isClosed() || errand.call.rejectedBy().contains(stream.node)) return REJECTED;
        return stream.load() + (stream.isSilent() ? SILENT : 0)
                + (stream.node.equals(errand.lastNode()) ? FAILED_LAST : 0);
    }

    private void tick() {
        List<Stream> streams = streams();
        streams.forEach(Stream::watch);
        boolean needed = measure(streams);
        arrange();
        if (destinations.streams().stream().anyMatch(stream -> !stream.isSilent())) {
            for (Stream stream : streams) {
                if (stream.isSilent()) stream.sendElsewhere();
            }
        }
        if (needed || !streams.isEmpty()) {
            transport.probe();
            transport.after(TICK, this::tick);
        } else {
            ticking.set(false);
        }
    }

    private synchronized List<Stream> streams() {
        List<Stream> streams = new ArrayList<>();
        for (Lane lane : lanes) {
            if (lane.stream != null) streams.add(lane.stream);
        }
        return streams;
    }

    /** Works out the demand, and returns whether there is any. */
    private synchronized boolean measure(List<Stream> streams) {
        long nowNanos = System.nanoTime();
        long made = calls.sum() - callsSeen;
        rate += (made * 1e9 / Math.max(TICK.toNanos(), nowNanos - tickNanos) - rate) / TICKS_IN_RATE;
        callsSeen += made;
        tickNanos = nowNanos;
        int load = 0;
        // One URL may be a load balancer's, with many nodes behind it.
        int nodes = urls;
        for (Stream stream : streams) {
            if (!stream.isSilent()) load += stream.load();
            nodes = Math.max(nodes, stream.routes().path("nodes").intValue(0));
            shards = stream.routes().path("shards").intValue(shards);
        }
        int followers = nodes - shards;
        boolean mayChoose = nodes == urls && shards > 0 && followers > shards && rate < RATE_FOR_THREAD * followers;
        followerDemand = mayChoose ? Math.max(rate / RATE_FOR_FOLLOWER, DEMAND_KEPT_IN_TICK * followerDemand) : 0;
        if (load > LOAD_FOR_NODE * nodes) allNodesUntilNanos = nowNanos + STEADY_NANOS;
        if (made > 0 || load > 0) calledNanos = nowNanos;
        double earned = Math.max(Math.min(nodes, Math.max(rate / RATE_FOR_NODE, (double) load / LOAD_FOR_NODE)),
                nodes * Math.floor(rate / nodes / RATE_FOR_THREAD));
        demand = nowNanos - calledNanos > IDLE_NANOS
                ? 0
                : Math.max(Math.max(FEWEST, earned), DEMAND_KEPT_IN_TICK * demand);
        return demand > 0;
    }

    /** Opens and retires streams. A silent one does not count, so that another takes its place, up to twice as many. */
    private synchronized void arrange() {
        int wanted = (int) Math.min(MOST, Math.ceil(demand));
        int well = 0;
        int kept = 0;
        List<Stream> open = new ArrayList<>();
        // A second stream to a node is no stand-in for one to a node that is down.
        int reach = Math.max(wanted, urls);
        long nowNanos = System.nanoTime();
        int followersWanted = (int) Math.min(Math.min(MOST, urls - shards), Math.ceil(followerDemand));
        int followers = 0;
        boolean toFollowers = followerDemand > FEWEST && nowNanos - allNodesUntilNanos >= 0;
        boolean seeking = toFollowers && destinations.followers() < followersWanted;
        int scouts = 0;
        for (int i = 0; i < lanes.size(); i++) {
            Lane lane = lanes.get(i);
            boolean keep = (toFollowers && lane.follows() && followers < followersWanted)
                    || ((seeking || !toFollowers) && i < reach && well < wanted && kept < 2 * wanted);
            boolean scout = seeking && !keep && i < urls && maySendScout(lane, scouts, nowNanos);
            Stream stream = tend(lane, keep || scout);
            if (scout && stream != null && stream.quietNanos() < transport.silence().toNanos()) scouts++;
            if (stream == null || !keep || (lane.doubted && !stream.hasOpened())) continue;
            kept++;
            if (!stream.isSilent()) well++;
            if (!stream.isSilent() && lane.follows()) followers++;
            if (stream.hasOpened()) open.add(stream);
        }
        boolean first = destinations.streams().isEmpty() && !open.isEmpty();
        List<JsonNode> routes = open.stream().map(Stream::routes).toList();
        boolean mostLead = 4 * routes.stream().filter(Aim.LEADER::isMetBy).count() >= 3L * open.size();
        Aim aim = toFollowers ? Aim.FOLLOWER : mostLead ? Aim.LEADER : Aim.ANY_NODE;
        if (!destinations.isFor(open, routes, aim)) destinations = new Destinations(open, routes, aim);
        if (first) whenOpen.forEach(transport::execute);
    }

    /** A scout is a stream that only finds out whether its node is a follower. One that is under way is let finish. */
    private static boolean maySendScout(Lane lane, int scouts, long nowNanos) {
        if (lane.stream == null) return scouts < MOST_SCOUTS && nowNanos - lane.scoutAfterNanos >= 0;
        lane.scoutAfterNanos = nowNanos + STEADY_NANOS;
        return !lane.stream.hasOpened() || lane.follows();
    }

    private @Nullable Stream tend(Lane lane, boolean keep) {
        Stream stream = lane.stream;
        if (stream != null) {
            offered |= stream.hasOpened();
            long patienceNanos = offered ? transport.attemptNanos(0) : SILENCES_TO_OPEN * transport.silence().toNanos();
            boolean stuck = !stream.hasOpened() && stream.quietNanos() > patienceNanos;
            if (!keep || stuck) stream.retire();
            if (!stream.isClosed()) return stream;
            lane.stream = null;
            lane.doubted = !stream.hasOpened();
            // A URL that connects but gives no stream is probably a gateway that never will, so it is asked ever less.
            lane.restNanos = stream.hasConnected() && !offered
                    ? Math.min(LONGEST_REST_NANOS, 2 * lane.restNanos)
                    : FIRST_REST_NANOS;
            lane.restUntilNanos = System.nanoTime() + (stream.hasOpened() ? TICK.toNanos() : lane.restNanos);
        }
        if (keep && System.nanoTime() - lane.restUntilNanos >= 0 && transport.nodes().isWell(lane.node)) {
            Stream fresh = new Stream(lane.node, transport, this::arrange);
            lane.stream = fresh;
            fresh.start(authorization);
        }
        return lane.stream;
    }
}
