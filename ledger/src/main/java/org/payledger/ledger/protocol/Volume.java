package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Digest;

/**
 * Where the archive has an era's {@link Subject}s.
 *
 * @param location the archive's, as the cluster map had it
 * @param digest fixes all of its contents
 * @param former the location that it was last copied from, which may still have it
 */
public record Volume(int shard, Era era, String location, Digest digest, @Nullable String former) {
    public Volume(int shard, Era era, String location, Digest digest) {
        this(shard, era, location, digest, null);
    }

    public Volume at(String other) {
        return other.equals(location) ? this : new Volume(shard, era, other, digest, location);
    }
}
