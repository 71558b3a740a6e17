package org.payledger.server.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time that a majority of some nodes' clocks has reached, so that one wild clock cannot move it ahead. A peer's
 * last reading is carried forward by this node's monotonic clock, which setting the date does not touch. Thread-safe.
 */
public final class MedianClock {
    /** This node's own reading is more exact than any peer's, so it stands if it is this close to the median. */
    private static final long TOLERANCE_MICROS = 100_000;
    /** A reading of a node that is gone must not make a majority with a second wild clock later. */
    private static final long READING_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long UNKNOWN = Long.MIN_VALUE;

    private record Reading(long micros, long heardNanos) {
        long at(long nanos) {
            return nanos - heardNanos < READING_LIFE_NANOS ? micros + (nanos - heardNanos) / 1000 : UNKNOWN;
        }
    }

    private final int self;
    private final LongSupplier wallMicros;
    private final LongSupplier nanos;
    private final Map<Integer, Reading> readings = new ConcurrentHashMap<>();

    public MedianClock(int self, LongSupplier wallMicros, LongSupplier nanos) {
        this.self = self;
        this.wallMicros = wallMicros;
        this.nanos = nanos;
    }

    /** This node's own clock. */
    public long ownMicros() {
        return wallMicros.getAsLong();
    }

    /** Empty unless the clocks of a majority of the nodes are known. */
    public OptionalLong microsAmong(List<Integer> nodes) {
        long own = ownMicros();
        long now = nanos.getAsLong();
        long[] times = new long[nodes.size()];
        for (int i = 0; i < times.length; i++) {
            int node = nodes.get(i);
            Reading reading = readings.get(node);
            times[i] = node == self ? own : reading == null ? UNKNOWN : reading.at(now);
        }
        Arrays.sort(times);
        long median = times.length == 0 ? UNKNOWN : times[(times.length - 1) / 2];
        if (median == UNKNOWN) return OptionalLong.empty();
        return OptionalLong.of(Math.abs(own - median) <= TOLERANCE_MICROS ? own : median);
    }

    void heard(int node, long micros) {
        readings.put(node, new Reading(micros, nanos.getAsLong()));
    }
}
