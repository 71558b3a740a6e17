package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.IoEventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.fairness.Shares;
import org.payledger.server.fairness.Usage;
import org.payledger.server.http.bytes.Output;
import org.slf4j.LoggerFactory;

/**
 * What the connections of one event loop share. Parsing, starting and answering are done in <b>turns</b>, each a few
 * milliseconds at most, between which the event loop polls and does its other work. While nothing waits for a turn, a
 * request starts as soon as it is read, when all that it touches is in the cache. Only that loop changes this.
 */
final class Loop {
    private static final long KNOWN_SLICE_NANOS = MICROSECONDS.toNanos(1000);
    private static final long STRANGERS_SLICE_NANOS = MICROSECONDS.toNanos(250);
    /** While requests wait, a turn comes at least this often. */
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
    /** One turn in this many serves every lane, whatever is left of more urgent work. */
    private static final int TURNS_PER_CHANCE = 8;
    private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(50);
    /** How much may be parsed between two turns. */
    private static final int AT_ONCE_BYTES = 256 << 10;
    private static final Lane[] LANES = Lane.values();

    private final IoEventLoop eventLoop;
    private final LongSupplier clock;
    private final Gateway gateway;
    private final Guard guard;
    private final Shares shares;
    private final ByteBuffer input = ByteBuffer.allocateDirect(Socket.READ_BYTES);
    private final AnswerWriter writer;
    private final RequestLog log = new RequestLog(LoggerFactory.getLogger(RequestLog.class)::info);
    private final Output staging = new Output();
    private final Occupancy occupancy;
    private final Admission[] lanes;
    private final Stragglers[] stragglers;
    /** Connections with something to parse or to send. */
    private final Queue<Connection> readyKnown = new ArrayDeque<>();
    private final Queue<Connection> readyStrangers = new ArrayDeque<>();
    private final Runnable turn = this::turn;
    private long turns;
    private volatile boolean stopping;
    private boolean turnDue;
    private boolean tickDue;
    private boolean freeing;
    private boolean anyWaited;
    private long turnedNanos;
    private long nowNanos;
    private long readySinceNanos;
    private int parsedAtOnce;
    private int requestsStarted;
    private int multiplexed;

    Loop(IoEventLoop eventLoop, Gateway gateway, Guard guard, Usage usage, long memoryBytes, int roomBytes,
            LongSupplier clock) {
        this.clock = clock;
        turnedNanos = readClock();
        writer = new AnswerWriter(nowNanos);
        stragglers = Arrays.stream(LANES).map(_ -> new Stragglers(nowNanos)).toArray(Stragglers[]::new);
        this.guard = guard;
        this.eventLoop = eventLoop;
        this.gateway = gateway;
        shares = new Shares(usage, clock, task -> eventLoop.execute(() -> {
            task.run();
            wake();
        }), change -> admission(Lane.WRITES).park(change));
        occupancy = new Occupancy(memoryBytes);
        lanes = Arrays.stream(LANES)
                .map(lane -> new Admission(lane, roomBytes, memoryBytes / 4, this::readClock))
                .toArray(Admission[]::new);
    }

    IoEventLoop eventLoop() {
        return eventLoop;
    }

    Gateway gateway() {
        return gateway;
    }

    Occupancy occupancy() {
        return occupancy;
    }

    Admission admission(Lane lane) {
        return lanes[lane.ordinal()];
    }

    Stragglers stragglers(Lane lane) {
        return stragglers[lane.ordinal()];
    }

    Guard guard() {
        return guard;
    }

    Shares shares() {
        return shares;
    }

    /** What every socket reads into. */
    ByteBuffer input() {
        return input;
    }

    /** Where a request of HTTP/2 is put together. It is empty between reads. */
    Output staging() {
        return staging;
    }

    AnswerWriter writer() {
        return writer;
    }

    RequestLog log() {
        return log;
    }

    long nanoTime() {
        return clock.getAsLong();
    }

    /** The same, and keeps the reading as {@link #nowNanos}. */
    long readClock() {
        nowNanos = nanoTime();
        return nowNanos;
    }

    /** The last reading of the clock, which is later than the last read from any socket. */
    long nowNanos() {
        return nowNanos;
    }

    /** Whether so many bytes from a socket may be parsed before the next turn, which then cannot be far off. */
    boolean mayParseAtOnce(int bytes) {
        if (parsedAtOnce > AT_ONCE_BYTES) return false;
        parsedAtOnce += bytes;
        return true;
    }

