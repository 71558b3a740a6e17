package org.payledger.server.http;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Its {@link Intake} parses one request ahead, and it puts that in line. Requests that have started run side by
 * side, and their answers leave in order. Nothing more is parsed while the caller leaves an answer unread.
 */
final class Connection implements Occupant, Transport.Receiver {
    /** Refusals are made in advance, since under overload they outnumber the other answers. */
    private static final Response BUSY = Problem
            .overloaded("this node has too many requests")
            .response();
    private static final Response IN_THE_WAY = Problem
            .overloaded("this list found no room, and a write is pipelined behind it")
            .response();
    /** How long a page may wait for room while it holds up a write. */
    private static final int IN_THE_WAY_MILLIS = 100;
    private static final Response FULL = Problem.overloaded("this node has no memory left for requests").response();
    private static final Response CROWDED = Problem.overloaded("this node has too many connections open").response();
    /** The cost of requests under way, and the size of unsent answers, at which a connection starts no more. */
    private static final int PIPELINE_BYTES = 1 << 20;
    /** One turn of one connection ends after this many parts or requests at most. */
    static final int TURN_STEPS = 32;
    private static final int TOO_MANY_REQUESTS = 429;
    static final int LINGER_SECONDS = 2;
    /** A caller that takes longer over one write has itself held up what it sent meanwhile. */
    private static final long UNREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long STREAMS_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * A search for a key that could not tell. It stands for the requests that had arrived by then, and for a stream's next
     * calls, since theirs would run one after another.
     */
    private record Doubt(String key, Problem problem, long untilNanos) {}

    /** A caller's connections that pipeline deeply wait apart from its others, which often belong to other programs. */
    private record Backlog(Object caller) {}

    /** So do its batches, which may have to give way. */
    private record Batches(Object caller) {}

    final Loop loop;
    private final Transport transport;
    private final Roster roster;
    private final Outbox outbox;
    private final Intake intake;
    private Guard.@Nullable Credential credential;
    private boolean known;
    private boolean inputEnded;
    private boolean lingering;
    private boolean ready;
    private boolean watchesPage;
    private long underWayBytes;
    private int lastReadBytes = Exchange.FIRST_READ_BYTES;
    private long heldBytes;
    private long holdingSinceNanos;
    private long drainedNanos;
    private @Nullable Doubt doubt;

    Connection(Transport transport, Loop loop, Router router, Roster roster) {
        this.roster = roster;
        this.transport = transport;
        this.loop = loop;
        drainedNanos = loop.nowNanos();
        outbox = new Outbox(transport, this);
        intake = new Intake(this, outbox, router);
    }

    void open() {
        roster.add(this);
        transport.open(this);
    }

    /**
     * Opens it for one request of an {@link Http2Session}.
     *
     * @param earlier that of an earlier request of the same session
     */
    void openForOne(boolean isKnown, @Nullable Connection earlier, @Nullable Problem turnedAway) {
        known = isKnown;
        if (earlier != null) {
            credential = earlier.credential;
            lastReadBytes = earlier.lastReadBytes;
        }
        if (turnedAway != null) intake.turnAway(turnedAway);
        intake.endAfterNext();
        open();
    }

    /** Leaves its socket, and all that has been read from it, to an {@link Http2Session}. */
    void becomeHttp2(byte[] arrived, Router router, @Nullable Problem turnedAway) {
        closed();
        if (inputEnded) close();
        else
            new Http2Session(transport, loop, router, turnedAway).open(arrived);
    }

    boolean isHttp2() {
        return transport instanceof Http2Request;
    }

    InetAddress caller() {
        return transport.caller();
    }

