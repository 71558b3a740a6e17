package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tells from the lateness of a timer whether an event loop has more work than processor time, and if so, how short a
 * queue it should keep. Requests wait unseen in their sockets for as long as the timer does. Unlike their latency, that
 * does not grow with a slow disk, a distant peer or a failover.
 */
final class Lag {
    static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    static final long SHORTEST_QUEUE_NANOS = MILLISECONDS.toNanos(50);
    /** A loop is overloaded once every tick has been this late, for so long that it is no burst and no pause. */
    private static final long VERY_LATE_NANOS = MILLISECONDS.toNanos(60);
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(300);
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(200);

    private final Consumer<Runnable> afterTick;
    private final LongSupplier nanos;
    private final Runnable tick = this::tick;
    private boolean ticking;
    private long dueNanos;
    private long behindNanos;
    private long queueNanos = Admission.WINDOW_NANOS;

    // Since the last review.
    private long reviewedNanos;
    private long lateNanos;
    private int asked;
    private int refused;

    /** @param afterTick runs a task on the loop after {@link #TICK_NANOS} */
    Lag(Consumer<Runnable> afterTick, LongSupplier nanos) {
        this.afterTick = afterTick;
        this.nanos = nanos;
    }

    /**
     * Asked for each request: how long the work under way may take. It is {@link Admission#WINDOW_NANOS} unless the
     * loop is overloaded.
     */
    long queueNanos(long now) {
        asked++;
        if (!ticking) {
            reviewedNanos = now;
            schedule(now);
        }
        long late = now - dueNanos;
        if (late > VERY_LATE_NANOS && behindNanos + counted(late) > PATIENCE_NANOS) queueNanos = SHORTEST_QUEUE_NANOS;
        return queueNanos;
    }

    void refused() {
        refused++;
    }

    /** However long a pause is, it takes three late ticks to show an overload. */
    private static long counted(long late) {
        return Math.min(late, PATIENCE_NANOS / 2);
    }

    private void schedule(long now) {
        ticking = true;
        dueNanos = now + TICK_NANOS;
        afterTick.accept(tick);
    }

    private void tick() {
        long now = nanos.getAsLong();
        long late = now - dueNanos;
        behindNanos = late > VERY_LATE_NANOS ? behindNanos + counted(late) : 0;
        lateNanos += late;
        if (now - reviewedNanos >= REVIEW_NANOS) {
            ticking = asked > 0 || queueNanos < Admission.WINDOW_NANOS;
            review(now);
        }
        if (ticking) schedule(now);
    }

    /**
     * The queue stays short only while the loop is busy and refuses much. If it has time to spare, the short queue is
     * what holds it back; and if it refuses little, a longer one might take everything.
     */
    private void review(long now) {
        boolean pressed = lateNanos > (now - reviewedNanos) / 2
                && refused > asked / 4;
        queueNanos = Math.clamp(pressed ? queueNanos / 2 : queueNanos * 3 / 2, SHORTEST_QUEUE_NANOS,
                Admission.WINDOW_NANOS);
        reviewedNanos = now;
        lateNanos = 0;
        asked = 0;
        refused = 0;
    }
}
