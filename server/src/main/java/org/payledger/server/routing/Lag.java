package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How a shard keeps up with one kind of frame. It <b>lags</b> once it has had work for a second, and has answered none of it
 * within half a second. Its requests then hold their node's room for longer than admission allows for, at the cost of other
 * shards' requests. A failover ends before that.
 */
final class Lag {
    private static final long LATE_NANOS = MILLISECONDS.toNanos(500);
    private static final long LAGGING_NANOS = MILLISECONDS.toNanos(1000);
    /** Well below {@link #LATE_NANOS}, so that shards which are all about as slow do not blame each other. */
    private static final long PROMPT_NANOS = MILLISECONDS.toNanos(150);

    private int bytes;
    private boolean everUsed;
    private long endedNanos;
    /** When it last answered in time, or was given work after a rest. */
    private long timelyNanos;
    private long latencyNanos;

    /** The size of the frames that it has not answered. */
    int bytes() {
        return bytes;
    }

    void sent(int frameBytes, long nowNanos) {
        if (isIdle(nowNanos) || (bytes == 0 && timelyNanos == endedNanos)) {
            timelyNanos = nowNanos;
        }
        if (isIdle(nowNanos)) latencyNanos = 0;
        everUsed = true;
        bytes += frameBytes;
    }

    /** Counts a frame out, whether it was answered, refused or given up. */
    void ended(int frameBytes, long nowNanos) {
        bytes -= frameBytes;
        endedNanos = nowNanos;
    }

    /** Notes that the frame which has just ended was answered. */
    void answered(long sentNanos) {
        latencyNanos = endedNanos - sentNanos;
        if (latencyNanos < LATE_NANOS) timelyNanos = endedNanos;
    }

    boolean lags(long nowNanos) {
        return !isIdle(nowNanos) && nowNanos - timelyNanos >= LAGGING_NANOS;
    }

    /** One that has had no work is taken to be. */
    boolean isPrompt(long nowNanos) {
        return isIdle(nowNanos) || (latencyNanos < PROMPT_NANOS && !lags(nowNanos));
    }

    private boolean isIdle(long nowNanos) {
        return bytes == 0 && (!everUsed || nowNanos - endedNanos >= LAGGING_NANOS);
    }
}
