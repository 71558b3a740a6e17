package org.payledger.server.shipping;

import java.time.Duration;
import java.util.function.Function;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;

/**
 * How a node reaches an archive, and how often.
 *
 * @param stores must not block
 * @param chunkBytes the most log in one chunk, before it is compressed
 */
public record Archiving(Function<Location, ObjectStore> stores, Duration chunkEvery, Duration checkpointEvery,
        int chunkBytes) {
    /** An idle shard's clock moves once a second, so the archive stays within 5 s and one upload of the present. */
    public static final Archiving DEFAULT = new Archiving(Location::open, Duration.ofSeconds(4), Duration.ofHours(1),
            16 << 20);
}
