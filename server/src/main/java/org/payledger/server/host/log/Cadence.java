package org.payledger.server.host.log;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Lets a leader whose followers are far away send again before they have answered. Near ones are waited for, which makes the
 * batches, but across a continent that wait would add half a round trip to every step. It belongs to the replica's loop.
 */
public final class Cadence {
    /** How many times it sends in one round trip, at most. */
    static final int BEATS = 16;
    private static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final LongSupplier nanos;
    private final LongSupplier roundTripNanos;
    private final ObjLongConsumer<Runnable> later;
    private long sentNanos;
    private boolean waiting;

    /** @param later runs a task after a delay */
    public Cadence(LongSupplier nanos, LongSupplier roundTripNanos, ObjLongConsumer<Runnable> later) {
        this.nanos = nanos;
        this.roundTripNanos = roundTripNanos;
        this.later = later;
        sentNanos = nanos.getAsLong();
    }

    /** Whether it is time to send again. If that time is yet to come, the task runs then. It must always be the same task. */
    public boolean isDue(Runnable whenDue) {
        long roundTrip = roundTripNanos.getAsLong();
        if (roundTrip < FAR_NANOS) return false;
        long left = sentNanos + Math.max(SHORTEST_NANOS, roundTrip / BEATS) - nanos.getAsLong();
        if (left > 0 && !waiting) {
            waiting = true;
            later.accept(() -> {
                waiting = false;
                whenDue.run();
            }, left);
        }
        return left <= 0;
    }

    public void sent() {
        sentNanos = nanos.getAsLong();
    }
}
