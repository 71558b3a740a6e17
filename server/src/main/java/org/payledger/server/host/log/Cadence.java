package org.payledger.server.host.log;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Says when a leader sends to its followers again. Near ones are waited for, which makes the batches, but across a continent that wait
 * would add half a round trip to every step. Where packets are scarce it also keeps a gap, since each entry or round of reads costs
 * several, however little it holds. It belongs to the replica's loop.
 */
public final class Cadence {
    /** How many times it sends in one round trip, at most. */
    static final int BEATS = 16;
    /** The gap, as the time of so many packets. The figures come from {@code journal/calm-tail.md}. */
    static final int PACKETS_APART = 10;
    private static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final LongSupplier nanos;
    private final LongSupplier roundTripNanos;
    private final LongSupplier scarcePacketNanos;
    private final ObjLongConsumer<Runnable> later;
    private long sentNanos;
    private boolean waiting;

    /** @param later runs a task after a delay */
    public Cadence(LongSupplier nanos, LongSupplier roundTripNanos, LongSupplier scarcePacketNanos,
            ObjLongConsumer<Runnable> later) {
        this.nanos = nanos;
        this.roundTripNanos = roundTripNanos;
        this.scarcePacketNanos = scarcePacketNanos;
        this.later = later;
        sentNanos = nanos.getAsLong();
    }

    /**
     * Whether it is time to send again. If that time is yet to come, the task runs then. It must always be the same task.
     *
     * @param answered whether near followers need be waited for no longer
     */
    public boolean isDue(boolean answered, Runnable whenDue) {
        long gap = PACKETS_APART * scarcePacketNanos.getAsLong();
        if (!answered) {
            long roundTrip = roundTripNanos.getAsLong();
            if (roundTrip < FAR_NANOS) return false;
            gap = Math.max(gap, Math.max(SHORTEST_NANOS, roundTrip / BEATS));
        }
        long left = sentNanos + gap - nanos.getAsLong();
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
