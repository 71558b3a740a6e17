package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Message.Kind;
import org.payledger.runtime.Loop;

/** One loop's part of the {@link Mesh}: its links, the calls that it waits for, and what it passes on. */
final class Endpoint {
    /** A larger call or answer fills packets by itself, and would hold up heartbeats. */
    private static final int BULK_BYTES = 256 << 10;
    private static final long WARNING_MILLIS = 1_000;
    private static final long WARNING_GAP_NANOS = MILLISECONDS.toNanos(WARNING_MILLIS);
    private static final int UNPACED_PEERS = 4;
    private static final long SCARCE_NANOS = MILLISECONDS.toNanos(50);

    private final Mesh mesh;
    private final int index;
    private final Loop loop;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Set<Link> watched = new LinkedHashSet<>();
    private final PendingCalls calls;
    private final Pacer pacer;
    private final Headroom headroom;
    private final boolean packetsAreDear;
    private int peers;
    final SendBudget budget;
    private long nextWarningNanos;
    private boolean ticking;
    private volatile long scarceUntilNanos;

    Endpoint(Mesh mesh, int index, int loops, Loop loop, long firstId, Duration perPacket) {
        budget = new SendBudget(Runtime.getRuntime().maxMemory(), loops);
        this.mesh = mesh;
        this.index = index;
        this.loop = loop;
        calls = new PendingCalls(this, index, firstId);
        pacer = new Pacer(loop, perPacket);
        headroom = new Headroom(loop, perPacket);
        packetsAreDear = perPacket.isPositive();
        nextWarningNanos = loop.nanoTime();
        scarceUntilNanos = loop.nanoTime();
    }

    Loop loop() {
        return loop;
    }

    Pacer pacer() {
        return pacer;
    }

    /** With only a few peers, the loop's turns are far enough apart to bound its packets. */
    boolean needsPacing() {
        return peers > UNPACED_PEERS && packetsAreDear;
    }

    /** Whether it has lately taken a paced call while it had no {@linkplain Headroom room}. Any thread may ask. */
    boolean isShortOfPackets() {
        return loop.nanoTime() - scarceUntilNanos < 0;
    }

    int self() {
        return mesh.self();
    }

    void send(int node, Service service, byte[] payload) {
        var message = new Message(Kind.ONE_WAY, service.ordinal(), false, Message.NO_HOPS, self(), node, 0,
                payload);
        dispatch(message, linkFor(message, false));
    }

    void call(int node, Service service, Lane lane, byte[] request, long timeoutMillis,
            CompletableFuture<byte[]> reply) {
        call(node, service, lane, hasShortcutTo(node), request, timeoutMillis, reply);
    }

    /** @param shortcut whether a routed call is to leave directly and at once, if that way is open */
    void call(int node, Service service, Lane lane, boolean shortcut, byte[] request, long timeoutMillis,
            CompletableFuture<byte[]> reply) {
        boolean large = lane == Lane.BULK || request.length > BULK_BYTES;
        var message = new Message(Kind.REQUEST, service.ordinal(), lane == Lane.ROUTED && !large && node != self(),
                Message.NO_HOPS, self(), node, calls.nextId(), request);
        boolean atOnce = shortcut && message.routed() && link(node, false).isOpen();
        Link link = atOnce ? link(node, false) : linkFor(message, large);
        CallFailed failure = calls.isFull()
                ? new CallFailed(Reason.QUEUE_FULL, "too many calls are waiting")
                : atOnce ? link(node, false).sendAtOnce(message) : dispatch(message, link);
        if (failure == null) {
            if (message.routed()) headroom.called(node);
            calls.add(message, link, atOnce, timeoutMillis, reply);
            keepTicking();
        } else {
            loop.execute(() -> reply.completeExceptionally(failure));
        }
    }

    void whenWritable(int node, Runnable maker) {
        Link link = needsPacing() && !hasShortcutTo(node)
                ? linkFor(new Message(Kind.REQUEST, 0, true, Message.NO_HOPS, self(), node, 0, new byte[0]), false)
                : null;
        if (link == null) maker.run();
        else
            link.whenWritable(maker);
    }

    void accept(boolean bulk, Connection connection) {
        link(connection.node(), bulk).accept(connection);
    }

    boolean takes(Message message, int releasesBehind) {
        return releasesBehind == 0 || message.service() == Service.CLUSTER.ordinal() || mesh.worksWith(releasesBehind);
    }

    /** @param arrival null for a message from this node */
    void received(Message message, boolean bulk, @Nullable Arrival arrival) {
        if (message.to() != self()) {
            Message next = message.passedOnBy(self());
            if (next.isAnswer()) {
                dispatch(next, linkFor(next, false));
            } else {
                headroom.called(next.to());
                route(next);
            }
        } else if (message.isAnswer()) {
            Endpoint caller = mesh.endpoint(PendingCalls.loopOf(message.id()));
            caller.loop.enter(() -> caller.answered(message));
        } else if (message.kind() == Kind.ONE_WAY) {
            mesh.services().deliver(message);
        } else if (!message.routed()) {
            mesh.services().handle(message, new Answerer(message, bulk, null));
        } else if (mesh.routedRequests().arrived(message.id())) {
            headroom.took();
            if (arrival != null && arrival.link.isPaced() && !hasRoom())
                scarceUntilNanos = loop.nanoTime() + SCARCE_NANOS;
            mesh.services().handle(message, new Answerer(message, bulk, arrival));
        }
    }

