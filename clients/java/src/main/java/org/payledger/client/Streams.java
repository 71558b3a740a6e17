package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Keeps as many streams open as the calls can fill packets for, and gives each call to one. That is three for a quiet
 * client, and one or more for each node for a busy one. A client that has been idle for a while has none.
 *
 * <p>A client that can fill packets for all the cluster's {@link Gateways} keeps a stream to each, and sends a call to its own.
 * One that can fill only some keeps to those, since any other node would pass its calls to a gateway.
 * In a small cluster it stops if they fall behind, so that all nodes share the work.
 *
 * <p>A call that finds no room in any stream's {@link Window} waits in the {@link Backlog}. So does every call in an <b>outage</b>,
 * from the loss of the last stream until some node answers. New streams are then tried often, and so is the oldest call.
 *
 * <p>Streams to nodes outside the leading region stay open, and get calls only while no other is well.
 */
final class Streams {
    static final Duration TICK = Duration.ofMillis(25);
    /** A command that makes a call or two has no use for a stream. */
    private static final int CALLS_TO_START = 8;
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int FEWEST = 3;
    private static final int MOST = 128;
    /** Calls a second, or unanswered, that earn a stream to one more node. The first is 16 to a packet. */
    private static final int RATE_FOR_NODE = 2_000;
    private static final int LOAD_FOR_NODE = 512;
    /**
     * One thread of a node reads a stream, so beyond this rate or load a node with a thread to spare gets another. Fewer
     * and fuller streams cost both ends less.
     */
    private static final int RATE_FOR_THREAD = 75_000;
    private static final int LOAD_FOR_THREAD = 2_048;
    /** Calls a second for each gateway beyond which all nodes share the work. */
    private static final int MOST_RATE_FOR_GATEWAY = 40_000;
    /** Calls a second for each gateway at which they are used, which is four to a packet. */
    private static final int RATE_FOR_GATEWAY = 500;
    /** A client uses all gateways, or at least this many, so that no few of them get the calls of several. */
    private static final int FEWEST_GATEWAYS = 8;
    /** Unanswered calls for each gateway beyond which they have fallen behind. Using all nodes doubles the waits, and that alone must not reach it. */
    private static final int LOAD_FOR_GATEWAY = 2_048;
    /** In a larger cluster, the other nodes reach the shards through the gateways, and only give the leaders more and smaller frames. */
    private static final int MOST_NODES_THAT_SHARE = 18;
    /** How long a client goes on using the gateways, or all nodes, after the reason has passed. */
    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int TICKS_IN_RATE = 16;
    private static final double DEMAND_KEPT_IN_TICK = 0.995;
    private static final int SILENCES_TO_OPEN = 4;
    private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long FAILED_LAST = 1L << Integer.SIZE;
    private static final long FULL = 2 * FAILED_LAST;
    private static final long FAR = 4 * FAILED_LAST;
    private static final long SILENT = 16 * FAILED_LAST;
    private static final long REJECTED = 32 * FAILED_LAST;
    /** The streams to far nodes that are kept ready for the loss of the leading region. */
    private static final int STANDBYS = 2;

    /** The place of one stream. */
    private static final class Lane {
        final URI node;
        @Nullable
        Stream stream;
        /** Its last stream never opened, so the next one takes no other's place until it has. */
        boolean doubted;
        long restNanos = FIRST_REST_NANOS;
        long restUntilNanos = System.nanoTime();
        long triedNanos = restUntilNanos;

        Lane(URI node) {
            this.node = node;
        }
    }

