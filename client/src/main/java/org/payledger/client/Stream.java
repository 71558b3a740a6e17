package org.payledger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One connection that carries many calls, a line each, and takes their answers in any order. It has a thread that writes
 * and one that reads. Callers' code runs on neither, so a callback that blocks cannot stop it.
 *
 * <p>A packet costs a small node as much as twenty calls do. So a call leaves at once only if the node has none of this
 * stream's; otherwise packets keep a fifth of the recent latency apart. The busier a node is, the fewer it gets.
 */
final class Stream {
    private static final long SHORTEST_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int GAPS_IN_LATENCY = 5;
    private static final int MOST_IN_PACKET = 400;
    private static final int MOST_ANSWER_BYTES = 16 << 20;
    private static final long ROUTES_ID = 0;
    private static final byte[] ROUTES = "{\"id\":0,\"method\":\"GET\",\"path\":\"/v1/routes\"}\n".getBytes(US_ASCII);
    private static final long ROUTES_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One attempt. The stream's lock guards its fields until it has left {@code unanswered}. */
    private static final class Sent {
        final long id;
        final Errand errand;
        boolean written;
        long writtenNanos;
        /** A later attempt has taken over, so only a verdict on this one still counts. */
        boolean superseded;

        Sent(long id, Errand errand) {
            this.id = id;
            this.errand = errand;
        }
    }

    final URI node;
    private final Transport transport;
    private final Duplex socket;
    private final Runnable whenChanged;
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private final ArrayDeque<Sent> unwritten = new ArrayDeque<>();
    private long lastId = ROUTES_ID;
    private long gapNanos = SHORTEST_GAP_NANOS;
    /** When it was made, last answered, or was given a call while it had none. */
    private volatile long quietSinceNanos = System.nanoTime();
    private volatile int load;
    private volatile boolean connected;
    private volatile boolean opened;
    private volatile boolean closed;
    private volatile boolean silent;
    private volatile JsonNode routes = MissingNode.getInstance();

    /** @param whenChanged runs when it has opened or closed */
    Stream(URI node, Transport transport, Runnable whenChanged) {
        this.node = node;
        this.transport = transport;
        this.whenChanged = whenChanged;
        socket = new Duplex(Transport.locate(node, "/v1/stream"));
    }

    /**
     * Opens it. It takes calls only once a first line has been answered, which shows that no gateway on the way waits
     * for the end of the request or of the answer.
     */
    void start(String authorization) {
        transport.execute(() -> runUntilBroken(() -> {
            socket.post(transport.tls(), authorization);
            connected = true;
            socket.write(ROUTES);
            socket.readHead();
            transport.execute(() -> runUntilBroken(this::writePackets));
            readAnswers();
        }));
    }

    boolean hasConnected() {
        return connected;
    }

    boolean hasOpened() {
        return opened;
    }

    boolean isClosed() {
        return closed;
    }

    /** Whether it has had calls for a while, and has answered none since but with 503. */
    boolean isSilent() {
        return silent;
    }

    long quietNanos() {
        return System.nanoTime() - quietSinceNanos;
    }

    /** How many calls it has not answered. */
    int load() {
        return load;
    }

    /** What its node last said of the slots that it leads. */
    JsonNode routes() {
        return routes;
    }

    /** Takes a call, unless it is closed. */
    synchronized boolean add(Errand errand) {
        if (closed) return false;
        if (unanswered.isEmpty() && !silent) quietSinceNanos = System.nanoTime();
        Sent sent = new Sent(++lastId, errand);
        unanswered.put(sent.id, sent);
        load = unanswered.size();
        unwritten.add(sent);
        if (unwritten.size() == 1) notifyAll();
        return true;
    }

    /** Notices silence, and gives up on the attempts that have had their time. */
    void watch() {
        List<Sent> expired = new ArrayList<>();
        synchronized (this) {
            if (load > 0 && quietNanos() >= transport.silence().toNanos()) silent = true;
            long nowNanos = System.nanoTime();
            for (Iterator<Sent> oldest = unanswered.values().iterator(); oldest.hasNext();) {
                Sent sent = oldest.next();
                if (!sent.written || nowNanos - sent.writtenNanos < transport.attemptNanos(0)) break;
                if (nowNanos - sent.writtenNanos < transport.attemptNanos(sent.errand.call.unsettledAttempts()))
                    continue;
                oldest.remove();
                expired.add(sent);
            }
            load = unanswered.size();
        }
        fail(expired, Reply.late(node));
        if (silent && (load == 0 || quietNanos() >= transport.attemptNanos(0))) close(Reply.late(node));
    }

    /** Gives up the calls that it has not given up before, for another node to try. Their answers here still count. */
    synchronized List<Errand> supersede() {
        List<Errand> errands = new ArrayList<>();
        for (Sent sent : unanswered.values()) {
            if (sent.superseded || !sent.errand.mayBeCopied()) continue;
            errands.add(sent.errand);
            sent.superseded = true;
        }
        return errands;
    }

