package org.payledger.ledger.protocol;

import org.payledger.ledger.model.Digest;

/**
 * Where the archive has an era's {@link Subject}s.
 *
 * @param location the archive's, as the cluster map had it
 * @param digest fixes all of its contents
 */
public record Volume(int shard, Era era, String location, Digest digest) {
    public Volume at(String other) {
        return new Volume(shard, era, other, digest);
    }
}
