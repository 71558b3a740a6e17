package org.payledger.storage.lsm.memtable;

import org.jspecify.annotations.Nullable;

/**
 * The first so many keys of one of a memtable's lists. Whoever keeps it retains it.
 *
 * @param carriers the claims of the same moment, if they {@linkplain CarriedUses carry} more rows. The memtable retains them
 */
public record Changes(Memtable memtable, KeyList keys, int count, @Nullable Changes carriers) {
    /** The list as it is now. Only the memtable's writer may ask. */
    public static Changes of(Memtable memtable, KeyList keys) {
        CarriedUses carried = memtable.carried;
        return new Changes(memtable, keys, keys.size(),
                carried == null ? null : of(carried.claims, carried.claims.changed()));
    }

    /** At most how many rows they have, with those that are carried. */
    public int rows() {
        return count + (carriers == null ? 0 : carriers.count);
    }

    public Changes retain() {
        memtable.retain();
        keys.retain();
        return this;
    }

    public void release() {
        keys.release();
        memtable.release();
    }
}