    /** Whether a request may start without passing any that waits. Pages always wait for their turn. */
    boolean needsNoLine(Exchange exchange) {
        Lane lane = exchange.lane;
        // A backlog of connections is a line too, but one in which nothing could be refused.
        if (!readyKnown.isEmpty() && nowNanos - readySinceNanos > BACKLOG_NANOS) return false;
        for (int earlier = 0; earlier <= lane.ordinal(); earlier++) {
            if (lanes[earlier].hasWaiters()) return false;
        }
        return !lane.hasPages() && admission(lane).mayStart(exchange);
    }

    /** From now on, what has begun starts no more work. It may be called from any thread. */
    void stop() {
        stopping = true;
    }

    boolean isStopping() {
        return stopping;
    }

    void countRequest() {
        requestsStarted++;
    }

    /** May be stale when read from another thread. */
    int requestsStarted() {
        return requestsStarted;
    }

    /** Counts a stream, or a connection of HTTP/2, that has opened or closed. */
    void countMultiplexed(int change) {
        multiplexed += change;
    }

    /** May be stale when read from another thread. */
    int multiplexed() {
        return multiplexed;
    }

    /** May be stale when read from another thread. */
    long inFlightBytes() {
        return occupancy.heldBytes() + Arrays.stream(lanes).mapToLong(Admission::underWay).sum();
    }

    /** Counts a change in what a connection holds. If that is too much, connections give way at once, perhaps this one. */
    void hold(long bytes) {
        if (!occupancy.hold(bytes) || freeing) return;
        freeing = true;
        occupancy.freeMemory(nanoTime());
        freeing = false;
    }

    /** Has the connection {@link Connection#proceed} after the work that is ready now, so that its answers share a write. */
    void soon(Connection connection, boolean known) {
        if (known && readyKnown.isEmpty()) readySinceNanos = nowNanos;
        (known ? readyKnown : readyStrangers).add(connection);
        wake();
    }

    /** Puts a request in line. If none was waiting, the lanes' time has stood still since the last turn. */
    void lineUp(Lane lane, Object caller, Admission.Waiter waiter, long waitedNanos) {
        if (!anyWaited) keepTime();
        anyWaited = true;
        admission(lane).join(caller, waiter, waitedNanos);
        wake();
    }

    void wake() {
        if (turnDue) return;
        turnDue = true;
        eventLoop.execute(turn);
    }

    /**
     * Answers go before new requests, and payments before reads: what comes later in that order waits while anything
     * earlier has work left. So under overload requests wait in line, where they can be refused.
     */
    private void turn() {
        try {
            keepTime();
            parsedAtOnce = 0;
            boolean forAll = ++turns % TURNS_PER_CHANCE == 0;
            proceed(readyKnown, KNOWN_SLICE_NANOS);
            proceed(readyStrangers, STRANGERS_SLICE_NANOS);
            Admission writes = admission(Lane.WRITES);
            // Reads keep in step with the payments that they accompany, and cannot widen their own room.
            admission(Lane.READS).match(writes);
            boolean behind = false;
            for (Lane lane : LANES) {
                if (lane.grows)
                    admission(lane).letOff(gateway.calls.hasTroubledShard() ? stragglers(lane).cost(nowNanos) : 0);
                admission(lane).pace(writes.isBusy() ? lane.pace(writes.rate()) : 0);
                boolean yields = !readyKnown.isEmpty() || (behind && lane.yields());
                if (forAll || !yields) behind |= admission(lane).startSome();
                admission(lane).refuseSome();
            }
        } finally {
            planNextTurn();
        }
    }

    private void planNextTurn() {
        boolean more = false;
        anyWaited = false;
        for (Admission lane : lanes) {
            anyWaited |= lane.hasWaiters();
            more |= lane.canStartAny();
        }
        turnDue = more || !readyKnown.isEmpty() || !readyStrangers.isEmpty();
        if (turnDue) {
            // A plain task would run before the loop polls again, and a scheduled one runs after.
            eventLoop.schedule(turn, 0, NANOSECONDS);
        } else if (anyWaited && !tickDue) {
            tickDue = true;
            eventLoop.schedule(this::tick, TICK_NANOS, NANOSECONDS);
        }
    }

    private void tick() {
        tickDue = false;
        wake();
    }

    private void proceed(Queue<Connection> ready, long sliceNanos) {
        for (long begun = nowNanos; !ready.isEmpty() && nowNanos - begun < sliceNanos; readClock()) {
            ready.remove().proceed();
        }
    }

    private void keepTime() {
        long now = readClock();
        // A pause of the whole process, as for loading classes, is no overload, so it does not use up anyone's wait.
        long elapsed = anyWaited ? Math.min(now - turnedNanos, 4 * TICK_NANOS) : now - turnedNanos;
        turnedNanos = now;
        for (Admission lane : lanes) {
            lane.advance(elapsed);
        }
    }
}
