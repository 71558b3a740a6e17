package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.payledger.net.CallFailed.Reason;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loop.Stage;

/**
 * One loop's way to one peer. It writes all that has gathered for that peer at once, and notices when the peer
 * falls silent. Either node may dial. If both have, both write to the connection that the lower number made, so that data
 * carries TCP's acknowledgements.
 *
 * <p>
 * A node that dials in is believed only if it is the process that answers at its address. Otherwise a copy of a node's
 * directory, started elsewhere, could speak and vote in its name.
 */
final class Link {
    /** Silence is counted in ticks, so that a pause of this node is not held against another. */
    static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final int TICKS_TO_PING = 3;
    private static final int TICKS_TO_SUSPECT = 5;
    /** TCP backs off during a partition, so the old connection would stay silent long after the network had healed. */
    private static final int TICKS_TO_REPLACE = 45;
    /** How long calls fail at once after a dial did, so that a dead peer is not dialled in a tight loop. */
    private static final long REDIAL_NANOS = MILLISECONDS.toNanos(25);
    private static final long COLD_PING_NANOS = MILLISECONDS.toNanos(500);
    private static final long IDLE_NANOS = MINUTES.toNanos(5);
    private static final long MAX_UNSENT_BYTES = 2L * Network.MAX_PAYLOAD_BYTES;
    /** Waiting for more than this would save no packet. */
    private static final int FULL_PACKET_BYTES = 60_000;
    /** How long an answer waits at most for the others of its {@link Arrival}, which is about the time of a commit. */
    private static final long COMPANY_NANOS = MILLISECONDS.toNanos(4);

    private final Endpoint endpoint;
    private final Loop loop;
    private final int node;
    private final boolean bulk;
    private final Runnable flush = this::flush;
    private final List<Connection> unproven = new ArrayList<>();
    /** The tasks that make calls once those can leave. */
    private final Queue<Runnable> makers = new ArrayDeque<>();
    private List<Message> outbox = new ArrayList<>();
    private long outboxBytes;
    private long unsentBytes;
    private long usualBytes;
    private boolean onlyAnswers = true;
    private long wroteOutOfTurnNanos;
    private boolean flushDue;
    private Loop.@Nullable Timer heldAnswers;
    private long wroteNanos;
    private boolean heardSinceWrite = true;
    private @Nullable Connection dialled;
    private @Nullable Connection accepted;
    private boolean dialling;
    private @Nullable CallFailed failedDial;
    private long failedNanos;
    private long usedNanos;
    private Loop.@Nullable Timer idleTimer;
    /** Whether something has been sent that the peer should answer, and nothing heard since. */
    private boolean awaiting;
    private int silentTicks;
    private boolean suspect;
    /** Whether another node has said that the peer is silent, so that this one need not say so again. */
    private boolean warned;
    /** Whether the peer has come back while this node was warm, and has yet to say that it is warm too. */
    private boolean cold;
    private long askColdNanos;

    Link(Endpoint endpoint, int node, boolean bulk) {
        this.endpoint = endpoint;
        this.node = node;
        this.bulk = bulk;
        loop = endpoint.loop();
        wroteOutOfTurnNanos = loop.nanoTime();
        askColdNanos = loop.nanoTime();
    }

    int node() {
        return node;
    }

    /** Whether the peer has written since this end did, or waits for what this end has to say. */
    boolean hasTurn() {
        return heardSinceWrite || onlyAnswers;
    }

    /** Whether its next packet has nothing but this node's own answers. */
    boolean hasOnlyAnswers() {
        return onlyAnswers;
    }

    long wroteOutOfTurnNanos() {
        return wroteOutOfTurnNanos;
    }

    long wroteNanos() {
        return wroteNanos;
    }

    /** The size of its recent packets. */
    long usualBytes() {
        return usualBytes;
    }

    /** Runs a task just before the next packet of calls leaves, which is at once unless the link is paced. */
    void whenWritable(Runnable maker) {
        if (isPaced()) {
            makers.add(maker);
            onlyAnswers = false;
            endpoint.pacer().enqueue(this);
        } else {
            maker.run();
        }
    }

    /**
     * Queues a message, or returns why it cannot. What goes through the grid to another machine waits for the {@link Pacer}.
     * Anything else leaves at the end of the turn, and takes those along: replication paces itself.
     */
    @Nullable
    CallFailed send(Message message) {
        return send(message, message.routed());
    }

    /** The same, but it does not wait for the {@link Pacer}. */
    @Nullable
    CallFailed sendAtOnce(Message message) {
        return send(message, false);
    }

    private @Nullable CallFailed send(Message message, boolean paced) {
        CallFailed failure = queue(message);
        if (failure != null) return failure;
        onlyAnswers = false;
        if (paced && mayWait()) endpoint.pacer().enqueue(this);
        else
            flushSoon();
        return null;
    }

    /** Sends this node's answer to a routed call, with the others of its arrival unless there is room. */
    void answer(Message answer, boolean last) {
        if (queue(answer) != null) return;
        if (answer.room() || !mayWait()) flushSoon();
        else if (last) endpoint.pacer().enqueue(this);
        else if (heldAnswers == null) heldAnswers = loop.schedule(COMPANY_NANOS, () -> endpoint.pacer().enqueue(this));
    }

