package org.payledger.server.http;

/** How much of a lane's cost belongs to requests that have been under way for over about a fifth of a second. */
final class Stragglers {
    private static final int PERIOD_BITS = 26;
    /** The cost of those that started in the latest periods, of 67 ms each. */
    private final long[] recent = new long[4];
    private long latestPeriod;
    private long older;

    Stragglers(long nowNanos) {
        latestPeriod = nowNanos >> PERIOD_BITS;
    }

    /** Counts a change in the cost of a request. */
    void add(long startedNanos, int change) {
        long period = startedNanos >> PERIOD_BITS;
        advanceTo(period);
        if (latestPeriod - period < recent.length) recent[Math.floorMod(period, recent.length)] += change;
        else
            older += change;
    }

    long cost(long nowNanos) {
        advanceTo(nowNanos >> PERIOD_BITS);
        return older;
    }

    private void advanceTo(long period) {
        for (long next = latestPeriod + 1; next <= Math.min(period, latestPeriod + recent.length); next++) {
            int index = Math.floorMod(next, recent.length);
            older += recent[index];
            recent[index] = 0;
        }
        latestPeriod = Math.max(latestPeriod, period);
    }
}
