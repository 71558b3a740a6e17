package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Keeps the turns of an overloaded event loop short. In a turn the loop reads every request that has arrived, and
 * whatever arrives meanwhile waits unseen in a socket, so the length of a turn is the loop's queueing delay. Unlike a
 * request's latency, it does not grow with a slow disk, a distant peer or a failover.
 *
 * <p>Once long turns have followed one another for a while, each turn lets in only what it reads in its first
 * milliseconds. The loop stays busy, so it finishes all that it can, and it stops refusing as soon as it keeps up.
 */
final class Turns {
    private static final long LONG_NANOS = MILLISECONDS.toNanos(Integer.getInteger("payledger.long", 100));
    /** A burst, or the backlog of a pause, that is read within this time meets no refusal. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(Integer.getInteger("payledger.patience", 300));
    private static final long OPEN_NANOS = MILLISECONDS.toNanos(Integer.getInteger("payledger.open", 10));
    /** The overload is over after so many turns in a row without a refusal. */
    private static final int CALM_TURNS = 20;
    /** One in so many is let in however late, so that a loop which cannot even refuse fast enough still does some work. */
    private static final int LEAST_SHARE = Integer.getInteger("payledger.share", 8);
    /** Until it has let in this much, a loop's code is still being compiled, and its turns say nothing of its capacity. */
    static final long WARM_BYTES = 32 << 20;

    private final Executor loop;
    private final LongSupplier nanos;
    private final Runnable end = this::end;
    private boolean inTurn;
    private long startNanos;
    private long endNanos;
    /** The length of the long turns that led up to this one. */
    private long behindNanos;
    private int turnsToCalm;
    private int late;
    private long admittedBytes;

    /** The executor runs a task once the loop has read all that is ready. */
    Turns(Executor loop, LongSupplier nanos) {
        this.loop = loop;
        this.nanos = nanos;
    }

    /** @param favoured whether the request may come four times as late in its turn as others */
    boolean admit(int size, boolean favoured, long now) {
        if (!inTurn) begin(now);
        long age = now - startNanos;
        boolean overloaded = turnsToCalm > 0
                || (behindNanos > 0 && behindNanos + age > PATIENCE_NANOS && age > LONG_NANOS
                        && admittedBytes > WARM_BYTES);
        if (overloaded && age > OPEN_NANOS) {
            turnsToCalm = CALM_TURNS;
            if (!(favoured && age <= 4 * OPEN_NANOS) && ++late % LEAST_SHARE != 0) return false;
        }
        admittedBytes += size;
        return true;
    }

    boolean overloaded() {
        return turnsToCalm > 0;
    }

    private void begin(long now) {
        if (now - endNanos > endNanos - startNanos) behindNanos = 0;
        inTurn = true;
        startNanos = now;
        loop.execute(end);
    }

    private void end() {
        inTurn = false;
        endNanos = nanos.getAsLong();
        long length = endNanos - startNanos;
        behindNanos = length > LONG_NANOS ? behindNanos + length : 0;
        if (turnsToCalm > 0) turnsToCalm--;
    }
}