    private boolean mayWait() {
        return isPaced() && outboxBytes < FULL_PACKET_BYTES;
    }

    boolean isPaced() {
        Connection connection = connection();
        return connection != null && endpoint.needsPacing() && !bulk && !connection.isLoopback();
    }

    private @Nullable CallFailed queue(Message message) {
        usedNanos = loop.nanoTime();
        if (connection() == null && !redial()) return failedDial;
        if (unsentBytes + message.size() > MAX_UNSENT_BYTES || !endpoint.budget.reserve(message.size(), unsentBytes)) {
            return new CallFailed(Reason.QUEUE_FULL, "too much is waiting for node " + node);
        }
        unsentBytes += message.size();
        outboxBytes += message.size();
        outbox.add(message);
        if (!message.isAnswer()) await();
        return null;
    }

    /** Whether calls for other nodes may be routed through the peer. Asking keeps up the pings to one that is cold. */
    boolean mayRelay() {
        if (!isWell()) return false;
        if (cold && loop.nanoTime() - askColdNanos >= 0) {
            askColdNanos = loop.nanoTime() + COLD_PING_NANOS;
            send(Message.PING);
        }
        return !cold;
    }

    /** Whether the peer answers. Asking keeps up the attempts to reach one that is not well. */
    boolean isWell() {
        if (suspect && connection() == null) redial();
        return !suspect;
    }

    /** Whether a message would leave without a dial, for a peer that has not fallen silent. */
    boolean isOpen() {
        return connection() != null && !suspect;
    }

    /** Works towards being {@linkplain #isOpen open}, so that no call has to wait for that. */
    void prepare() {
        if (!isOpen() && !awaiting) send(Message.PING);
    }

    /** Finds out for itself whether the peer is silent, before a call has to. */
    void heedWarning() {
        warned = true;
        if (!awaiting) send(Message.PING);
    }

    /** Whether the latest dial failed. */
    boolean isDown() {
        return failedDial != null;
    }

    void accept(Connection connection) {
        if (isProven(connection)) {
            adoptAccepted(connection);
        } else {
            unproven.add(connection);
            dial();
        }
    }

    /** Counts one tick of silence, and returns whether an answer is still awaited. */
    boolean tick() {
        if (!awaiting) return false;
        silentTicks++;
        if (silentTicks >= TICKS_TO_SUSPECT) suspect();
        if (connection() == null) return true;
        if (silentTicks == TICKS_TO_PING) send(Message.PING);
        if (silentTicks >= TICKS_TO_REPLACE) lose(unreachable("it is silent"));
        return true;
    }

    private void await() {
        if (!awaiting) endpoint.watch(this);
        awaiting = true;
    }

    private @Nullable Connection connection() {
        return accepted != null && (dialled == null || node < endpoint.self()) ? accepted : dialled;
    }

    private void suspect() {
        if (!suspect && !bulk && !warned) loop.execute(() -> endpoint.warnUsersOf(node));
        suspect = true;
    }

    void flush() {
        flushDue = false;
        for (Runnable maker; (maker = makers.poll()) != null;)
            maker.run();
        if (heldAnswers != null) heldAnswers.cancel();
        heldAnswers = null;
        boolean inTurn = hasTurn();
        onlyAnswers = true;
        endpoint.pacer().leave(this);
        Connection connection = connection();
        if (connection == null || outbox.isEmpty()) return;
        List<Message> messages = outbox;
        outbox = new ArrayList<>();
        long bytes = outboxBytes;
        outboxBytes = 0;
        if (!inTurn) wroteOutOfTurnNanos = loop.nanoTime();
        heardSinceWrite = false;
        wroteNanos = loop.nanoTime();
        usualBytes += (bytes - usualBytes) / 4;
        connection.write(messages, () -> release(bytes));
    }

    private void flushSoon() {
        if (!flushDue) loop.defer(Stage.SEND, flush);
        flushDue = true;
    }

    private void release(long bytes) {
        unsentBytes -= bytes;
        endpoint.budget.release(bytes);
    }

    /** Returns false if it is too soon after a failure. */
    private boolean redial() {
        if (!dialling && failedDial != null && loop.nanoTime() - failedNanos < REDIAL_NANOS) return false;
        dial();
        return true;
    }

    private void dial() {
        if (dialling) return;
        dialling = true;
        // Only a dial that begins after a peer has called shows that its process is not at its address.
        List<Connection> judged = List.copyOf(unproven);
        endpoint.dial(node, bulk).whenComplete((connection, failure) -> {
            dialling = false;
            if (failure == null) {
                adoptDialled(connection);
            } else {
                missed(failure);
            }
            for (Connection caller : List.copyOf(unproven))
                judge(caller, judged.contains(caller));
        });
    }

