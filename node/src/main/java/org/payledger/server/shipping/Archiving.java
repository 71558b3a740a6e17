package org.payledger.server.shipping;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;

/**
 * How a node reaches an archive, and how often.
 *
 * @param stores must not block
 * @param chunkBytes the most log in one chunk, before it is compressed
 * @param evictAfter null but in fault tests, which have history leave the nodes this soon, while its keys are retained.
 *        Retries then need the archive. See journal/eviction.md
 */
public record Archiving(Function<Location, ObjectStore> stores, Duration chunkEvery, Duration checkpointEvery,
        int chunkBytes, @Nullable Duration evictAfter) {
    public static final String EVICT_AFTER_MILLIS = "payledger.evictAfterMillis";
    /** An idle shard's clock moves once a second, so the archive stays within 5 s and one upload of the present. */
    public static final Archiving DEFAULT = new Archiving(Location::open, Duration.ofSeconds(4), Duration.ofHours(1),
            16 << 20, Optional.ofNullable(Long.getLong(EVICT_AFTER_MILLIS)).map(Duration::ofMillis).orElse(null));
}
