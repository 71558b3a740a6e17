package org.payledger.client;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Attempts.Attempt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * One connection that carries many calls, a line each, and takes their answers in any order.
 *
 * <p>A packet costs a small node as much as twenty calls do. So packets keep an eighth of the recent latency apart, on
 * average, and the busier a node is, the fewer it gets. A call that need not wait is written by its caller, and the
 * others by the stream's own thread.
 *
 * <p>The thread that has read some answers completes their calls itself, so no answer waits for a thread to wake. A
 * callback that blocks cannot stop the stream, as another thread then takes over the reading: beforehand on a quiet
 * stream, and after two milliseconds on a busy one, where waking a thread for each packet would cost more than its calls.
 * While enough threads are running callbacks, the reader leaves its calls to them, and reads on.
 */
final class Stream {
    private static final long SHORTEST_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final int GAPS_IN_LATENCY = 8;
    /** The gaps that a quiet stream may save up, so that calls which only happen to come together do not wait. */
    private static final int GAPS_SAVED = 3;
    /** Any socket has room for this much, so a caller that writes it is never held up by a node that does not read. */
    private static final int MOST_BYTES_FOR_CALLER = 8 * 1024;
    /** With this many calls unanswered, it reads at intervals and lets the answers gather. */
    private static final int BUSY_LOAD = 32;
    private static final long LONGEST_CALLBACKS_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MOST_ANSWER_BYTES = 16 << 20;
    private static final long ROUTES_ID = 0;
    private static final String ROUTES = "{\"id\":0,\"method\":\"GET\",\"path\":\"/v1/routes\"}\n";
    private static final long ROUTES_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Absence {
        final long sinceNanos = System.nanoTime();
    }

    final URI node;
    private final Transport transport;
    private final Duplex socket;
    private final Runnable whenChanged;
    private final Runnable whenFailed;
    private final Runnable whenAnswered;
    private final Window window = new Window(System.nanoTime());
    private final Attempts attempts = new Attempts();
    private final AtomicBoolean closed = new AtomicBoolean();
    /** Guards the socket's output and {@code routesNanos}. */
    private final ReentrantLock writing = new ReentrantLock();
    private long routesNanos = System.nanoTime();
    /** What has been read of the next answer. Each reader hands these to the next. */
    private byte[] answers = new byte[Duplex.BUFFER_BYTES];
    private int answersLength;
    /** The reader, while it is running callbacks and means to read on afterwards. */
    private final AtomicReference<@Nullable Absence> absence = new AtomicReference<>();
    private volatile @Nullable Thread writer;
    private volatile boolean writerIsIdle;
    private volatile long gapNanos = SHORTEST_GAP_NANOS;
    private volatile long nextPacketNanos = System.nanoTime();
    private volatile long unavailableSinceNanos;
    private volatile long answeredNanos = System.nanoTime();
    private volatile boolean connected;
    private volatile boolean opened;
    private volatile boolean silent;
    /** Whether its latest answers were all 503. */
    private volatile boolean unavailable;
    private volatile boolean saidUnavailable;
    private volatile boolean slow;
    private volatile boolean far;
    private volatile boolean successor;
    private volatile JsonNode routes = MissingNode.getInstance();

    /**
     * @param whenChanged runs when it has opened or closed
     * @param whenFailed runs before that, if it was silent or had calls as it closed
     * @param whenAnswered runs when answers may have made room
     */
    Stream(URI node, Transport transport, Runnable whenChanged, Runnable whenFailed, Runnable whenAnswered) {
        this.node = node;
        this.transport = transport;
        this.whenChanged = whenChanged;
        this.whenFailed = whenFailed;
        this.whenAnswered = whenAnswered;
        socket = new Duplex(Transport.locate(node, "/v1/stream"));
    }

    /**
     * Opens it. It takes calls only once a first line has been answered, which shows that no gateway on the way waits
     * for the end of the request or of the answer.
     */
    void start(String authorization) {
        transport.executeBlocking(() -> {
            try {
                socket.connect(transport.surroundings().streamAddress(node), transport::tls);
                socket.post(authorization);
                connected = true;
                socket.beginChunk().ascii(ROUTES);
                socket.endChunk();
                socket.readHead();
            } catch (IOException | RuntimeException e) {
                breakOff(e);
                return;
            }
            transport.executeBlocking(this::writePackets);
            readAnswers();
        });
    }

