package org.payledger.server.http;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Counts durations by bucket, from any thread. A timer of Micrometer's would read the clock twice for each, and have all
 * loops write to the same memory.
 */
public final class Durations {
    private final long[] boundsNanos;
    private final LongAdder[] buckets;
    private final LongAdder totalMicros = new LongAdder();

    /** @param boundsNanos the longest duration of each bucket, in order. One more bucket takes the rest */
    public Durations(long[] boundsNanos) {
        this.boundsNanos = boundsNanos;
        buckets = Stream.generate(LongAdder::new).limit(boundsNanos.length + 1L).toArray(LongAdder[]::new);
    }

    public void record(long nanos) {
        int found = Arrays.binarySearch(boundsNanos, nanos);
        buckets[found >= 0 ? found : ~found].increment();
        totalMicros.add(nanos / 1000);
    }

    public long[] counts() {
        return Arrays.stream(buckets).mapToLong(LongAdder::sum).toArray();
    }

    public double totalSeconds() {
        return totalMicros.sum() / 1e6;
    }
}