    /** Refuses the next request, and closes after it. */
    void turnAway(Problem reason) {
        intake.turnAway(reason);
        loop.eventLoop().schedule(this::close, LINGER_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void release() {
        if (intake.hasStream()) close();
        else
            intake.endAfterNext();
    }

    @Override
    public void closeAfterNext() {
        intake.endAfterNext();
        if (intake.hasStream()) drain();
    }

    @Override
    public void drain() {
        intake.end();
        Exchange last = outbox.last();
        if (last != null) last.keepAlive = false;
        proceedSoon();
    }

    @Override
    public void close() {
        transport.close();
    }

    /** A request that has yet to start is told to come again. */
    @Override
    public void evict() {
        Exchange arriving = intake.unstarted();
        if (arriving != null && !arriving.answered) {
            intake.abandon();
            arriving.keepAlive = false;
            answer(arriving, CROWDED);
            send();
        }
        close();
    }

    @Override
    public void closeIfStalled(Limits limits, long nowNanos) {
        Duration patience = outbox.isBlocked() ? limits.transferTimeout() : limits.idleTimeout();
        if (intake.isOverdue(limits, nowNanos) || quietNanos(nowNanos) > patience.toNanos()) {
            close();
        }
    }

    @Override
    public long quietNanos(long nowNanos) {
        return outbox.isEmpty() || outbox.isBlocked() ? nowNanos - outbox.wroteNanos() : 0;
    }

    @Override
    public double byteNanos(long nowNanos) {
        return (double) heldBytes * (nowNanos - holdingSinceNanos + 1);
    }

    /** Frees memory: by refusing a request if its body is most of what is held, or else by closing. */
    @Override
    public void giveWay() {
        Exchange upload = intake.unstarted();
        if (upload != null && upload.bodyBytesHeld() > heldBytes / 2) {
            answer(upload, FULL);
        } else {
            close();
        }
    }

    /** Whether the caller may still be waiting. One that has stopped sending has most likely gone. */
    boolean isWanted() {
        return !inputEnded && intake.isOpen();
    }

    boolean isOpen() {
        return intake.isOpen();
    }

    boolean isWaiting(Exchange exchange) {
        return intake.isWaiting(exchange);
    }

    /** Sends what is answered, and starts the next request or puts it in line. */
    void proceed() {
        ready = false;
        send();
        takeNext();
    }

    private void takeNext() {
        Exchange next = intake.parse();
        if (next != null && known && !next.seeksKey() && loop.needsNoLine(next)) {
            takeTurn(next, true);
            return;
        }
        if (next != null) lineUp(next);
        settle();
    }

    /** Starts or refuses the request that was in line, and those behind it that have waited for the same thing. */
    void takeTurn(Exchange first, boolean admitted) {
        long costBefore = underWayBytes;
        boolean alone = first.isAside;
        Exchange next = first;
        for (int steps = 1; next != null; steps++) {
            if (admitted) start(next);
            else
                answer(next, BUSY);
            next = alone ? null : intake.parse();
            if (next == null) break;
            boolean more = steps < TURN_STEPS && underWayBytes + outbox.heldBytes() - costBefore < Admission.TURN_BYTES;
            Admission lane = loop.admission(next.lane);
            boolean follows = (next.lane == first.lane && next.caller.equals(first.caller))
                    || (admitted && lane.hasRoom() && !lane.hasWaiters());
            if (!more || !follows || next.seeksKey() || (admitted && next.isHeldBack())) {
                lineUp(next);
                break;
            }
        }
        // Writing is most of what refusals cost, so it is done in their share of the time.
        if (!admitted) send();
        settle();
    }

    /** Refuses the request that was in line. If there are many behind it, the connection ends without them. */
    void cutOff(Exchange first) {
        if (first.isAside || !intake.isFarBehind()) {
            takeTurn(first, false);
            return;
        }
        intake.abandon();
        first.keepAlive = false;
        answer(first, BUSY);
        send();
        settle();
    }

    private void lineUp(Exchange exchange) {
        if (exchange.seeksKey()) return;
        Admission lane = loop.admission(exchange.lane);
        // A stream's payments must not wait behind its reads. Those that wait behind payments slow their sender instead.
        if (!exchange.lane.grows && !exchange.isAside && (!lane.hasRoom() || intake.hasSetAside())
                && intake.setAside(exchange))
            proceedSoon();
        // Pages are paced, so a caller that asks for many at once means to wait. So does one that left answers unread.
        long waitedNanos = exchange.lane.hasPages()
                ? 0
                : Math.min(loop.nowNanos() - intake.arrivedNanos(), loop.nowNanos() - drainedNanos);
        Object caller = exchange.isBatch() ? new Batches(exchange.caller) : exchange.caller;
        if (exchange.isAside) caller = new Admission.Bounded(caller);
        loop.lineUp(exchange.lane, intake.hasBacklog() ? new Backlog(caller) : caller, exchange, waitedNanos);
    }

    /** Whether it may take on another request. A stream's calls are bounded by their lanes' room alone. */
    boolean hasRoom() {
        return !outbox.isBlocked() && (intake.hasStream() ? 0 : underWayBytes) + outbox.heldBytes() < PIPELINE_BYTES;
    }

    /** Callers take turns by API key. Those with none go by endpoint, and apart from any that have proved themselves. */
    void identify(Exchange exchange) {
        exchange.judgedNanos = loop.nowNanos();
        if (exchange.endpoint.route().permission() == Permission.PUBLIC) {
            exchange.caller = known ? exchange.endpoint.route().path() : exchange.endpoint;
            return;
        }
        Guard guard = loop.guard();
        // The lease is read first, since the keys are at least as new as it is.
        boolean current = guard.isCurrent(loop.nowNanos());
        credential = guard.credentialOf(exchange.head(), credential);
        exchange.credential = credential;
        exchange.caller = credential.key();
        // A key that may have been revoked has no role to be judged by.
        if (current && credential.allows(exchange.endpoint.route())) {
            recognize();
            return;
        }
        String key = credential.key();
        if (doubt != null && doubt.key.equals(key) && intake.arrivedNanos() - doubt.untilNanos < 0
                && !Guard.isForOperators(exchange.endpoint.route())) {
            throw doubt.problem;
        }
        CompletableFuture<?> search = guard.lookFor(credential, exchange, loop.eventLoop());
        exchange.keySearches++;
        search.whenComplete((_, failure) -> {
            exchange.keySearches--;
            if (failure == null) recognize();
            else
                refuseKey(exchange, key, Problem.of(failure));
            if (exchange.awaitsContinue) proceedSoon();
            if (isWaiting(exchange)) lineUp(exchange);
        });
    }

    /** Starts a request that has waited in line, unless its API key has been revoked meanwhile. */
    void judgeAgain(Exchange exchange) {
        try {
            identify(exchange);
        } catch (Problem problem) {
            answer(exchange, problem.response());
            return;
        }
        if (!exchange.seeksKey()) takeTurn(exchange, true);
    }

    private void refuseKey(Exchange exchange, String key, Problem problem) {
        long nowNanos = loop.readClock();
        if (problem.retryable())
            doubt = new Doubt(key, problem, nowNanos + (exchange.isCall ? STREAMS_DOUBT_NANOS : 0));
        if (!exchange.answered) answer(exchange, problem.response());
    }

    private void recognize() {
        if (!known) roster.recognize(this);
        known = true;
    }

    private void start(Exchange exchange) {
        intake.started(exchange);
        if (exchange.opensStream()) {
            answer(exchange, AnswerWriter.STREAM_OPENED);
            return;
        }
        exchange.handledNanos = loop.nowNanos();
        charge(exchange, exchange.charge(lastReadBytes));
        exchange.takeShare();
        exchange.handle();
    }

    void charge(Exchange exchange, int cost) {
        underWayBytes += cost;
        loop.admission(exchange.lane).started(cost);
        loop.stragglers(exchange.lane).add(exchange.handledNanos, cost);
    }

    /** Takes the answer to a request that was started. */
    void finish(Exchange exchange, Response response) {
        underWayBytes -= exchange.cost;
        loop.stragglers(exchange.lane).add(exchange.handledNanos, -exchange.cost);
        exchange.leaveShare();
        if (response.status() < 300 && exchange.lane == Lane.NOTIFICATIONS) recognize();
        loop.readClock();
        int bytes = answer(exchange, response);
        Admission admission = loop.admission(exchange.lane);
        admission.park(-exchange.parkedCost);
        admission.finished(exchange.cost, bytes, !Problem.isRetryable(response.status()));
        if (response.status() < 300 && !exchange.lane.grows && !exchange.lane.hasPages()) lastReadBytes = bytes;
        loop.wake();
    }

    /** Returns the size of the answer's body. */
    int answer(Exchange exchange, Response response) {
        AnswerWriter writer = loop.writer();
        int status = writer.load(exchange, response);
        int bytes = writer.bodyLength();
        exchange.answered = true;
        if (status == TOO_MANY_REQUESTS) exchange.countRefusal();
        exchange.record(status);
        if (exchange.isVersion10 && writer.rest() != null) exchange.keepAlive = false;
        intake.answered(exchange);
        exchange.release();
        post(exchange, writer);
        return bytes;
    }

    /** Takes the next part of an answer, and returns its size. A refusal in its place closes the connection. */
    int goOn(Exchange exchange, Response part) {
        AnswerWriter writer = loop.writer();
        if (writer.load(exchange, part) >= 300) close();
        int bytes = writer.bodyLength();
        post(exchange, writer);
        return bytes;
    }

    private void post(Exchange exchange, AnswerWriter writer) {
        if (!intake.isOpen()) return;
        outbox.answer(exchange, writer);
        proceedSoon();
        count();
    }

    void proceedSoon() {
        if (ready || !intake.isOpen()) return;
        ready = true;
        loop.soon(this, known);
    }

    private void send() {
        if (outbox.send(loop.writer())) proceedSoon();
    }

    /** After any work: counts memory, decides whether to read on, and closes if nothing more can happen. */
    private void settle() {
        count();
        if (!intake.isOpen()) return;
        if (outbox.hasEnded() || (intake.hasEnded() && outbox.isEmpty())) {
            outbox.endStream();
            if (!outbox.isBlocked()) end();
        } else if (inputEnded && intake.isStarved() && !ready) {
            intake.refuseUnfinished();
            if (outbox.isEmpty()) close();
        } else if (!inputEnded) {
            transport.setReading(intake.wantsBytes());
            watchPage();
        }
    }

    /** Answers leave in order, so a write cannot pass a page as it does on a stream. */
    private void watchPage() {
        Exchange page = watchesPage ? null : intake.pageBeforeFew();
        if (page == null) return;
        watchesPage = true;
        loop.eventLoop().schedule(() -> {
            watchesPage = false;
            if (!page.equals(intake.pageBeforeFew())) {
                watchPage();
            } else if (intake.hasWriteBehind()) {
                loop.readClock();
                answer(page, IN_THE_WAY);
            }
        }, IN_THE_WAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Closing with unread input would reset the connection and could destroy the answer, so it then waits a little. */
    private void end() {
        if (inputEnded || (intake.hasReadAll() && !lingering)) {
            close();
        } else if (!lingering) {
            lingering = true;
            intake.discard();
            transport.setReading(true);
            transport.endOutput();
            loop.eventLoop().schedule(this::close, LINGER_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void count() {
        long holds = intake.isOpen() ? transport.heldBytes() + intake.heldBytes() + outbox.heldBytes() : 0;
        long change = holds - heldBytes;
        if (heldBytes == 0 && holds > 0) holdingSinceNanos = loop.nowNanos();
        heldBytes = holds;
        if (change != 0) loop.hold(change);
    }

    @Override
    public void received(ByteBuffer bytes) {
        if (lingering) return;
        int size = bytes.remaining();
        loop.readClock();
        intake.add(bytes);
        if (outbox.heard()) proceedSoon();
        if (known && !ready && loop.mayParseAtOnce(size)) {
            takeNext();
        } else {
            proceedSoon();
            settle();
        }
    }

    @Override
    public void inputEnded() {
        inputEnded = true;
        intake.lookAgain();
        proceedSoon();
    }

    @Override
    public void drained() {
        if (loop.readClock() - outbox.wroteNanos() > UNREAD_NANOS) drainedNanos = loop.nowNanos();
        outbox.drained();
        proceedSoon();
    }

    @Override
    public void closed() {
        intake.close();
        outbox.discard();
        roster.remove(this);
        count();
    }
}