    boolean hasConnected() {
        return connected;
    }

    boolean hasOpened() {
        return opened;
    }

    /** Whether it has ever answered 503. */
    boolean hasSaidUnavailable() {
        return saidUnavailable;
    }

    boolean isClosed() {
        return closed.get();
    }

    /** Whether it has had calls for a while, and has answered none since but with 503. A node that calls itself slow is no better. */
    boolean isSilent() {
        return silent || slow;
    }

    /** Like {@link #isSilent}, whatever its node says of itself. */
    boolean hasFallenSilent() {
        return silent && !isClosed();
    }

    /** Whether its node says that it is outside the leading region. */
    boolean isFar() {
        return far;
    }

    /** Whether its node says that its region would be the next to lead. */
    boolean isSuccessor() {
        return successor;
    }

    /** How long ago it was made, last answered, or was given a call while it had none. */
    long quietNanos() {
        long nowNanos = System.nanoTime();
        return Math.min(nowNanos - answeredNanos, silent ? Long.MAX_VALUE : nowNanos - attempts.busySinceNanos());
    }

    /** How many calls it has not answered. */
    int load() {
        return attempts.count();
    }

    boolean isFull() {
        return attempts.count() - attempts.stuck() >= window.size();
    }

    /** What its node last said of the slots that it leads. */
    JsonNode routes() {
        return routes;
    }

    void add(Errand errand) {
        int waiting = attempts.add(errand);
        if (isClosed()) {
            fail(attempts.takeAll(), closing());
        } else if (waiting == 1 ? !writeAtOnce(errand) && writerIsIdle : waiting == Attempts.MOST_IN_PACKET) {
            LockSupport.unpark(writer);
        }
    }

    void watch() {
        watch(0);
    }

    /**
     * Notices silence, and gives up on the attempts that have had their time.
     *
     * @param behindNanos how long calls wait for room. Nodes that are so far behind are often quiet, and copies would add to their work
     */
    void watch(long behindNanos) {
        relieveReader();
        window.age(System.nanoTime());
        List<Attempt> late = attempts.takeLate(transport);
        fail(late, Reply.late(node));
        long quietNanos = quietNanos();
        long silenceNanos = Math.max(transport.silence().toNanos(),
                Math.min(behindNanos, transport.attemptNanos(0) / 2));
        if (!silent && (attempts.bytes() > 0 || !late.isEmpty()) && quietNanos >= silenceNanos) {
            // The time in which it had no calls is no part of its silence.
            answeredNanos = System.nanoTime() - quietNanos;
            silent = true;
        }
        // Refusals that come at once leave no call waiting, and behind a load balancer only a new stream leads elsewhere.
        if (unavailable && System.nanoTime() - unavailableSinceNanos >= transport.attemptNanos(0) / 4) retire();
        if (isSilent() && (load() == 0 || quietNanos() >= transport.attemptNanos(0))) abandon();
    }

    /** Has other nodes try its calls too, as far as the budget of resends allows. */
    void sendElsewhere() {
        Attempts.Superseded errands = attempts.supersede(transport.resends().available());
        transport.resends().spend(errands.written().size());
        errands.written().forEach(Errand::copy);
        errands.unwritten().forEach(Errand::move);
    }

    /** Has another stream try its oldest call too, if that has at most this size. Returns the call if so. */
    @Nullable
    Call<?> copyOldestTo(Stream other, int mostBytes) {
        Errand oldest = transport.resends().available() == 0 ? null : attempts.supersedeOldest(mostBytes);
        if (oldest == null) return null;
        transport.resends().spend(1);
        oldest.resent();
        oldest.call.watchDeadline();
        other.add(oldest);
        return oldest.call;
    }

    /** Closes it as one that has not answered in time. Its calls are tried again. */
    void abandon() {
        close(Reply.late(node));
    }

    /** Closes it if it has no calls. */
    void retire() {
        if (load() == 0) close(closing());
    }

    private Reply closing() {
        return Reply.none(node, "unreachable", "the stream to " + node + " was closed");
    }

