package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * When this node first saw the requests that it has put off, so that a retry keeps its age whatever client sends it. When it is full it
 * keeps what it has, since those are the oldest. Thread-safe.
 */
final class Seniority {
    private static final int MOST = 1 << 16;
    /** A request that has not come back for so long has been served elsewhere, or given up. */
    private static final long FORGOTTEN_NANOS = SECONDS.toNanos(60);
    /** The same while it is full. Retries may go to other nodes for longer, but a flood that is never retried must make way. */
    private static final long DISPLACED_NANOS = SECONDS.toNanos(10);

    private record Seen(long firstNanos, long lastNanos) {}

    /** In the order in which they were last seen. */
    private final SequencedMap<Long, Seen> seen = new LinkedHashMap<>();

    /** Notes an attempt that began at some time, and returns when the earliest one began. */
    synchronized long note(long identity, long beganNanos, long nowNanos) {
        while (!seen.isEmpty() && nowNanos
                - seen.firstEntry().getValue().lastNanos > (seen.size() < MOST ? FORGOTTEN_NANOS : DISPLACED_NANOS))
            seen.pollFirstEntry();
        Seen earlier = seen.remove(identity);
        long firstNanos = earlier != null && earlier.firstNanos - beganNanos < 0 ? earlier.firstNanos : beganNanos;
        if (seen.size() < MOST) seen.put(identity, new Seen(firstNanos, nowNanos));
        return firstNanos;
    }

    synchronized void forget(long identity) {
        seen.remove(identity);
    }
}