    private final Transport transport;
    private final String authorization;
    private final Detours detours;
    private final Bypass bypass;
    private final int urls;
    private final List<Lane> lanes = new ArrayList<>();
    private final Map<URI, Lane> gatewayLanes = new LinkedHashMap<>();
    private final List<Runnable> whenOpen = new ArrayList<>();
    private final Backlog backlog = new Backlog();
    private final LongAdder calls = new LongAdder();
    private final AtomicBoolean ticking = new AtomicBoolean();
    private volatile Destinations destinations = Destinations.NONE;
    private long tickNanos = System.nanoTime();
    /** Whether any stream has opened. After that, one that is slow to open is taken for a busy node's, not a gateway's. */
    private volatile boolean offered;
    private long calledNanos;
    private long callsSeen;
    /** Calls a second, smoothed so that one burst opens no streams. */
    private double rate;
    /** The streams that the calls have earned. It rises at once, and falls over some seconds. */
    private double demand;
    private Gateways gateways = Gateways.NONE;
    /** Those for which it has lately had enough calls. */
    private Gateways filled = Gateways.NONE;
    /** Each client begins elsewhere, so that many of them cover the gateways evenly. */
    private final int firstGateway = ThreadLocalRandom.current().nextInt(1 << 20);
    private long busyUntilNanos = tickNanos;
    private long allNodesUntilNanos = tickNanos;