    private void breakOff(Exception cause) {
        close(Reply.none(node, "unreachable", node + ": " + cause));
    }

    private void close(Reply why) {
        if (closed.getAndSet(true)) return;
        socket.close();
        LockSupport.unpark(writer);
        List<Attempt> lost = attempts.takeAll();
        if (isSilent() || !lost.isEmpty()) whenFailed.run();
        transport.execute(whenChanged);
        fail(lost, why);
    }

    private void fail(List<Attempt> failed, Reply why) {
        failed.forEach(attempt -> attempt.errand().call.watchDeadline());
        if (!failed.isEmpty()) transport.execute(() -> failed.forEach(attempt -> attempt.settle(why)));
    }

    private boolean writeAtOnce(Errand errand) {
        if (attempts.bytes() + errand.size > MOST_BYTES_FOR_CALLER || silent) return false;
        if ((attempts.bytes() > 0 && nextPacketNanos - System.nanoTime() > 0) || !writing.tryLock()) return false;
        try {
            return writePacket(MOST_BYTES_FOR_CALLER);
        } finally {
            writing.unlock();
        }
    }

    private void writePackets() {
        writer = Thread.currentThread();
        while (!isClosed()) {
            relieveReader();
            long waitNanos = nextPacketNanos - System.nanoTime();
            if (waitNanos > 0 && !attempts.hasFullPacket()) {
                LockSupport.parkNanos(waitNanos);
            } else if (!attempts.mayWrite()) {
                LockSupport.parkNanos(LONGEST_CALLBACKS_NANOS);
            } else if (attempts.hasUnwritten()) {
                writing.lock();
                try {
                    writePacket(Integer.MAX_VALUE);
                } finally {
                    writing.unlock();
                }
            } else {
                if (far) askRoutesIfDue();
                writerIsIdle = true;
                if (!attempts.hasUnwritten() && !isClosed()) {
                    LockSupport.parkNanos(load() >= BUSY_LOAD || absence.get() != null
                            ? LONGEST_CALLBACKS_NANOS
                            : far ? ROUTES_INTERVAL_NANOS : Long.MAX_VALUE);
                }
                writerIsIdle = false;
            }
        }
    }

    /** A far node gets no calls with which to ask, and its region may have begun to lead. */
    private void askRoutesIfDue() {
        writing.lock();
        try {
            if (System.nanoTime() - routesNanos < ROUTES_INTERVAL_NANOS) return;
            routesNanos = System.nanoTime();
            socket.beginChunk().ascii(ROUTES);
            socket.endChunk();
        } catch (IOException | RuntimeException e) {
            breakOff(e);
        } finally {
            writing.unlock();
        }
    }

    /** Writes the next packet, unless more bytes than these are unanswered. Returns whether that was all. */
    private boolean writePacket(int mostBytes) {
        long nowNanos = System.nanoTime();
        Attempts.Lines lines = attempts.nextPacket(nowNanos, mostBytes);
        if (lines == null) return false;
        long gap = gapNanos;
        nextPacketNanos = nowNanos + gap + Math.min(0, Math.max(-GAPS_SAVED * gap, nextPacketNanos - nowNanos));
        try {
            JsonText packet = socket.beginChunk();
            for (int i = 0; i < lines.errands().length; i++) {
                Errand errand = lines.errands()[i];
                if (errand == null) continue;
                errand.writeFields(packet.ascii("{\"id\":").number(lines.firstId() + i).ascii(","));
                packet.ascii("\n");
            }
            if (nowNanos - routesNanos >= ROUTES_INTERVAL_NANOS) {
                routesNanos = nowNanos;
                packet.ascii(ROUTES);
            }
            socket.endChunk();
        } catch (IOException | RuntimeException e) {
            breakOff(e);
        }
        return lines.last();
    }

