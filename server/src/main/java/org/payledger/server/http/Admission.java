package org.payledger.server.http;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the work that one event loop has under way to what it finished in the last half second, so that what is let in
 * is answered before its caller or its gateway gives up. That adapts to the machine and to the requests with no
 * setting. A burst or a failover that is over within the same time meets no refusal. Work is measured in bytes.
 */
final class Admission {
    private static final int SLICES = 5;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long WINDOW_NANOS = SLICES * SLICE_NANOS;
    /** This much is always let in, so that the loop finds out when it could do more. */
    static final int FLOOR_BYTES = 128 << 10;
    static final int FLOOR_REQUESTS = 8;

    private static final int TIGHT_MILLIS = Integer.getInteger("payledger.tight", 500);

    private final long[] finishedIn = new long[SLICES];
    private long slice;
    private boolean refused;
    private long refusedNanos;
    private long bytes;
    private int requests;
    private boolean behind;
    private long behindSinceNanos;
    private long lastBehindNanos;

    /** If it returns true, call {@link #finished} when the request has been answered. */
    boolean admit(int size, boolean favoured, long nanos) {
        if (bytes > FLOOR_BYTES && requests >= FLOOR_REQUESTS && bytes > limit(favoured, nanos)) {
            if (!behind || nanos - lastBehindNanos > WINDOW_NANOS) behindSinceNanos = nanos;
            behind = true;
            lastBehindNanos = nanos;
            if (nanos - behindSinceNanos > WINDOW_NANOS) {
                refusedNanos = nanos;
                refused = true;
                return false;
            }
        }
        force(size);
        return true;
    }

    void tighten(long nanos) {
        if (TIGHT_MILLIS == 500) return;
        refused = true;
        refusedNanos = nanos;
        behind = true;
        lastBehindNanos = nanos;
        behindSinceNanos = nanos - 2 * WINDOW_NANOS;
    }

    /** Lets a request in whatever the load. */
    void force(int size) {
        bytes += size;
        requests++;
    }

    void finished(int size, long nanos) {
        bytes -= size;
        requests--;
        advance(nanos);
        finishedIn[Math.floorMod(slice, SLICES)] += size;
    }

    /** Favoured requests have room of their own, so that they are let in while others are refused. */
    private long limit(boolean favoured, long nanos) {
        long limit = refused && nanos - refusedNanos < 2 * WINDOW_NANOS
                ? finishedLately(nanos) * TIGHT_MILLIS / 500
                : finishedLately(nanos);
        return favoured ? 2 * Math.max(limit, FLOOR_BYTES) : limit;
    }

    private long finishedLately(long nanos) {
        advance(nanos);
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
        for (; slice < now; slice++)
            finishedIn[Math.floorMod(slice + 1, SLICES)] = 0;
    }
}
