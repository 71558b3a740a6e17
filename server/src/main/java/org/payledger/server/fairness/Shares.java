package org.payledger.server.fairness;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link Share} of each API key that writes through one event loop. It belongs to that loop. */
public final class Shares {
    private final Usage usage;
    private final LongSupplier nanos;
    private final Executor loop;
    private final LongConsumer onParked;
    private final Map<Long, Share> byKey = new HashMap<>();
    private long lastKey;
    private @Nullable Share last;

    /**
     * @param loop runs a task after the work at hand, and then looks again at the requests in line
     * @param onParked is told each change in the cost of the keys whose batches wait for places
     */
    public Shares(Usage usage, LongSupplier nanos, Executor loop, LongConsumer onParked) {
        this.usage = usage;
        this.nanos = nanos;
        this.loop = loop;
        this.onParked = onParked;
    }

    /** @param key the digits of its id, as a number */
    public Share of(long key, int maxInFlight) {
        if (last == null || key != lastKey) {
            last = byKey.computeIfAbsent(key, _ -> new Share(usage.of(key), nanos, loop, onParked));
            lastKey = key;
        }
        last.limitTo(maxInFlight);
        return last;
    }

    /** Forgets the keys that have done nothing since the last call. */
    public void sweep() {
        last = null;
        byKey.values().removeIf(Share::takeIdleness);
    }
}
