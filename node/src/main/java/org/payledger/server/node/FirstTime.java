package org.payledger.server.node;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The date of a shard's first log entry. A shard with no entry has no time by which to doubt its clocks, and the others
 * would follow it for good. So only shard 0 starts from the clocks, and the rest start from shard 0. Thread-safe.
 */
final class FirstTime {
    private final Supplier<CompletableFuture<Long>> timeOfFirstShard;
    private final LongSupplier nanos;
    private final AtomicBoolean asking = new AtomicBoolean();
    /** Shard 0's time, less this node's monotonic clock. */
    private volatile @Nullable Long offsetMicros;

    FirstTime(Supplier<CompletableFuture<Long>> timeOfFirstShard, LongSupplier nanos) {
        this.timeOfFirstShard = timeOfFirstShard;
        this.nanos = nanos;
    }

    /** The date, or shard 0's time if that is earlier. Empty until shard 0 has answered, which this call asks it to. */
    OptionalLong limit(long dateMicros) {
        Long offset = offsetMicros;
        if (offset != null) return OptionalLong.of(Math.min(dateMicros, offset + nanos.getAsLong() / 1000));
        if (asking.compareAndSet(false, true)) {
            timeOfFirstShard.get().thenAccept(time -> offsetMicros = time - nanos.getAsLong() / 1000)
                    .whenComplete((_, _) -> asking.set(false));
        }
        return OptionalLong.empty();
    }
}
