package org.payledger.net;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;

/**
 * Shares a loop's packets of calls among its links to other machines. Each write takes a fixed time, and links with something
 * to say stand in line for it, so a quiet loop never waits and a busy one fills its packets. A link that carries more is served
 * more often. Answers take half the time, so a leader whose callers keep their own pace seldom holds one.
 *
 * <p>
 * The two ends of a link take turns. So a packet carries TCP's acknowledgement of the last, and idle neighbours
 * cannot flood a busy node. Only its loop may use it. The figures come from {@code journal/small-machines.md} and
 * {@code journal/calm-tail.md}.
 */
final class Pacer {
    /** How many writes a loop may save up, so that a request after a quiet spell is not held at any of its steps. */
    private static final int SAVED_WRITES = 8;
    /** A loop that has run out rests until it can make this many, which then share the cost of waking. */
    private static final int BURST_WRITES = 4;
    /** A write out of turn costs this many, since it draws an acknowledgement and spends the peer's time unasked. */
    private static final int OUT_OF_TURN_WRITES = 4;
    /** A link makes no second write out of turn within the time of this many. */
    private static final int OUT_OF_TURN_GAP_WRITES = 10;
    /**
     * The peer may have nothing to say, so its turn lapses after the time of this many writes. A busy leader nearly always answers
     * sooner, so its caller writes just as the answer comes.
     */
    private static final int LAPSE_WRITES = 20;
    /** A link's wait is weighed by the size of its packets, within these bounds, so that none starves. */
    private static final long LIGHTEST_BYTES = 512;
    private static final long HEAVIEST_BYTES = 4096;

    private final Loop loop;
    private final long writeNanos;
    private final Runnable serve = this::serve;
    private final Runnable ring = this::ring;
    /** Since when each link has waited. */
    private final Map<Link, Long> line = new LinkedHashMap<>();
    private long paidUntilNanos;
    private boolean serving;
    private boolean resting;
    private Loop.@Nullable Timer alarm;
    private long alarmNanos;

    Pacer(Loop loop, Duration perPacket) {
        this.loop = loop;
        // A write pays for the packet that comes back too.
        writeNanos = 2 * perPacket.toNanos();
        paidUntilNanos = loop.nanoTime() - SAVED_WRITES * writeNanos;
    }

    /** Has a link flushed when its time comes. One that is in line already keeps its place. */
    void enqueue(Link link) {
        if (line.containsKey(link)) return;
        line.put(link, loop.nanoTime());
        review();
    }

    void leave(Link link) {
        line.remove(link);
    }

    /** Notes that a link's turn has come. */
    void heard(Link link) {
        if (line.containsKey(link)) review();
    }

    /** Looks at the line at the end of this turn. */
    private void review() {
        if (serving || resting) return;
        serving = true;
        loop.defer(Loop.Stage.SEND, serve);
    }

    private void serve() {
        serving = false;
        long now = loop.nanoTime();
        paidUntilNanos = now + Math.max(paidUntilNanos - now, -SAVED_WRITES * writeNanos);
        while (!line.isEmpty() && paidUntilNanos - now <= 0) {
            Link link = mostDeserving(now);
            boolean inTurn = untilTurn(link, now) <= 0;
            if (!inTurn && !affordsOutOfTurn(link, now)) {
                setAlarm(now, untilTurn(link, now));
                return;
            }
            paidUntilNanos += link.hasOnlyAnswers() ? writeNanos / 2 : (inTurn ? 1 : OUT_OF_TURN_WRITES) * writeNanos;
            link.flush();
        }
        if (line.isEmpty()) return;
        resting = true;
        setAlarm(now, paidUntilNanos - now + (BURST_WRITES - 1) * writeNanos);
    }

    /** If no link has its turn, this is the one that will have it first. */
    private Link mostDeserving(long nowNanos) {
        Link best = line.keySet().iterator().next();
        long highest = Long.MIN_VALUE;
        for (Map.Entry<Link, Long> place : line.entrySet()) {
            Link link = place.getKey();
            long untilTurn = untilTurn(link, nowNanos);
            long claim = untilTurn > 0
                    ? -untilTurn
                    : (nowNanos - place.getValue()) * Math.clamp(link.usualBytes(), LIGHTEST_BYTES, HEAVIEST_BYTES);
            if (claim > highest) {
                best = link;
                highest = claim;
            }
        }
        return best;
    }

    private boolean affordsOutOfTurn(Link link, long nowNanos) {
        return nowNanos - paidUntilNanos >= OUT_OF_TURN_WRITES * writeNanos
                && nowNanos - link.wroteOutOfTurnNanos() >= OUT_OF_TURN_GAP_WRITES * writeNanos;
    }

    private long untilTurn(Link link, long nowNanos) {
        return link.hasTurn() ? 0 : link.wroteNanos() + LAPSE_WRITES * writeNanos - nowNanos;
    }

    private void setAlarm(long nowNanos, long delayNanos) {
        if (alarm != null && !resting && alarmNanos - nowNanos <= delayNanos) return;
        if (alarm != null) alarm.cancel();
        alarmNanos = nowNanos + delayNanos;
        alarm = loop.schedule(delayNanos, ring);
    }

    private void ring() {
        alarm = null;
        resting = false;
        review();
    }
}
