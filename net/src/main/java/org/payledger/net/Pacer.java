package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;

/**
 * Shares a loop's packets among its links to other machines. Each write takes a fixed time, and links with something to
 * say stand in line for it, so a quiet loop never waits and a busy one fills its packets.
 *
 * <p>
 * The two ends of a link take turns. So a packet carries TCP's acknowledgement of the last, and idle neighbours
 * cannot flood a busy node. Only its loop may use it.
 */
final class Pacer {
    /** How many writes a loop may save up, so that a request after a quiet spell is not held at any of its steps. */
    private static final int SAVED_WRITES = 8;
    /** A write out of turn costs this many, since it draws an acknowledgement and spends the peer's time unasked. */
    private static final int OUT_OF_TURN_WRITES = 4;
    /** The peer may have nothing to say, so its turn lapses after the time of this many writes. */
    private static final int LAPSE_WRITES = 10;
    /** Writes that could not wait put off the others for no longer than this. */
    private static final long LONGEST_DEBT_NANOS = MILLISECONDS.toNanos(10);

    private final Loop loop;
    private final long writeNanos;
    private final Runnable serve = this::serve;
    private final Runnable ring = this::ring;
    private final List<Link> line = new ArrayList<>();
    private long paidUntilNanos;
    private boolean serving;
    private Loop.@Nullable Timer alarm;
    private long alarmNanos;

    Pacer(Loop loop, Duration perPacket) {
        this.loop = loop;
        // A write pays for the packet that comes back too.
        writeNanos = 2 * perPacket.toNanos();
        paidUntilNanos = loop.nanoTime() - SAVED_WRITES * writeNanos;
    }

    /** Has a link flushed when its time comes. */
    void enqueue(Link link) {
        line.add(link);
        review();
    }

    /** Counts a write, whether or not the link has waited in line for it. */
    void wrote(Link link, long nowNanos) {
        line.remove(link);
        spend(1, nowNanos);
    }

    void leave(Link link) {
        line.remove(link);
    }

    /** Looks at the line at the end of this turn. */
    void review() {
        if (!serving) loop.defer(Loop.Stage.SEND, serve);
        serving = true;
    }

    private void serve() {
        serving = false;
        long now = loop.nanoTime();
        long soonest = Long.MAX_VALUE;
        for (int place = 0; place < line.size();) {
            Link link = line.get(place);
            long untilTurn = link.hasTurn() ? 0 : link.wroteNanos() + LAPSE_WRITES * writeNanos - now;
            long debt = paidUntilNanos - now;
            boolean affordsOutOfTurn = debt <= -OUT_OF_TURN_WRITES * writeNanos;
            if (debt <= 0 && (untilTurn <= 0 || affordsOutOfTurn)) {
                if (untilTurn > 0) spend(OUT_OF_TURN_WRITES - 1, now);
                line.remove(place).flush();
            } else {
                soonest = Math.min(soonest, untilTurn);
                place++;
            }
        }
        if (!line.isEmpty()) setAlarm(now, Math.max(soonest, paidUntilNanos - now));
    }

    private void spend(int writes, long nowNanos) {
        long debt = Math.max(paidUntilNanos - nowNanos, -SAVED_WRITES * writeNanos) + writes * writeNanos;
        paidUntilNanos = nowNanos + Math.min(debt, LONGEST_DEBT_NANOS);
    }

    private void setAlarm(long nowNanos, long delayNanos) {
        if (alarm != null && alarmNanos - nowNanos <= delayNanos) return;
        if (alarm != null) alarm.cancel();
        alarmNanos = nowNanos + delayNanos;
        alarm = loop.schedule(delayNanos, ring);
    }

    private void ring() {
        alarm = null;
        review();
    }
}