    private void readAnswers() {
        for (boolean reading = true; reading;) {
            List<Call<?>> decided = new ArrayList<>();
            boolean more = false;
            try {
                while (decided.isEmpty())
                    more = readPacket(decided);
            } catch (IOException | RuntimeException e) {
                breakOff(e);
            }
            transport.resends().earn(decided.size());
            if (decided.isEmpty() || !transport.endings().enlist(decided)) {
                reading = !isClosed();
                continue;
            }
            reading = !isClosed() && load() >= BUSY_LOAD;
            var away = new Absence();
            try {
                if (reading) absence.set(away);
                else if (!isClosed()) transport.executeBlocking(this::readAnswers);
            } finally {
                // Even if no thread could be made, since nothing else would end these calls.
                transport.endings().work();
            }
            reading = reading && absence.compareAndSet(away, null);
            if (reading && !more) LockSupport.parkNanos(away.sinceNanos + gapNanos / 2 - System.nanoTime());
        }
    }

    private void relieveReader() {
        Absence away = absence.get();
        if (away != null && System.nanoTime() - away.sinceNanos > LONGEST_CALLBACKS_NANOS
                && absence.compareAndSet(away, null)) {
            transport.executeBlocking(this::readAnswers);
        }
    }

    /** Returns whether more has probably come already. */
    private boolean readPacket(List<Call<?>> decided) throws IOException {
        if (answersLength == MOST_ANSWER_BYTES) throw new ProtocolException("an answer is too long");
        if (answersLength == answers.length) answers = Arrays.copyOf(answers, 2 * answersLength);
        int before = answersLength;
        answersLength += socket.read(answers, before);
        int end = answersLength;
        while (end > before && answers[end - 1] != '\n')
            end--;
        if (end == before) return true;
        try (var lines = new AnswerLines(answers, end)) {
            receive(lines, decided);
        }
        whenAnswered.run();
        answersLength -= end;
        System.arraycopy(answers, end, answers, 0, answersLength);
        return answersLength > 0 || socket.hasInput();
    }

    private void receive(AnswerLines lines, List<Call<?>> decided) throws ProtocolException {
        Attempt last = null;
        int served = 0;
        while (lines.next()) {
            if (lines.id() == ROUTES_ID) learn(lines.body(Shape.ANY));
            boolean putOff = lines.status() == 429 || lines.status() == 503;
            // Before its place is freed, which another thread would fill at once.
            if (putOff) window.countPutOff();
            Attempt attempt = attempts.take(lines.id());
            if (attempt == null) continue;
            settle(attempt, lines, decided);
            if (!putOff) served++;
            // A node that is cut off from the others still says 503, and that must not count for it.
            if (lines.status() != 503) last = attempt;
            else if (last == null) noteUnavailable();
        }
        if (served > 0) window.countServed(served);
        if (last == null) return;
        unavailable = false;
        long nowNanos = System.nanoTime();
        answeredNanos = nowNanos;
        silent = false;
        window.noteRoundTrip(nowNanos - last.writtenNanos());
        long gap = gapNanos;
        long fitting = Math.min(LONGEST_GAP_NANOS, (nowNanos - last.writtenNanos()) / GAPS_IN_LATENCY);
        gapNanos = Math.max(SHORTEST_GAP_NANOS, gap + (fitting - gap) / 8);
    }

    private void noteUnavailable() {
        if (!unavailable) unavailableSinceNanos = System.nanoTime();
        unavailable = true;
        saidUnavailable = true;
    }

    /** Reads the body of an answer, and acts on it. It throws nothing, so no call is dropped. */
    private void settle(Attempt attempt, AnswerLines line, List<Call<?>> decided) {
        if (line.status() / 100 == 2 && attempt.errand().accept(line, decided)) return;
        JsonNode body = line.status() / 100 == 2 ? null : line.body(Shape.ANY);
        Reply reply = body == null
                ? Reply.foreign(node, line.status())
                : Reply.of(node, line.status(), body, line.replayed(), answer -> false).marked(line.markedRecorded());
        attempt.settle(reply);
    }

    private void learn(@Nullable JsonNode newRoutes) {
        // An answer that has none, such as a 429, says nothing against the last.
        if (newRoutes != null && newRoutes.has("slots")) routes = newRoutes;
        slow = routes.path("slow").booleanValue(false);
        far = routes.path("far").booleanValue(false);
        successor = routes.path("successor").booleanValue(false);
        if (far) LockSupport.unpark(writer);
        if (opened) return;
        opened = true;
        transport.execute(whenChanged);
    }
}
