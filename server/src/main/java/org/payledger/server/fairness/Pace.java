package org.payledger.server.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many items of one key's batches may be under way on one loop. While the key gives way, that <b>window</b> is steered so
 * that an item takes a few times its <b>base</b>, which is how long it takes with nothing in its way. Another key's write passes
 * through the same queues, and so takes no longer.
 *
 * <p>The base shows only while no loop in the cluster keeps a queue. So at the start of each period, by a clock that they share,
 * all of them let only a few items through.
 */
final class Pace {
    static final int UNLIMITED = Integer.MAX_VALUE;
    static final int LEAST = 16;
    static final long PERIOD_NANOS = SECONDS.toNanos(4);

    /** More would give the batches more of the cluster, and everyone else a longer wait. See {@code journal/fair-keys.md}. */
    private static final double BASES = 2.5;
    /** No lane has room for more. */
    private static final int MOST = 1 << 16;
    private static final double MOST_GROWTH = 1.25;
    private static final double LEAST_KEPT = 0.5;
    /**
     * A window also gains this many times its square root in a round. That favours small ones, so a loop whose base is a little
     * lower than the others' is not starved.
     */
    private static final double STEP = 2.5;
    /** The base is the least of many rounds, so shorter ones would put it far below the usual time. */
    private static final long SHORTEST_ROUND_NANOS = MILLISECONDS.toNanos(40);
    /** A probe must outlast the queues, and then a whole round. */
    private static final int PROBE_BASES = 6;
    private static final long SHORTEST_PROBE_NANOS = MILLISECONDS.toNanos(130);
    /** How fast the window opens once the key need not give way. A short lull in the others' writes then lets no flood in. */
    private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(100);
    private static final long UNTIMED = Long.MIN_VALUE;
    private static final long UNKNOWN = Long.MAX_VALUE / PROBE_BASES;

    private boolean givesWay;
    private boolean probes;
    private int window = UNLIMITED;
    private int underWay;
    private long nowNanos;

    private long roundNanos;
    /** How many items must finish to end the round, and how many have. */
    private int due;
    private int finished;
    /** How long those took, added up. */
    private long itemNanos;
    private boolean filled;

    private long period;
    private long baseNanos = UNKNOWN;
    private long lastBaseNanos = UNKNOWN;

    /** Whether it has to be told the time. */
    boolean isLimited() {
        return window != UNLIMITED;
    }

    /**
     * Call it before the others, if the key gives way or this {@link #isLimited}.
     *
     * @param nanos by this loop's clock
     * @param sharedNanos by the clock that all loops share, which may leap
     */
    void advance(long nanos, long sharedNanos, boolean mustGiveWay) {
        if (!isLimited()) {
            window = LEAST;
            baseNanos = lastBaseNanos = UNKNOWN;
            nowNanos = nanos;
            beginRound();
        }
        givesWay = mustGiveWay;
        nowNanos = nanos;
        long present = Math.floorDiv(sharedNanos, PERIOD_NANOS);
        if (present != period && baseNanos != UNKNOWN) {
            lastBaseNanos = baseNanos;
            baseNanos = UNKNOWN;
        }
        period = present;
        probes = givesWay && Math.floorMod(sharedNanos, PERIOD_NANOS) < Math.clamp(PROBE_BASES * base(),
                SHORTEST_PROBE_NANOS, PERIOD_NANOS / 4);
        if (!givesWay) open();
    }

    boolean hasRoom() {
        return underWay < (probes ? LEAST : window);
    }

    /** Returns what to pass to {@link #finished}. */
    long started() {
        filled |= ++underWay >= window;
        return givesWay ? nowNanos : UNTIMED;
    }

    void finished(long startedNanos) {
        underWay--;
        if (!givesWay || startedNanos == UNTIMED) return;
        itemNanos += nowNanos - startedNanos;
        if (++finished < due || nowNanos - roundNanos < SHORTEST_ROUND_NANOS) return;
        long latencyNanos = Math.max(1, itemNanos / finished);
        baseNanos = Math.min(baseNanos, latencyNanos);
        double change = Math.clamp(BASES * base() / latencyNanos, LEAST_KEPT, MOST_GROWTH);
        int next = Math.clamp((long) (window * change + STEP * Math.sqrt(window)), LEAST, MOST);
        if (!probes && (filled || next < window)) window = next;
        beginRound();
    }

    private void open() {
        long doublings = (nowNanos - roundNanos) / DOUBLING_NANOS;
        if (doublings == 0) return;
        double wider = window * Math.pow(2, (double) doublings);
        window = wider > MOST ? UNLIMITED : (int) wider;
        beginRound();
    }

    private long base() {
        return Math.min(baseNanos, lastBaseNanos);
    }

    private void beginRound() {
        roundNanos = nowNanos;
        due = Math.min(underWay, window);
        finished = 0;
        itemNanos = 0;
        filled = false;
    }
}