    private void judge(Connection caller, boolean finalVerdict) {
        if (isProven(caller)) {
            unproven.remove(caller);
            adoptAccepted(caller);
        } else if (finalVerdict) {
            unproven.remove(caller);
            var why = new IllegalStateException("node " + endpoint.self() + " does not find the caller at node " + node
                    + "'s address. It may be a copy of that node, or not be reachable there");
            endpoint.complain(node, why);
            caller.write(
                    List.of(Message.onLink(Message.Kind.GOODBYE, String.valueOf(why.getMessage()).getBytes(UTF_8))),
                    () -> {});
            caller.close();
        } else {
            dial();
        }
    }

    /** A node that this one's map does not list yet must be heard, since it may bring the newer map. */
    private boolean isProven(Connection caller) {
        return Objects.equals(endpoint.processes().get(node), caller.process()) || !endpoint.isListed(node);
    }

    private void adoptDialled(Connection connection) {
        forgetOtherProcess(connection);
        if (dialled != null) dialled.close();
        dialled = connection;
        opened(connection);
    }

    private void adoptAccepted(Connection connection) {
        forgetOtherProcess(connection);
        // An earlier one stays open, since a peer with more loops than this node makes several.
        accepted = connection;
        // The peer may have dialled because it has given up the connection that this end still writes to.
        if (!connection.equals(connection())) await();
        opened(connection);
    }

    private void forgetOtherProcess(Connection fresh) {
        Connection old = connection();
        if (old != null && old.process() != fresh.process()) disconnect(unreachable("it has restarted"));
    }

    private void opened(Connection connection) {
        endpoint.processes().put(node, connection.process());
        failedDial = null;
        cold |= suspect && endpoint.isWarm();
        suspect = false;
        silentTicks = 0;
        if (idleTimer == null) idleTimer = loop.schedule(IDLE_NANOS, this::closeIfIdle);
        flushSoon();
        connection.start(new Reader(connection));
    }

    private void missed(Throwable failure) {
        endpoint.complain(node, failure);
        if (connection() != null) return;
        suspect();
        failedNanos = loop.nanoTime();
        failedDial = unreachable(failure.getMessage());
        List<Message> stranded = outbox.stream().filter(Message::isRoutedRequest).toList();
        disconnect(failedDial);
        stranded.forEach(request -> loop.execute(() -> endpoint.route(request)));
    }

    /** Dials at once, since that shows whether the peer has died. */
    private void lose(CallFailed why) {
        disconnect(why);
        if (loop.nanoTime() - usedNanos < TICKS_TO_REPLACE * TICK_NANOS) dial();
    }

    private void disconnect(CallFailed why) {
        if (dialled != null) dialled.close();
        if (accepted != null) accepted.close();
        dialled = null;
        accepted = null;
        awaiting = false;
        silentTicks = 0;
        release(outboxBytes);
        outboxBytes = 0;
        endpoint.pacer().leave(this);
        outbox.clear();
        makers.forEach(loop::execute);
        makers.clear();
        endpoint.failCalls(this, why);
    }

    private void closeIfIdle() {
        idleTimer = null;
        if (loop.nanoTime() - usedNanos >= IDLE_NANOS) {
            disconnect(unreachable("the link was idle"));
        } else {
            idleTimer = loop.schedule(IDLE_NANOS, this::closeIfIdle);
        }
    }

    private CallFailed unreachable(@Nullable String why) {
        return new CallFailed(Reason.UNREACHABLE, "node " + node + " is unreachable" + (why == null ? "" : ": " + why));
    }

    private final class Reader implements Connection.Listener {
        private final Connection connection;
        private Arrival arrival = new Arrival(Link.this);

        Reader(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void heard() {
            usedNanos = loop.nanoTime();
            arrival = new Arrival(Link.this);
            if (!heardSinceWrite) endpoint.pacer().heard(Link.this);
            heardSinceWrite = true;
            // What comes by another connection does not show that the one which this end writes to still works.
            if (!connection.equals(connection())) return;
            awaiting = false;
            silentTicks = 0;
            suspect = false;
            warned = false;
        }

        @Override
        public void received(Message message) {
            switch (message.kind()) {
                case PING -> connection.write(List.of(endpoint.isWarm() ? Message.PONG : Message.COLD_PONG), () -> {});
                case PONG -> cold &= message.payload().length > 0;
                case UNKNOWN -> {
                }
                case GOODBYE -> {
                    connection.close();
                    var why = new IllegalStateException(new String(message.payload(), UTF_8));
                    if (isInUse()) disconnect(unreachable(why.getMessage()));
                    missed(why);
                }
                case ONE_WAY, REQUEST, REPLY, REFUSAL, UNDELIVERABLE -> {
                    if (endpoint.takes(message, connection.releasesBehind()))
                        endpoint.received(message, bulk, arrival);
                }
            }
        }

        @Override
        public void closed(@Nullable Throwable cause) {
            endpoint.complain(node, cause);
            if (isInUse()) lose(unreachable(cause == null ? null : cause.getMessage()));
        }

        private boolean isInUse() {
            return Objects.equals(connection, dialled) || Objects.equals(connection, accepted);
        }
    }
}
