package org.payledger.client;

import java.util.concurrent.TimeUnit;

/**
 * How many calls one stream may have unanswered: a few hundred, and as many more as its node has served in about the last half
 * second. So a node that is cold or far behind is given no more than it can answer well before an attempt is late, and a fast
 * one's window doubles with each round trip.
 *
 * <p>While the node serves nothing, each call that it puts off keeps its place for that half second. A backlog then waits out
 * an outage in order, and is not refused call by call.
 */
final class Window {
    static final int LEAST = 512;
    private static final long HORIZON_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private double served;
    /** Only those since it last served one. */
    private double putOff;
    /** The shortest round trip, which is distance and not a queue. */
    private long distanceNanos = Long.MAX_VALUE;
    private long agedNanos;
    private volatile int size = LEAST;

    Window(long nowNanos) {
        agedNanos = nowNanos;
    }

    int size() {
        return size;
    }

    synchronized void countServed(int calls) {
        served += calls;
        putOff = 0;
        resize();
    }

    /** Counts a call that got 429 or 503. */
    synchronized void countPutOff() {
        putOff++;
        resize();
    }

    private void resize() {
        size = LEAST + (int) (served - putOff);
    }

    synchronized void noteRoundTrip(long nanos) {
        distanceNanos = Math.min(distanceNanos, nanos);
    }

    synchronized void age(long nowNanos) {
        double horizonNanos = HORIZON_NANOS + (distanceNanos == Long.MAX_VALUE ? 0 : 2.0 * distanceNanos);
        double kept = Math.exp((agedNanos - nowNanos) / horizonNanos);
        agedNanos = nowNanos;
        served *= kept;
        putOff *= kept;
        resize();
    }
}
