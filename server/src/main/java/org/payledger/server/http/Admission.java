package org.payledger.server.http;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the work that one event loop has under way to what it finishes in half a second, so that what is let in is
 * answered before its caller or its gateway gives up. That adapts to the machine and to the requests with no setting. A
 * burst or a failover that is over within the same time meets no refusal. A loop that is short of processor time keeps
 * a shorter queue, since a refusal waits behind the earlier requests on its connection. Work is measured in bytes.
 */
final class Admission {
    private static final int SLICES = 5;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long WINDOW_NANOS = SLICES * SLICE_NANOS;
    /** This much is always let in, so that the loop finds out when it could do more. */
    static final int FLOOR_BYTES = 128 << 10;
    static final int FLOOR_REQUESTS = 8;
    /** Until it has finished this much, a loop's code is still being compiled, and its lag says nothing of its capacity. */
    static final long WARM_BYTES = 128 << 20;
    /** Its first requests are slower still, but only for a second or two. */
    private static final long COLD_BYTES = 4 << 20;
    private static final long COLD_PATIENCE_NANOS = 4 * WINDOW_NANOS;

    private final long[] finishedIn = new long[SLICES];
    private long slice;
    /** The most finished in a window lately. It fades, but slowly, so that a short queue does not feed on itself. */
    private long best;
    private long everFinished;
    private long bytes;
    private int requests;
    private boolean behind;
    private long behindSinceNanos;
    private long lastBehindNanos;

    /**
     * If it returns true, call {@link #finished} when the request has been answered.
     *
     * @param favoured whether it may use room that is kept from other requests
     * @param queueNanos see {@link Lag#queueNanos}
     */
    boolean admit(int size, boolean favoured, long queueNanos, long nanos) {
        long counted = favoured ? bytes / 2 : bytes;
        if (counted > FLOOR_BYTES && requests >= FLOOR_REQUESTS) {
            long lately = finishedLately(nanos);
            if (queueNanos < WINDOW_NANOS && everFinished > WARM_BYTES
                    && counted > Math.max(lately, best) * queueNanos / WINDOW_NANOS)
                return false;
            if (counted > lately && staysBehind(nanos)) return false;
        }
        force(size);
        return true;
    }

    /** Lets a request in whatever the load. */
    void force(int size) {
        bytes += size;
        requests++;
    }

    void finished(int size, long nanos) {
        bytes -= size;
        requests--;
        everFinished += size;
        advance(nanos);
        finishedIn[Math.floorMod(slice, SLICES)] += size;
    }

    private boolean staysBehind(long nanos) {
        if (!behind || nanos - lastBehindNanos > WINDOW_NANOS) behindSinceNanos = nanos;
        behind = true;
        lastBehindNanos = nanos;
        return nanos - behindSinceNanos > (everFinished < COLD_BYTES ? COLD_PATIENCE_NANOS : WINDOW_NANOS);
    }

    private long finishedLately(long nanos) {
        advance(nanos);
        return sum();
    }

    private long sum() {
        long sum = 0;
        for (long part : finishedIn)
            sum += part;
        return sum;
    }

    private void advance(long nanos) {
        long now = Math.floorDiv(nanos, SLICE_NANOS);
        if (Math.abs(now - slice) >= SLICES) {
            Arrays.fill(finishedIn, 0);
            slice = now;
        }
        for (; slice < now; slice++) {
            best = Math.max(sum(), best - best / 32);
            finishedIn[Math.floorMod(slice + 1, SLICES)] = 0;
        }
    }
}
