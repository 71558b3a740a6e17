package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The admission rule, for one lane of one event loop: <b>a request starts when the lane has room, and is refused after
 * waiting two seconds for that, or 100 ms if its caller floods the lane.</b>
 *
 * <p>Room is counted in bytes of {@link Exchange#cost}. It is a fixed amount or, for writes, what the lane has finished
 * in the last 300 ms if that is more, so that a slow disk or a distant peer does not starve it. Callers take turns,
 * and one that has next to nothing under way needs no room. What is {@linkplain #park parked} or {@linkplain #letOff let off} takes none.
 *
 * <p>A caller floods the lane once its line has stayed long for 750 ms of the lane's work, or has many requests within a
 * second of a refusal. Its newest requests then go first, since their senders are surely still there. A burst or a
 * failover ends before that, so refusals do not add retries to them. A flood that there is no time even to refuse
 * is cut off. Nothing here remembers an overload for more than a second.
 */
final class Admission {
    /** A request in line. */
    interface Waiter {
        /** False once it has been answered in some other way, or its connection has closed. */
        boolean isWaiting();

        /** Starts the request, and calls {@link #started} with its cost. */
        void start();

        void refuse();

        /** Whether its caller has all under way that it may, so that it is passed over though the lane has room. */
        default boolean isHeldBack() {
            return false;
        }

        /** Whether it is so small, and its caller has so little of what is under way, that it need not wait for room. */
        default boolean isSlight() {
            return false;
        }

        /** Refuses it, and with it all that its connection has behind it, at about the cost of one refusal. */
        default void cutOff() {
            refuse();
        }
    }

    /** A caller whose requests never count as a flood, since only so many can wait before its connection is no longer read. */
    record Bounded(Object caller) {}

    private static final long WAIT_NANOS = MILLISECONDS.toNanos(2000);
    private static final long FLOOD_AFTER_NANOS = MILLISECONDS.toNanos(750);
    private static final long FLOOD_WAIT_NANOS = MILLISECONDS.toNanos(100);
    private static final long CUT_OFF_NANOS = MILLISECONDS.toNanos(2500);
    /** Refusals may empty a line for a moment. Without this, it would then grow for a second again. */
    private static final long WARY_NANOS = MILLISECONDS.toNanos(1000);
    private static final long STALL_NANOS = MILLISECONDS.toNanos(200);
    /** A line is long when it has more requests than this, and the oldest has waited longer than that. */
    private static final int LONG_LINE = 64;
    private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(250);
    /** Longer than a large cluster's round trip, so that the room can grow there. More would slow recovery. */
    private static final double HORIZON_NANOS = (double) MILLISECONDS.toNanos(300);
    /**
     * A lane of writes may spend one part in this many of the time on refusals, so a flood cannot keep a node below four
     * fifths of its peak. Refusals get no spare time, since the compiler and the store's workers need it to make the node fast again.
     */
    private static final int WRITES_REFUSING_SHARE = 6;
    private static final int OTHERS_REFUSING_SHARE = 16;
    /** That of any lane while it is {@link #late}. */
    private static final int LATE_REFUSING_SHARE = 4;
    private static final long MOST_REFUSING_NANOS = MILLISECONDS.toNanos(10);
    /** Well short of the time after which a silent leader is replaced. */
    private static final long LONGEST_SLICE_NANOS = MILLISECONDS.toNanos(20);
    /** What a lane finishes within the horizon when it serves a few dozen small requests a second. */
    private static final int BUSY_BYTES = 16 << 10;
    /** A caller's turn ends once it has started this cost, on one connection or on many. */
    static final int TURN_BYTES = 64 << 10;

    /** The cost of the largest batch, with as much again as a stream's call for its head and its echoes. */
    private static final long LARGEST_BYTES = (long) Exchange.BODY_WEIGHT
            * (Limits.LARGE_BODY_BYTES + Limits.CALL_BYTES);

    private final Lane lane;
    private final long leastRoom;
    private final long mostRoom;
    private final LongSupplier stopwatch;
    private final Map<Object, Line> lines = new HashMap<>();
    /** The same lines, in the order of their turns. */
    private final ArrayDeque<Line> turns = new ArrayDeque<>();
    private long underWay;
    private long parked;
    private long straggling;
    private long matchedRoom;
    private long startedInTurn;
    private long sliceNanos;
    private long slicedNanos;
    private long betweenSlicesNanos;
    private double finishedLately;
    private long nowNanos;
    private long servedNanos;
    /** A clock that stands still while the lane finishes nothing, since a line that grows then is no flood. */
    private long servingNanos;
    private long waryUntilNanos;
    private long refusingNanos;
    /** Whether a request has had its whole wait, and there has been no time to refuse it. */
    private boolean late;
    private long pacedBytesPerSecond;
    private long restedNanos;

    /** @param stopwatch times the slices of a turn */
    Admission(Lane lane, long leastRoom, long mostRoom, LongSupplier stopwatch) {
        this.lane = lane;
        this.leastRoom = leastRoom;
        this.mostRoom = lane.grows ? Math.max(leastRoom, mostRoom) : leastRoom;
        this.stopwatch = stopwatch;
    }

    /** Begins a turn, which comes this long after the last one. */
    void advance(long elapsedNanos) {
        nowNanos += elapsedNanos;
        if (nowNanos - servedNanos < STALL_NANOS) servingNanos += elapsedNanos;
        long share = elapsedNanos
                / (late ? LATE_REFUSING_SHARE : lane.grows ? WRITES_REFUSING_SHARE : OTHERS_REFUSING_SHARE);
        refusingNanos = Math.clamp(refusingNanos + share, -MOST_REFUSING_NANOS, MOST_REFUSING_NANOS);
        if (finishedLately >= 1) finishedLately *= Math.exp(-elapsedNanos / HORIZON_NANOS);
    }

    /** Puts a request in line behind those of an equal {@code caller}. */
    void join(Object caller, Waiter waiter) {
        join(caller, waiter, 0);
    }

    /** @param waitedNanos how long it has been behind others on its connection */
    void join(Object caller, Waiter waiter, long waitedNanos) {
        Line line = lines.get(caller);
        if (line == null) {
            if (turns.isEmpty()) startedInTurn = 0;
            line = new Line(caller);
            lines.put(caller, line);
            turns.add(line);
        }
        if (!isLong(line)) line.shortNanos = servingNanos;
        line.add(waiter, nowNanos - waitedNanos);
    }

    boolean hasWaiters() {
        return !turns.isEmpty();
    }

    boolean isBusy() {
        return finishedLately > BUSY_BYTES;
    }

    /** From now on the lane rests after each answer, so as to give at most so many bytes a second. 0 is no limit. */
    void pace(long bytesPerSecond) {
        pacedBytesPerSecond = bytesPerSecond;
    }

    /** The cost that it has lately finished in a second. */
    long rate() {
        return (long) (finishedLately * SECONDS.toNanos(1) / HORIZON_NANOS);
    }

    boolean hasRoom() {
        long taken = underWay - Math.min(Math.max(parked, straggling), Math.max(mostRoom, LARGEST_BYTES));
        return (pacedBytesPerSecond == 0 || nowNanos >= restedNanos) && taken < Math.max(room(), matchedRoom);
    }

    /**
     * Counts a change in how much of what is under way takes no room. A batch that waits for its own API key's limit or pace asks
     * little of the shards, and may last for minutes. A request of several {@linkplain Request#expectLengths lengths} is too slow to earn room while
     * writes fill the shards. Both still take memory, so only a bounded amount is let off.
     */
    void park(long change) {
        parked += change;
    }

    /** Says how much of what is under way is taken to wait for a slow shard, whose bulkhead bounds it. It is let off like what is parked. */
    void letOff(long cost) {
        straggling = cost;
    }

    boolean mayStart(Waiter waiter) {
        return !waiter.isHeldBack() && (hasRoom() || waiter.isSlight());
    }

    boolean canStartAny() {
        return firstThatMayStart() != null;
    }

    /** Gives it at least the room that another has now. */
    void match(Admission other) {
        matchedRoom = other.room();
    }

    private long room() {
        return Math.clamp((long) finishedLately, leastRoom, mostRoom);
    }

    /** May be stale when read from another thread. */
    long underWay() {
        return underWay;
    }

    /**
     * A request of several {@linkplain Request#expectLengths lengths} is costly to start too, so this turn gives as many slices of writes. Its share
     * of the loop must not shrink as turns grow, so it gives half of the time since the lane's last slice, if that is more.
     */
    void lengthen(int lengths) {
        sliceNanos = Math.max(lengths * Lane.WRITES.sliceNanos, Math.min(betweenSlicesNanos / 2, LONGEST_SLICE_NANOS));
    }

    void started(int cost) {
        underWay += cost;
        startedInTurn += cost;
    }

    /** @param served false if the answer was "try again", which says nothing about how much the lane can do */
    void finished(int cost, int answerBytes, boolean served) {
        underWay -= cost;
        if (pacedBytesPerSecond > 0) {
            restedNanos = Math.max(restedNanos, nowNanos) + SECONDS.toNanos(answerBytes) / pacedBytesPerSecond;
        }
        if (!served) return;
        finishedLately += cost;
        servedNanos = nowNanos;
    }

    /** Starts what fits in the room and in the lane's slice of a turn, and returns whether more would fit in the room. */
    boolean startSome() {
        betweenSlicesNanos = nowNanos - slicedNanos;
        slicedNanos = nowNanos;
        if (turns.isEmpty()) return false;
        long begun = stopwatch.getAsLong();
        sliceNanos = lane.sliceNanos;
        for (Line line = firstThatMayStart(); line != null; line = firstThatMayStart()) {
            if (hasRoom()) {
                while (!turns.element().equals(line))
                    endTurn();
                startNext(line);
                if (line.isEmpty() || startedInTurn >= TURN_BYTES) endTurn();
            } else {
                // What needs no room does not use up the turn of the line that waits for some.
                long started = startedInTurn;
                startNext(line);
                startedInTurn = started;
                if (line.isEmpty()) forget(line);
            }
            if (stopwatch.getAsLong() - begun > sliceNanos) return canStartAny();
        }
        return false;
    }

    /** Refuses those that have waited too long, as far as its share of the time allows. */
    void refuseSome() {
        late = false;
        if (turns.isEmpty()) return;
        for (Line line : List.copyOf(turns)) {
            while (refusingNanos > 0 && !line.isEmpty() && waited(line) >= patience(line)) {
                waryUntilNanos = nowNanos + WARY_NANOS;
                long begun = stopwatch.getAsLong();
                Waiter stale = line.takeOldest();
                if (stale.isWaiting()) stale.refuse();
                refusingNanos -= stopwatch.getAsLong() - begun;
            }
            cutOffStale(line);
            if (line.isEmpty()) {
                forget(line);
            } else {
                late |= waited(line) >= WAIT_NANOS;
            }
        }
    }

    private void cutOffStale(Line line) {
        if (line.isEmpty() || waited(line) < CUT_OFF_NANOS) return;
        long begun = stopwatch.getAsLong();
        do {
            Waiter stale = line.takeOldest();
            if (stale.isWaiting()) stale.cutOff();
        } while (!line.isEmpty() && waited(line) >= CUT_OFF_NANOS
                && stopwatch.getAsLong() - begun < lane.sliceNanos);
    }

    private @Nullable Line firstThatMayStart() {
        if (turns.isEmpty()) return null;
        for (Line line : turns) {
            if (mayStart(floods(line) ? line.last() : line.first())) return line;
        }
        return null;
    }

    private void startNext(Line line) {
        Waiter next = floods(line) ? line.takeLast() : line.takeFirst();
        if (next.isWaiting()) next.start();
    }

    private void forget(Line line) {
        lines.remove(line.caller);
        turns.remove(line);
    }

    private boolean isLong(Line line) {
        return line.size() > LONG_LINE && waited(line) > LONG_WAIT_NANOS;
    }

    private boolean floods(Line line) {
        return line.size() > LONG_LINE && !(line.caller instanceof Bounded)
                && (nowNanos < waryUntilNanos || servingNanos - line.shortNanos >= FLOOD_AFTER_NANOS);
    }

    private long patience(Line line) {
        return floods(line) ? FLOOD_WAIT_NANOS : WAIT_NANOS;
    }

    private long waited(Line line) {
        return nowNanos - line.oldestNanos();
    }

    private void endTurn() {
        Line line = turns.remove();
        startedInTurn = 0;
        if (line.isEmpty()) {
            lines.remove(line.caller);
        } else {
            turns.add(line);
        }
    }
}
