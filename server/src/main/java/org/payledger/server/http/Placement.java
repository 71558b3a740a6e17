package org.payledger.server.http;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntSupplier;

/**
 * Chooses the loop for each new connection: the one with the fewest open, where each thousand requests a second count as one
 * more. A connection that carries many requests at once counts as several even while it is quiet. It may later bring half of what
 * a loop can do, so two must not share a loop while another has none. Only the acceptor's loop uses this, but for {@link #closed}.
 */
final class Placement {
    static final int REVIEW_MILLIS = 500;
    private static final int REQUESTS_FOR_CONNECTION = 500;
    private static final int CONNECTIONS_FOR_MULTIPLEXED = 16;

    /**
     * What a loop serves.
     *
     * @param requests how many it has started, which may wrap around
     * @param multiplexed how many streams and connections of HTTP/2 it has open
     */
    record Load(IntSupplier requests, IntSupplier multiplexed) {}

    private final List<Load> loads;
    private final AtomicIntegerArray open;
    private final int[] reviewed;
    private final int[] lateRequests;
    private int last;

    Placement(List<Load> loads) {
        this.loads = loads;
        open = new AtomicIntegerArray(loads.size());
        reviewed = new int[loads.size()];
        lateRequests = new int[loads.size()];
    }

    /** Call it every {@link #REVIEW_MILLIS}. */
    void review() {
        for (int loop = 0; loop < reviewed.length; loop++) {
            int started = loads.get(loop).requests().getAsInt();
            lateRequests[loop] = started - reviewed[loop];
            reviewed[loop] = started;
        }
    }

    /** Equal loops take turns. */
    int nextLoop() {
        int best = (last + 1) % loads.size();
        for (int later = 2; later <= loads.size(); later++) {
            int loop = (last + later) % loads.size();
            if (weight(loop) < weight(best)) best = loop;
        }
        open.incrementAndGet(best);
        last = best;
        return best;
    }

    /** Any thread may call this and {@link #closed}. */
    void moved(int from, int to) {
        open.decrementAndGet(from);
        open.incrementAndGet(to);
    }

    void closed(int loop) {
        open.decrementAndGet(loop);
    }

    private int weight(int loop) {
        return open.get(loop) + CONNECTIONS_FOR_MULTIPLEXED * loads.get(loop).multiplexed().getAsInt()
                + lateRequests[loop] / REQUESTS_FOR_CONNECTION;
    }
}