    Streams(Transport transport, List<URI> nodes, String authorization) {
        this.transport = transport;
        this.authorization = authorization;
        detours = new Detours(transport, authorization);
        bypass = new Bypass(transport, detours);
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

    /** Sends a call or keeps it for later, unless it must go without a stream. */
    boolean offer(Errand errand) {
        calls.increment();
        if (!ticking.get() && calls.sum() >= CALLS_TO_START && transport.surroundings().streamTls() != null
                && ticking.compareAndSet(false, true)) {
            transport.execute(this::tick);
        }
        Stream stream = choose(errand);
        // The backlog would send it without a stream too, and a look-up that waits for a connection is then offered again.
        if (stream == null && !isOutage()) return false;
        if (backlog.size() == 0 && stream != null && !stream.isFull()) {
            give(errand, stream);
            return true;
        }
        // Room may have come since it looked.
        if (backlog.add(errand)) sendBacklog();
        return true;
    }

    private void give(Errand errand, Stream stream) {
        (errand.needsNewConnection(stream.node) ? detours.insteadOf(stream) : stream).add(errand);
    }

    private void sendBacklog() {
        if (backlog.size() == 0) return;
        backlog.send(errand -> {
            Stream stream = choose(errand);
            if (stream == null) return isOutage() ? null : errand::sendWithoutStream;
            return stream.isFull() ? null : () -> give(errand, stream);
        });
    }

    private boolean isOutage() {
        return offered && transport.nodes().hasLatestFailed()
                && destinations.streams().stream().allMatch(Stream::isClosed);
    }

    /** Nodes may serve though they give no stream and fail their health checks. */
    private void tryOldestWithoutStream() {
        var untried = new AtomicBoolean(true);
        backlog.send(errand -> untried.getAndSet(false) ? errand::sendWithoutStream : null);
    }

    private @Nullable Stream choose(Errand errand) {
        Destinations known = destinations;
        Stream nearest = known.of(errand);
        if (nearest != null && penalty(nearest, errand) == 0) return nearest;
        List<Stream> open = known.streams();
        if (open.isEmpty()) return null;
        // Of two at random, take the less busy. Look further only if neither will do.
        int first = ThreadLocalRandom.current().nextInt(open.size());
        Stream best = null;
        long least = REJECTED;
        for (int i = 0; i < open.size() && (i < 2 || least >= FAILED_LAST); i++) {
            Stream stream = open.get((first + i) % open.size());
            long cost = penalty(stream, errand) + stream.load();
            if (cost < least) {
                best = stream;
                least = cost;
            }
        }
        return best;
    }

    private static long penalty(Stream stream, Errand errand) {
        if (stream.isClosed() || errand.call.rejectedBy().contains(stream.node)) return REJECTED;
        // If all are silent, the leading region has probably been lost, and the next is being elected.
        long place = !stream.isFar() ? (stream.isSilent() ? 3 : 0) : stream.isSuccessor() ? 1 : 2;
        return (stream.isSilent() ? SILENT : 0) + place * FAR + (stream.isFull() ? FULL : 0)
                + (stream.node.equals(errand.lastNode()) ? FAILED_LAST : 0);
    }

    /** A tick that throws, as for want of a thread, must not be the last, since no call on a stream would time out again. */
    private void tick() {
        boolean goOn = true;
        try {
            goOn = review();
        } finally {
            if (goOn) transport.after(TICK, this::tick);
            else
                ticking.set(false);
        }
    }

    /** Returns whether there are streams, or calls that want some. */
    private boolean review() {
        List<Stream> streams = streams();
        long behindNanos = backlog.ageNanos(System.nanoTime());
        streams.forEach(stream -> stream.watch(behindNanos));
        boolean needed = measure(streams);
        arrange();
        if (destinations.streams().stream().anyMatch(stream -> !stream.isSilent())) {
            for (Stream stream : streams) {
                if (stream.isSilent()) stream.sendElsewhere();
            }
        }
        bypass.tend(destinations.streams());
        sendBacklog();
        if (isOutage()) tryOldestWithoutStream();
        boolean detouring = detours.tend();
        if (!needed && streams.isEmpty() && !detouring) return false;
        transport.probe();
        return true;
    }

    private synchronized List<Stream> streams() {
        List<Stream> streams = new ArrayList<>();
        for (Lane lane : lanes) {
            if (lane.stream != null) streams.add(lane.stream);
        }
        for (Lane lane : gatewayLanes.values()) {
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
        int load = backlog.size();
        // One URL may be a load balancer's, with many nodes behind it.
        int nodes = streams.stream().anyMatch(Streams::knowsRegions) ? 1 : urls;
        int threads = 0;
        for (Stream stream : streams) {
            if (!stream.isSilent()) load += stream.load();
            nodes = Math.max(nodes, stream.routes().path("nodes").intValue(0));
            threads = Math.max(threads, stream.routes().path("threads").intValue(0));
            learnFrom(stream);
        }
        chooseGateways(nowNanos);
        int count = (filled.urls().isEmpty() ? gateways : filled).urls().size();
        boolean behind = load > LOAD_FOR_GATEWAY * count && nodes <= MOST_NODES_THAT_SHARE;
        if (count > 0 && (behind || rate > MOST_RATE_FOR_GATEWAY * count))
            allNodesUntilNanos = nowNanos + STEADY_NANOS;
        if (made > 0 || load > 0) calledNanos = nowNanos;
        double earned = earned(rate, load, nodes, threads);
        demand = nowNanos - calledNanos > IDLE_NANOS
                ? 0
                : Math.max(Math.max(FEWEST, earned), DEMAND_KEPT_IN_TICK * demand);
        return demand > 0;
    }

    /** Their number rises at once, and falls only after a while. */
    private void chooseGateways(long nowNanos) {
        int earned = earnedGateways(rate, gateways.urls().size());
        int count = filled.urls().size();
        if (earned < count && nowNanos - busyUntilNanos < 0) return;
        busyUntilNanos = nowNanos + STEADY_NANOS;
        if (earned != count) fill(earned);
    }

    private void fill(int count) {
        filled = count == 0 ? Gateways.NONE : gateways.only(count, firstGateway);
    }

    static int earnedGateways(double rate, int gateways) {
        int count = (int) Math.min(gateways, rate / RATE_FOR_GATEWAY);
        return count < Math.min(gateways, FEWEST_GATEWAYS) ? 0 : count;
    }

    /** @param threads of the largest node, or 0 if none has said */
    static double earned(double rate, int load, int nodes, int threads) {
        double forEach = Math.ceil(rate / nodes / RATE_FOR_THREAD);
        if (threads > 0) forEach = Math.min(threads, Math.max(forEach, 1 + load / (nodes * LOAD_FOR_THREAD)));
        return forEach > 1
                ? nodes * forEach
                : Math.min(nodes, Math.max(rate / RATE_FOR_NODE, (double) load / LOAD_FOR_NODE));
    }

    private void learnFrom(Stream stream) {
        Gateways known = gateways;
        gateways = known.after(stream.node, transport.nodes().urls().contains(stream.node), stream.routes());
        if (gateways.equals(known)) return;
        fill(filled.urls().size());
        transport.nodes().watchGateways(gateways.urls());
        gateways.urls().forEach(url -> gatewayLanes.computeIfAbsent(url, Lane::new));
    }

    /** Opens and retires streams, and works out which call goes to which. */
    private synchronized void arrange() {
        long nowNanos = System.nanoTime();
        Gateways inUse = nowNanos - allNodesUntilNanos >= 0 ? filled : Gateways.NONE;
        List<Stream> toGateways = arrangeGateways(inUse);
        // Gateways that cannot be reached leave their work to the given nodes.
        boolean relieved = 2 * toGateways.size() > inUse.urls().size();
        List<Stream> open = arrangeGiven((int) Math.min(relieved ? FEWEST : MOST, Math.ceil(demand)));
        List<JsonNode> led = open.stream().map(stream -> stream.routes().path("slots")).toList();
        List<URI> far = open.stream().filter(Stream::isFar).map(stream -> stream.node).toList();
        transport.nodes().setFar(far);
        boolean mostLead = 4 * led.stream().filter(slots -> !slots.isEmpty()).count() >= 3L
                * (open.size() - far.size());
        if (!mostLead || !toGateways.isEmpty()) led = List.of();
        open.addAll(toGateways);
        boolean first = destinations.streams().isEmpty() && !open.isEmpty();
        if (toGateways.isEmpty()) inUse = Gateways.NONE;
        if (!destinations.isFor(open, led, inUse)) destinations = new Destinations(open, led, inUse);
        if (first) whenOpen.forEach(transport::execute);
    }

    /** Returns the streams to gateways that have answered as this cluster's. */
    private List<Stream> arrangeGateways(Gateways inUse) {
        List<Stream> open = new ArrayList<>();
        for (Lane lane : gatewayLanes.values()) {
            boolean keep = inUse.urls().contains(lane.node);
            Stream stream = tend(lane, keep);
            if (!keep || stream == null || !stream.hasOpened()) continue;
            // A stream without calls does not ask again, and its first answer may have been a 429.
            if (inUse.isOwn(stream.routes())) open.add(stream);
            else if (stream.quietNanos() > FIRST_REST_NANOS) stream.retire();
        }
        gatewayLanes.values().removeIf(lane -> lane.stream == null && !gateways.urls().contains(lane.node));
        return open;
    }

    /**
     * Returns the open streams to given URLs. A silent one does not count, so that another takes its place, up to twice as many.
     * Nor does a far one, and a far node has no second stream.
     */
    private List<Stream> arrangeGiven(int wanted) {
        int well = 0;
        int kept = 0;
        List<Stream> open = new ArrayList<>();
        int passed = 0;
        int far = 0;
        int standbys = streams().stream().anyMatch(Streams::knowsRegions) ? STANDBYS : 0;
        for (int i = 0; i < lanes.size(); i++) {
            Lane lane = lanes.get(i);
            Stream first = lanes.get(i % urls).stream;
            boolean isFar = urls > 1 && first != null && first.isFar();
            if (!isFar) passed++;
            // A second stream to a node is no stand-in for one to a node that is down.
            boolean inReach = i < urls || (!isFar && passed <= wanted);
            boolean keep = inReach && ((well < wanted && kept < 2 * wanted) || (i < urls && far < standbys));
            Stream stream = tend(lane, keep);
            if (stream == null || !keep || (lane.doubted && !stream.hasOpened())) continue;
            if (stream.hasOpened()) open.add(stream);
            if (stream.isFar()) {
                far++;
            } else {
                kept++;
                if (!stream.isSilent()) well++;
            }
        }
        return open;
    }

    private static boolean knowsRegions(Stream stream) {
        return stream.routes().has("far");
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
            lane.restUntilNanos = System.nanoTime()
                    + (stream.hasOpened() && !stream.isSilent() ? TICK.toNanos() : lane.restNanos);
        }
        if (keep && mayOpen(lane)) {
            Stream fresh = new Stream(lane.node, transport, this::arrange, () -> transport.nodes().fail(lane.node),
                    this::sendBacklog);
            lane.triedNanos = System.nanoTime();
            lane.stream = fresh;
            fresh.start(authorization);
        }
        return lane.stream;
    }

    private boolean mayOpen(Lane lane) {
        long nowNanos = System.nanoTime();
        return (nowNanos - lane.restUntilNanos >= 0 && transport.nodes().isWell(lane.node))
                || (backlog.size() > 0 && nowNanos - lane.triedNanos >= transport.silence().toNanos() && isOutage()
                        && !transport.nodes().isResting(lane.node));
    }
}