    CompletableFuture<Connection> dial(int node, boolean bulk) {
        return mesh.sockets().dial(index, node, bulk);
    }

    boolean isListed(int node) {
        return mesh.sockets().isListed(node);
    }

    Map<Integer, Long> processes() {
        return mesh.processes();
    }

    boolean isWarm() {
        return mesh.isWarm();
    }

    boolean isDown(int node) {
        return link(node, false).isDown();
    }

    void complain(int node, @Nullable Throwable cause) {
        mesh.complaints().about("node " + node, cause, loop.nanoTime());
    }

    /** Tells the other nodes that route through a silent one. It does so seldom, as a slow cluster is all silence. */
    void warnUsersOf(int node) {
        if (loop.nanoTime() - nextWarningNanos < 0) return;
        nextWarningNanos = loop.nanoTime() + WARNING_GAP_NANOS;
        byte[] warning = ByteBuffer.allocate(Integer.BYTES).putInt(node).array();
        for (int user : mesh.grid().usersOf(node)) {
            call(user, Service.SUSPICION, Lane.ROUTED, warning, WARNING_MILLIS, new CompletableFuture<>());
        }
    }

    void heedWarning(byte[] warning) {
        int node = ByteBuffer.wrap(warning).getInt();
        if (node != self()) link(node, false).heedWarning();
    }

    /** Gives a link ticks until it awaits nothing, so that a quiet node sets no timers. */
    void watch(Link link) {
        watched.add(link);
        keepTicking();
    }

    void failCalls(Link link, CallFailed why) {
        calls.failAll(link, why);
    }

    /** Sends a routed request on from this node, or tells its caller that it cannot be delivered. */
    void route(Message request) {
        Link link = linkFor(request, false);
        boolean dead = link != null && link.node() == request.to() && link.isDown();
        if (!dead && dispatch(request, link) == null) return;
        Message bounce = request.answer(Kind.UNDELIVERABLE, self(),
                ("node " + self() + " cannot reach node " + request.to()).getBytes(UTF_8));
        received(bounce, false, null);
    }

    private void answered(Message answer) {
        if (answer.routed()) headroom.answered(answer.from(), answer.room());
        // A handshake takes a cold node far longer than the hops that it would save.
        if (answer.room() && hasRoom() && isWarm()) link(answer.from(), false).prepare();
        calls.answered(answer);
    }

    private boolean hasRoom() {
        return headroom.hasRoom() && mesh.grid().hasShortcuts();
    }

    private boolean hasShortcutTo(int node) {
        return headroom.allowsShortcutTo(node) && link(node, false).isOpen();
    }

    private void keepTicking() {
        if (!ticking) loop.schedule(Link.TICK_NANOS, this::tick);
        ticking = true;
    }

    private void tick() {
        ticking = false;
        List<Link> due = List.copyOf(watched);
        watched.clear();
        for (Link link : due) {
            if (link.tick()) watch(link);
        }
        if (calls.tick()) keepTicking();
    }

    /** Null for a message to this node. */
    private @Nullable Link linkFor(Message message, boolean bulk) {
        if (message.to() == self()) return null;
        if (message.isAnswer()) return link(message.stepBack(), bulk);
        boolean direct = bulk || !message.routed();
        return link(direct ? message.to() : mesh.grid().nextHop(self(), message, this::isWell, this::mayRelay), bulk);
    }

    private @Nullable CallFailed dispatch(Message message, @Nullable Link link) {
        if (link != null) return link.send(message);
        loop.execute(() -> received(message, false, null));
        return null;
    }

    private boolean isWell(int node) {
        return link(node, false).isWell();
    }

    private boolean mayRelay(int node) {
        return link(node, false).mayRelay();
    }

    private Link link(int node, boolean bulk) {
        Link link = links.get(bulk ? ~node : node);
        if (link == null) {
            link = new Link(this, node, bulk);
            links.put(bulk ? ~node : node, link);
            if (!bulk && node != self()) peers++;
        }
        return link;
    }

    private final class Answerer implements Network.Responder {
        private final Message request;
        private final boolean bulk;
        private final @Nullable Arrival arrival;

        Answerer(Message request, boolean bulk, @Nullable Arrival arrival) {
            this.arrival = arrival;
            if (arrival != null) arrival.add();
            this.request = request;
            this.bulk = bulk;
        }

        @Override
        public void reply(byte[] reply) {
            if (reply.length > Network.MAX_PAYLOAD_BYTES) {
                refuse("a reply of " + reply.length + " bytes is too large");
            } else {
                answer(Kind.REPLY, reply);
            }
        }

        @Override
        public void refuse(String why) {
            answer(Kind.REFUSAL, why.getBytes(UTF_8));
        }

        private void answer(Kind kind, byte[] payload) {
            boolean large = bulk || payload.length > BULK_BYTES;
            Message answer = (large ? request.straight() : request).answer(kind, self(), payload);
            loop.enter(() -> {
                if (request.routed()) mesh.routedRequests().answered(request.id());
                boolean last = arrival == null || arrival.answer();
                if (arrival == null || large) dispatch(answer, linkFor(answer, large));
                else
                    arrival.link.answer(hasRoom() ? answer.withRoom() : answer, last);
            });
        }
    }
}
