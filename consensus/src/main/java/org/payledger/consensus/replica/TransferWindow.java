package org.payledger.consensus.replica;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * How much of a {@link Transfer} may have been asked for and not yet written. It is what was written in the last two round trips,
 * so it grows until the link or the disk is full, and little then waits in either node's memory.
 */
final class TransferWindow {
    private record Written(long bytes, long atNanos) {}

    private static final long LEAST_BYTES = 4 << 20;
    /** This also bounds all of a node's transfers together. */
    static final long MOST_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, LEAST_BYTES, 32 << 20);
    /** For each core, up to eight. It leaves the sender most of its processor and disk for payments. */
    private static final long BYTES_PER_SECOND = 128L << 20;
    /** For the disk's share of the time. The pace may also catch up by this much. */
    private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final long bytesPerSecond;
    private final ArrayDeque<Written> lately = new ArrayDeque<>();
    private long latelyBytes;
    private long outstandingBytes;
    private long roundTripNanos = TimeUnit.SECONDS.toNanos(1);
    private long nextAt;

    TransferWindow(int cores, long now) {
        bytesPerSecond = BYTES_PER_SECOND * Math.min(8, cores);
        nextAt = now;
    }

    long outstandingBytes() {
        return outstandingBytes;
    }

    boolean hasRoom() {
        return outstandingBytes < Math.clamp(latelyBytes, LEAST_BYTES, MOST_BYTES);
    }

    /** How long the next request must wait, if that is positive. */
    long waitNanos(long now) {
        return nextAt - now;
    }

    void asked(int bytes, long now) {
        outstandingBytes += bytes;
        if (now - nextAt > SLACK_NANOS) nextAt = now - SLACK_NANOS;
        nextAt += TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
    }

    void answered(long nanos) {
        roundTripNanos = Math.min(roundTripNanos, nanos);
    }

    void written(long bytes, long now) {
        outstandingBytes -= bytes;
        lately.add(new Written(bytes, now));
        latelyBytes += bytes;
        while (now - lately.getFirst().atNanos > 2 * roundTripNanos + SLACK_NANOS)
            latelyBytes -= lately.removeFirst().bytes;
    }
}