    /** Closes it if it has no calls. */
    synchronized void retire() {
        if (unanswered.isEmpty()) shut();
    }

    private void close(Reply why) {
        List<Sent> lost;
        synchronized (this) {
            if (closed) return;
            lost = List.copyOf(unanswered.values());
            unanswered.clear();
            unwritten.clear();
            shut();
        }
        if (silent || !lost.isEmpty()) transport.nodes().fail(node);
        transport.execute(whenChanged);
        fail(lost, why);
    }

    private synchronized void shut() {
        closed = true;
        socket.close();
        notifyAll();
    }

    private void fail(List<Sent> attempts, Reply why) {
        if (attempts.isEmpty()) return;
        transport.execute(() -> attempts.forEach(sent -> settle(sent, why)));
    }

    private static void settle(Sent sent, Reply reply) {
        boolean refused = !reply.succeeded() && sent.errand.isRefusal(reply);
        if (sent.superseded) sent.errand.call.conclude(reply, refused);
        else
            sent.errand.settle(reply, refused);
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private void runUntilBroken(Work work) {
        try {
            work.run();
        } catch (IOException | InterruptedException | RuntimeException e) {
            close(Reply.none(node, "unreachable", node + ": " + e));
        }
    }

    private void writePackets() throws IOException, InterruptedException {
        var packet = new ByteArrayOutputStream();
        long lastNanos = System.nanoTime();
        long routesNanos = lastNanos;
        while (!closed) {
            LockSupport.parkNanos(lastNanos + awaitCalls() - System.nanoTime());
            lastNanos = System.nanoTime();
            packet.reset();
            for (Sent sent : takePacket(lastNanos)) {
                packet.writeBytes(("{\"id\":" + sent.id + ",").getBytes(US_ASCII));
                sent.errand.writeFields(packet);
                packet.write('\n');
            }
            if (lastNanos - routesNanos >= ROUTES_INTERVAL_NANOS) {
                routesNanos = lastNanos;
                packet.writeBytes(ROUTES);
            }
            if (packet.size() > 0) socket.write(packet.toByteArray());
        }
    }

    /** Returns how long after the last packet the next may leave. */
    private synchronized long awaitCalls() throws InterruptedException {
        while (unwritten.isEmpty() && !closed)
            wait();
        return unwritten.size() == unanswered.size() || unwritten.size() >= MOST_IN_PACKET ? 0 : gapNanos;
    }

    private synchronized List<Sent> takePacket(long nowNanos) {
        List<Sent> packet = new ArrayList<>();
        while (!unwritten.isEmpty() && packet.size() < MOST_IN_PACKET) {
            Sent sent = unwritten.remove();
            sent.written = true;
            sent.writtenNanos = nowNanos;
            if (sent.superseded || sent.errand.call.outcome().isDone()) unanswered.remove(sent.id);
            else
                packet.add(sent);
        }
        load = unanswered.size();
        return packet;
    }

    private void readAnswers() throws IOException {
        byte[] buffer = new byte[Duplex.BUFFER_BYTES];
        for (int length = 0; !closed;) {
            if (length == MOST_ANSWER_BYTES) throw new ProtocolException("an answer is too long");
            if (length == buffer.length) buffer = Arrays.copyOf(buffer, 2 * length);
            length += socket.read(buffer, length);
            int end = length;
            while (end > 0 && buffer[end - 1] != '\n')
                end--;
            if (end > 0) receive(AnswerLine.readAll(buffer, end));
            length -= end;
            System.arraycopy(buffer, end, buffer, 0, length);
        }
    }

    private void receive(List<AnswerLine> lines) {
        List<@Nullable Sent> attempts = match(lines);
        transport.execute(() -> {
            for (int i = 0; i < lines.size(); i++) {
                Sent sent = attempts.get(i);
                if (sent != null) settle(sent, lines.get(i).reply(node));
            }
        });
        for (AnswerLine line : lines) {
            if (line.id() == ROUTES_ID) learn(Json.MAPPER.readTree(line.body()));
        }
    }

    private void learn(JsonNode newRoutes) {
        routes = newRoutes;
        if (opened) return;
        opened = true;
        transport.execute(whenChanged);
    }

    private synchronized List<@Nullable Sent> match(List<AnswerLine> lines) {
        long nowNanos = System.nanoTime();
        List<@Nullable Sent> attempts = new ArrayList<>(lines.size());
        Sent last = null;
        for (AnswerLine line : lines) {
            Sent sent = unanswered.remove(line.id());
            attempts.add(sent);
            // A node that is cut off from the others still says 503, and that must not count for it.
            if (sent != null && line.status() != 503) last = sent;
        }
        load = unanswered.size();
        if (last != null) {
            quietSinceNanos = nowNanos;
            silent = false;
            long gap = Math.min(LONGEST_GAP_NANOS, (nowNanos - last.writtenNanos) / GAPS_IN_LATENCY);
            gapNanos = Math.max(SHORTEST_GAP_NANOS, gapNanos + (gap - gapNanos) / 8);
        }
        return attempts;
    }
}
