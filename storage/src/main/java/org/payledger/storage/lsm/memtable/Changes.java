package org.payledger.storage.lsm.memtable;

/** The first so many keys of one of a memtable's lists. Whoever keeps it retains it. */
public record Changes(Memtable memtable, KeyList keys, int count) {
    /** The list as it is now. Only the memtable's writer may ask. */
    public static Changes of(Memtable memtable, KeyList keys) {
        return new Changes(memtable, keys, keys.size());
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
